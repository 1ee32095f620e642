# What filled a stage member's loop at the last close

## The problem

On 64 machines, 9,600 battles closed within seconds. The mean member went from 0.22 to 0.39 cores, but about ten stayed at 0.5 to 1.0 for eight seconds, and missed up to 1,080 periods a second.
Their machines had idle cores. Even in calm seconds, a loop that used 0.3 cores was often 70% busy, so it waited longer than it ran.

**The first guess was wrong.** Many closes at once are cheap. A leader that closes 400 battles of 40 viewers goes from 0.10 to 0.24 cores, so a member's 160 cost little. Three other things added up.

## Priority that did nothing

Members [raise their priority](robbed-machines.md), but each node has a session of its own, and outside a CPU cgroup Linux shares cores among sessions first. So on those machines the niceness had no effect.
A member that leads its session now gives that the same niceness. With 16,000 viewers on four full cores, in two pairs of runs:

| The leader waits for a core, in ms a second | Calm | At the close |
|---|---|---|
| Before | 49 to 109, and 240 to 441 | 56 to 129, and 280 to 446 |
| After | 24 to 52, and 77 to 116 | 34 to 63, and 83 to 131 |

Members handed logs over as short of CPU 62 times in that run, six of them within the last close's first two seconds. Such waits count towards that.

## Looks at the roster

The members that stayed busy led closes that [doors held](shut-doors.md). Past its deadline, such a close walked its roster twice at nearly every report, and rested only 2 µs for each entry. Edges had handed on 850,000 viewers, and each move leaves two entries.
`bench/run roster` had no movers, and so had never shown that. With 57,600 movers on 360 edges and a cold cache:

| ms for 115,200 entries | Before | An entry holds its visit itself, and lives are found by a hash |
|---|---|---|
| The wait's look | 103 | 36 |
| The count, on every member | 67 | 29 |
| Taking the moves | 148 | 105 |
| Taking the last answers | 68 | 37 |
| Freeing it | 11 | 5 |

A bare walk through the tree takes 7 ms, and the look makes three. So a flat table might gain another factor of two.

The rest after a look is now 100 ms past the deadline and 250 ms before, but between 5 µs and 1 ms for each entry. One held close then takes at most 6% of that core, where it could take 85%. Both figures are computed from the table.

With both changes, `bench/run roster 144000 360 57600` had 0.14, 0.12 and 0.14 cores in the leader's busiest second, against 0.19, 0.21 and 0.24. That close is on time, so it gains little from the rest.

## On 32 idle cores

Each was played once, with all of the above.

| Run | Result |
|---|---|
| `peak-machines.toml` at 0.014 with every battle timed, on eight machines of which two lose half their cores | Five closes were over a second late, all within what their spells allow, and no `gapless` broke. It failed by joins, taps and finals of 11 s, and the generator fell behind |
| 40 battles with 40,000 viewers close at once, on a stage 7 times slower | The close was 0.06 s late, and joins took 0.08 s |
| 30,000 viewers move to the next battle, on a stage 20 times slower | Joins took 0.61 s, and no cut was missed. The 3.9 s of [an earlier run](edges-keep-names.md#a-second-pass) came from four full cores |
| `bench/run roster`, twice | 133 and 142 ns a voter. Over two fifths of a profile are system calls and wake-ups, and the wait's looks are an eighth |

## On 64 machines

The next run had all of this, but rested 100 µs for each entry at most. The mean member missed 7 periods in its worst second, where it had missed 19, and only one member missed any from 55 s on, on a machine that had lost 3.5 cores. A loop's busy share was now about 1.25 times its cores.
Five members still used 0.7 to 0.9 cores, while over a hundred closes each waited. At that cap each of those could take up to a hundredth of a core, so the cap is now 1 ms. That cause is computed, and no profile of those members exists.

One battle without a fault stated an unheard voter, while its edge's cores were stolen. In the simulator, edges that stalled for up to 0.25 to 0.4 s at a time did that in 2 of 12 runs, with 5 and 6 of 120 voters. The close gave up on them after 0.4 s.
It now waits 0.75 s if fewer than four voters are open, which left 4 and 0. Wide battles always have more open, so their finals come no later.

## Voters of an edge that stalls

Stalls of a quarter of a second alone left nobody unheard in 432 simulated closes. It takes an edge that also needs a good part of the time that is left. There were two causes:

- An edge said that it was behind only with four voters open, so a small battle never got the 2.4 s. It also called a voter silent whose answer it had yet to read.
- It handed voters on just as it probed them, and the close did not wait for one who was at no edge.

| Plays of 100 with an unheard voter | Before | After |
|---|---|---|
| 2 voters, at a lone edge that needs 35% of a core and gets a third | 46 | 2 |
| 60 voters, of whom it hands some on, at 10% and at 20% | 9 and 16 | 0 and 1 |
| 100 voters at the lone edge | 5 | 5 |

The 2.4 s now count from when the marks have come, which did nothing for the last row. There under a quarter are open, and waiting for those would make every wide battle late.

## Voters who are unheard after a shortage

Load runs had counted up to a third of the voters as unheard after a long shortage, with no vote missing. In the simulator, two edges with 900 voters kept 50, 30 or 20% of their CPU for 70 s, until 3 s before zero. Then 0, 11 and 191 were unheard.
In the last, nearly all were at one edge that was still seconds behind its sockets. It had read neither their answers to the last probe, nor some Leaves of their earlier visits. In the second, ten had sent a Leave that did not clear them, and hung up.

So the count is true: no edge had heard those voters. Only a later close would lower it, and that already waits 0.4 s for them, or 2.4 s while their edge is short. `voters` is too high there as well, at 1,030 to 1,284, since a viewer whose run is ended for lack of CPU begins a new visit.

## Leaders

Each cell has five logs for five members. Of the 25 members that logged a late close in the first three seconds, ten led two logs, and none more. That is the [limit for hand-overs](edges-keep-names.md#a-members-shards).

## Not built

| Option | Why not |
|---|---|
| A mover with a pass stays unlisted | Its pass may be older than its last run, and then only its visit ties the two |
| Long looks in slices, or on another thread | The longest roster's look takes about 80 ms, and a cut may be a period late before it is missed |
| A loop for each shard | The shards share one write-ahead file, the links and the chunks. And the load was on one shard's leader |
