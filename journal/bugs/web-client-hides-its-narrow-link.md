# The JavaScript client did not add its link's time to a tap's age

- **Found by** a model-made review of the journal.
- **Showed:** [a load run](../stall-backlog.md#a-taps-yes-that-came-too-late) had slow viewers whose tap was answered too late after their edge had died.
- **Cause:** only the C++ client had got that fix.
- **Fix:** both follow the same rule.
- **Test:** the trace "A tap counts as older..." in `tests/conformance/tapping.txt`, which both clients play.
- **Cost:** such a viewer's taps are refused up to 0.3 s sooner.
