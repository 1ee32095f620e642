#!/usr/bin/env python3
"""The new machine of earlier-copy-is-not-released.py gets the fleet file without its comments.

The file had version 1 until the fleet was finalized.
"""
import os, sys

os.execve("tests/bugs/operator/earlier-copy-is-not-released.py", sys.argv, os.environ | {"NO_COMMENTS": "1"})
