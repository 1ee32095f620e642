#!/usr/bin/env python3
"""The operator of carried-machine-returns.py gives --unchecked, and forgets the renames that it asks for."""
# KNOWN BUG: the webhook got
import os

os.execve("tests/bugs/operator/carried-machine-returns.py", ["case"], os.environ | {"UNCHECKED": "1"})
