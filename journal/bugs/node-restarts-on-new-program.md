# A node that died after a package's install came back on the new program

- **Found by** a model-made reading of the operator's tools, and then shown with a replaced program file.
- **Showed:** `duelcast machine` started the file that had just been installed. Such a node converts its folder before its turn, and may link to none of its neighbours.
- **Cause:** the supervisor resolved `/proc/self/exe` to a path at its start.
- **Fix:** it executes `/proc/self/exe` itself, which stays its own program. The node takes its process name from its first argument.
- **Test:** `Supervision.ANodeThatDiesAfterAnInstallComesBackOnItsMachinesProgram`.
- **Cost:** none.
