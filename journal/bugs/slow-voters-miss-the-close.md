# Slow clients missed the 4.5 s that a close waits

- **Found by** a model-made black-box check with a client that follows the rules of 0.3.0.
- **Showed:** with the edges cut off at zero, six timely votes were lost, in two runs of four.
- **Cause:** after a loss the close waited a fixed time, and a client's turns and TCP's back-off can take longer.
- **Fix:** after most voters were silent, the close waits for the rest while any keep coming back. See [hearing-the-voters.md](../hearing-the-voters.md). Six runs of those cases then lost none. A voter who is over 4.5 s behind all others can still miss it, and so can one of a minority that was cut off alone.
- **Test:** `Voters.WhoComeBackSlowlyAreAllAwaited`.
- **Cost:** such a close can come 4.5 s after the last voter is back.
