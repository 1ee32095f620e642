# One table for who counts, and names for the wait

## The problem

Model-made tests of 0.11.0 showed two families of bugs on real processes.

| Family | Bugs | Common cause |
|---|---|---|
| An enrolled voter is in no count | [An early socket](bugs/early-socket-is-no-voter.md), [a sign-in in line](bugs/sign-in-in-line-is-no-voter.md), [a pass for an unsaved number](bugs/one-token-nulls-the-counts.md) | `Visit`'s table had the states, but five places beside it decided whether a visit counts |
| One token passes for a crowd | [The sample](bugs/one-token-empties-the-sample.md), [piled-up visits](bugs/one-token-piles-up-visits.md), [an audience on HTTP](bugs/http-audience-is-not-heard.md) | The close counted sockets and Joins where it meant names |

## Who counts

Each event's row of the table now also says whether it makes a voter. An idle or too late socket has an event of its own, which does not. Each visit knows the report that has its number.

The report was the name's before. Waiting again whenever that had moved on was the smaller change, but many viewers with one `sub` would then starve each other.

`OfferedVotes.*` plays every order of up to three of eleven acts, and 1,100 random ones of six, for voters and spectators and at two speeds. Hundreds of clients share a battle, and those who were offered no vote leave, so the count must be exact.
It found [one more bug](bugs/http-enrolment-is-withdrawn.md) at once.

## Who is heard

| Option for voters on HTTP | Why not |
|---|---|
| Heard until their last request | They sign off seconds after zero. Four silent sockets were a majority until then, and the 4.5 s of quiet made the close 1.5 s late |
| Any HTTP request shows that an edge is not deaf | A proxy can fail for sockets alone, and a tiny audience would lose its votes. Counting names was enough |
| A fraction of a voter each | Four tokens could still force the close of a larger audience |
| **The same, but to the end once signed off, and all of them until the last ping** | Chosen |

All of the simulator's random closes, before and after these fixes. In none was the count too low.

| Battles | Timely votes lost | `forced` closes |
|---|---|---|
| 3,000 small ones with an outage | 3,607, and 3,607 | 458, and 458 |
| 1,020 with outages of 3 to 55 s | 1,025, and 1,025 | 167, and 168 |
| 300 crowded ones, with movers and voters on HTTP | 3,093, and 3,062 | 63, and 62 |
| 600 calm ones, in which some phones vanish | 0, and 0 | 22, and 22 |
| The same, if pages are hidden first | 0, and 0 | 0, and 0 |

The lost votes are those of cut-off groups that the wait takes for gone, whose margins were left alone. One crowded battle got worse, from 5 lost votes to 16.

A name's surplus visits are not merged into one voter. Viewers may share a `sub`, and the count must not be too low. So one token can still raise `unheard_voters`, at the rate of its Joins.
