# An edge with a fast wall clock took no votes

**Found by** a model-made test under clock faults.

**How it showed.** At 2 hours ahead it took every token for expired and kept its viewers. The final had 66 of 186 timely votes, and was `exact`.

**Cause.** Each edge judged tokens by its own clock alone.

**Fix.** Neighbouring edges' posts carry their wall time. A token has expired only if it has by this machine's clock and by the median of the neighbourhood's. It takes two neighbours to outvote a machine. Letting the earlier of two clocks win came first: a model-made test then had a healthy edge take expired tokens, also after its slow neighbour had stopped. Readings now lapse after 5 s. An edge that hears fewer than two other machines of edges now asks a stage cell's members too, which leaves only fleets of one or two machines (`TokenClock.TheStagesMachinesOutvoteAnEdgeThatHasFewNeighbours`).

Between two machines, the third opinion is the edge's own clock as it ran before any step that the other has not made (`TokenClock.OneOfTwoMachinesFindsThatItIsAhead`).

**Open.** A lone machine that steps ahead looks just like a slow one that is put right. One of two that starts ahead cannot tell that from the other being behind. Taking the earlier time would let expired tokens vote (`TokenClock.ALoneMachineFindsThatItIsAhead` and `OneOfTwoMachinesFindsThatItHasStartedAhead`, expected to fail).

**Test.** `TokenClock.OneMachinesWrongClockMovesNoOtherAndIsOutvotedIfItIsAhead`.

**Cost.** Links changed. If both of two machines start slow, an edge whose clock is put right takes expired tokens until the other's is too.
