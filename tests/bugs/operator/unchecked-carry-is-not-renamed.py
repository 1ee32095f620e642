#!/usr/bin/env python3
"""The operator of carried-machine-returns.py gives --unchecked, and does nothing to keep the old machines from starting."""
import os, sys

os.execve("tests/bugs/operator/carried-machine-returns.py", sys.argv, os.environ | {"UNCHECKED": "1"})
