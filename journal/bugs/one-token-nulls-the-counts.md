# One token made a result's counts null

- **Found by** a model-made test of the timed close.
- **Showed:** a visit on two sockets got a pass for a number that no report had yet. Shown at another edge, it passed for proof that the log had gone back.
- **Cause:** the edge waited for the report of one number, and then signed the visit's present one.
- **Fix:** each visit knows the first report that has its number, and a pass is signed only once the log has that.
- **Test:** sim: `OneName.GetsNoPassForANumberThatTheLogLacks`.
