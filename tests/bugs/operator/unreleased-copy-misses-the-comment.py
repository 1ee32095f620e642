#!/usr/bin/env python3
"""The new machine of earlier-copy-is-not-released.py does not see the fleet file's comments, as 0.9.0 would not."""
# KNOWN BUG: the copies run, and so could the originals
import os, sys

os.execve("tests/bugs/operator/earlier-copy-is-not-released.py", sys.argv, os.environ | {"NO_COMMENTS": "1"})
