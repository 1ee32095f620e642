# An edge with a fast wall clock took no votes

[One source of time](../fleet-time.md) has replaced all the fixes below, and their tests.

**Found by** a model-made test under clock faults.

**How it showed.** At 2 hours ahead it took every token for expired and kept its viewers. The final had 66 of 186 timely votes, and was `exact`.

**Cause.** Each edge judged tokens by its own clock alone.

**Fix.** Neighbouring edges' posts carry their wall time. A token has expired only if it has by this machine's clock and by the median of the neighbourhood's. It takes two neighbours to outvote a machine. Letting the earlier of two clocks win came first: a model-made test then had a healthy edge take expired tokens, also after its slow neighbour had stopped. Readings now lapse after 5 s. An edge that hears fewer than two other machines of edges now asks a stage cell's members too, which leaves only fleets of one or two machines (`TokenClock.TheStagesMachinesOutvoteAnEdgeThatHasFewNeighbours`).

Between two machines, the third opinion is the edge's own clock as it ran before any step that the other has not made (`TokenClock.OneOfTwoMachinesFindsThatItIsAhead`).

**What no node can know.** Take a lone machine whose clock steps two hours on, and a token that expired an hour ago by that clock. If the clock was slow and has been put right, the token must be refused. If it was right, the token is fresh and must vote.
The machine sees the same in both. So does one of two that starts ahead, which may as well be right beside one that is behind. Two tests asked for the impossible here, and were expected to fail.

**The platform as a witness.** Its clock dates the tokens, so it now counts as one more and wins a tie. It is read from `Duelcast-Timestamp` on calls with the platform's key.
A call's own `Date` header was rejected, since a back end that sends a wrong one today would begin to revive tokens. A reading within 5 s of the edge's clock counts as agreeing, so that whole seconds and slow calls lengthen no token.
A reading lapses after an hour. In a fleet of one or two machines, the node that has the newest tells the edges once a second.
Without any, the clock is an assumption in the guarantees. `TokenClock.ThePlatformTells*` and `Door.OnlyThePlatformsTimestamp*` replace the two tests, and the first was seen to fail.

**Two ways in which that revived tokens,** found by a model-made review on one machine with a right clock:

- The `Date` of the webhook's answers was a reading too. A receiver that was two hours slow made the edges take expired tokens, with nothing configured. The receiver need not be the machine that dates the tokens, so this source is gone.
- The newest reading won, so a call that was held up for an hour set the clock back by an hour. A reading is only a lower bound, so one that is 5 s behind the last is now ignored. The timely retry of a given-up call thus overrules it in either order.
  A reading that is wrongly ahead now holds for its hour, which at worst leaves the edge with its own clock. Only a late call with no timely one in the hour before it still lengthens tokens, until the next call.

`tests/integration/witnesses.test.js` has both.

**A slow timestamp still revived tokens on one machine,** as a later model-made review found. In five cases the node could have known better. The first four were seen to fail as tests, and the fifth is the review's own case.

| What the node could know | Before | Now |
|---|---|---|
| The timestamp stands still, as when headers are made once | Each was within 5 s of the last and replaced it, so no token ever expired | Only a reading that is further on counts |
| The platform agreed over an hour ago, and the machine's clock has not stepped | That was forgotten | A reading stays as a lower bound, less 100 parts in a million for the crystal |
| The token's `iat` is later than the platform's time | Served | A signed `iat` is a lower bound too, and a timestamp that is over a minute behind it counts for nothing. Only raising the time to the `iat` was tried first, and gave an old token its whole life again. An `iat` never makes the platform a witness, as a token may be old |
| Another token's `iat` is | Served | The same |
| The kernel says that a daemon keeps the clock in step with time servers | Not asked | As for an `iat` |

**What is left cannot be known.** Take a lone machine without time servers, whose clock shows 12:00. Every timestamp and `iat` that it has ever seen fits 11:00, and a token expires at 11:30.
If the true time is 11:00, the token must vote. If it is 12:00, the token must be refused. The node has had the same inputs in both, so it gives the same answer, and one is wrong.
It goes by the platform, for two reasons. The platform has asked for that by sending the header. And if the slow clock is the one that dates the tokens, each still lasts just as long as its signer meant.
Going by the machine would lose every vote in the first case.

A further model-made review only read these rules. It noted that one token whose `iat` is over a minute ahead ends the platform's say for an hour. That costs votes only if the edge's clock is ahead too.

**Test.** `TokenClock.OneMachinesWrongClockMovesNoOtherAndIsOutvotedIfItIsAhead`.

**Cost.** Links changed. If both of two machines start slow, an edge whose clock is put right takes expired tokens until the other's is too.

**A known issue again.** 0.9.0 made an assumption of what is left, and a model-made review of the promises listed it as a bug. Two more ways were thought through, and each fails on a pair of histories:

- Taking a token's `iat` for the time, where the platform sends none. A lone machine at 12:00 sees a token that was issued at 10:00 for ten minutes. It is fresh if the clock is two hours ahead, and a replay if the clock is right. So no token would ever expire in a quiet fleet.
- Letting the platform keep its say after an `iat` that is ahead of it. Its timestamps say 10:00, and a token was issued at 10:02. Either the signer is 2 minutes fast, or the timestamps are two hours slow and the token is old. The machine sees the same in both.

`ALoneFastClock.RefusesNoValidToken` is expected to fail.

**Time servers as a witness.** One case could be told apart after all. A machine whose clock is ahead has mostly lost its time servers, and its neighbour has not. Posts now say whether the kernel takes the clock for synchronized, and such clocks outvote all others.
So one of two machines that starts ahead takes valid tokens, and so does a majority that is ahead (`TokenClock.OneMachineWithTimeServersOutvotesAllThatAreAhead`). This needs format 10, and ran only in the simulator.

**The two bugs that are left are one.** Without time servers, a lone machine that is ten minutes ahead of a right platform gets the same inputs as a right one whose platform is ten minutes slow. Refusing the token loses votes in the first, and taking it revives an expired token in the second.
`SlowPlatform.RevivesNoTokenThoughNothingRefutesIt` shows the second, and is expected to fail.
