# Only the stage says no

An edge that was cut from the stage missed a new host. It answered `unknown_host` to a gift that was in the final, and ended a resumed run with
`unknown_layout`. An edge or mixer with an old fleet file answered `unknown_battle`. Both were found in the simulator, and `tests/sim/authority_test.cpp` plays them.

## An old copy of a battle

Hosts, rooms and used seats are only ever added, and an end or a take-down is never undone. So only one kind of answer can be wrong: "the battle has no such thing".

| Option | Outcome |
|---|---|
| Always answer transiently | Not built. A mistyped host would be retried for ever |
| A lease: refuse while the stage was heard lately | Not built. A host that was seated through another edge a millisecond ago would still be refused, and a deposed leader renews leases too |
| One read through the log for each refusal | What the platform's HTTP votes did. Viewers were left out, because they could have flooded the stage |
| One read for all requests that came before it was sent, at most every 100 ms for a battle | Chosen. In the simulator 2,000 bad votes in 2 s cost at most 22 reads |

A request may not join a read that is already under way, since that read may be older than the host. The same holds for an unknown battle, which
may be created meanwhile.

Sharing does not help against made-up battle IDs, as each is new. Only a room's token can name those, so each room may look up 16 unknown battles in half a
second at an edge. A limit for the whole edge would have let one token keep all others from new battles. The platform's own calls are not limited.

A bulk group with one bad host waits for the read as a whole, and is told to retry as a whole if the stage is silent.

## An old fleet file

Nobody is the authority on which cells exist: a stage node's file can be as old as an edge's. So an ID whose cell is not listed gets `unavailable`. The
answer is final only if no file could ever hold that shard: its epoch is 0, its number is 256 or more, or its cell is listed without it. That covers all but 1 in 256 random IDs.

The price is that the battles of a removed cell stay `unavailable`. A list of removed cells in the fleet file would cure that, and is not built.
