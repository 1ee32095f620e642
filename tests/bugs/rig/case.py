"""How a case waits, logs and ends."""

import os
import subprocess
import sys
import tempfile
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"
START = time.monotonic()


class CannotRun(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - START:6.1f}]", *words, flush=True)


def sh(*words, check=True, **options):
    done = subprocess.run([str(word) for word in words], text=True, capture_output=True, **options)
    if check and done.returncode:
        raise CannotRun(f"{words}: {done.stdout[-300:]} {done.stderr[-300:]}")
    return done


def wait(test, seconds, step=0.05):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(step)
    return result


def need(test, what, seconds=30):
    if result := wait(test, seconds):
        return result
    raise CannotRun(f"no sign within {seconds} s that {what}")


def play(story):
    """`story(folder)` gives whether the promise held, and what it saw."""
    if os.getpid() != 1:
        os.execv("tests/bugs/in-namespace", ["in-namespace", sys.executable, "-B", *sys.argv])
    try:
        held, seen = story(tempfile.gettempdir())
        code, line = (0, f"holds: {seen}") if held else (1, f"BUG: {seen}")
    except CannotRun as error:
        code, line = 2, f"could not be run: {error}"
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"could not be run: {error!r}"
    print(line, flush=True)
    os._exit(code)
