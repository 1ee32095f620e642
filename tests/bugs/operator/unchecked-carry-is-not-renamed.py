#!/usr/bin/env python3
"""The operator of carried-machine-returns.py gives --unchecked, and does nothing to keep the old machines from starting."""
import os

os.execve("tests/bugs/operator/carried-machine-returns.py", ["case"], os.environ | {"UNCHECKED": "1"})
