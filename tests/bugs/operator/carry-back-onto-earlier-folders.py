#!/usr/bin/env python3
"""The old folders of carry-back-mixes-folders.py are as 0.9.0 left them."""
import os, sys

os.execve("tests/bugs/operator/carry-back-mixes-folders.py", sys.argv, os.environ | {"EARLIER": "1"})
