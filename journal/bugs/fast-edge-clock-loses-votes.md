# An edge with a fast wall clock took no votes

**Found by** a model-made test under clock faults.

**How it showed.** At 2 hours ahead it took every token for expired and kept its viewers. The final had 66 of 186 timely votes, and was `exact`.

**Cause.** Each edge judged tokens by its own clock alone.

**Fix.** Neighbouring edges' posts carry their wall time. A token has expired only if it has by this machine's clock and by the median of the neighbourhood's. With only one machine of edges nothing changes.

**Test.** `TokenClock.OneMachinesWrongClockMovesNoOtherAndIsOutvotedIfItIsAhead`.

**Cost.** Links changed. With two machines, a slow clock lengthens tokens' lives at both.
