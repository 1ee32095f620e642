# `host --listen` exited if its first sender connected in an outage

- **Found by** a model-made test of the commands.
- **Showed:** the sender connected while the stage was paused for 15 s. The listener exited 1, and the host stayed off the air.
- **Cause:** a passing error ended the command at its first battle, so that whoever starts it learns of a wrong address. But a listener makes its first call when the sender comes, long after its start.
- **Fix:** a listener repeats that call too.
- **Test:** `tests/bugs/clients/listener-quits-at-an-outage.mjs`, which failed before the fix.
- **Cost:** a listener with a wrong edge's address keeps trying.
