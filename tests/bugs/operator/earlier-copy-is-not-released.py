#!/usr/bin/env python3
"""The folders of block-copy-is-not-released.py are plain copies of ones that only 0.9.0 has used."""
import os, sys

os.execve("tests/bugs/operator/block-copy-is-not-released.py", sys.argv, os.environ | {"EARLIER": "1"})
