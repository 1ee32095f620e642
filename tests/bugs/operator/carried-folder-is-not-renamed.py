#!/usr/bin/env python3
"""The operator of carried-machine-returns.py forgets to rename the old folder."""
# KNOWN BUG: the webhook got
import os

os.execve("tests/bugs/operator/carried-machine-returns.py", ["case"], os.environ | {"FORGETS": "1"})
