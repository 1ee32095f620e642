# The C++ client took an outage for a stall's backlog

- **Found by** the simulator's seed 24001454, where a viewer was live again 60 ms too late.
- **Showed:** the viewer dropped a picture that was 30 ms old, dialled anew, and got it 1.1 s later.
- **Cause:** after a stall, the client counts the segments that it reads until they cover the stall. This stall had overlapped the stage's outage, so few came. Four seconds later the client still believed that it was reading a backlog.
- **Fix:** a Hold that comes 1.5 s after both the last segment and the stall shows that nothing is left to read. The wait alone would not, since a picture can take that long on a narrow link.
- **Test:** `Backlog.ThatHasRunDryCostsNoDial` in `tests/client`, which failed before.
- **Cost:** none.
