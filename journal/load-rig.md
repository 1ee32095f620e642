# The rig is neither the fault nor the excuse

## The problem

Runs of the peak failed for reasons of the generator's own, and some of the system's failures were hidden by it. We knew from the reports of local runs and of two runs on 64 machines.

| Seen | Cause |
|---|---|
| Closes 15 and 25 s late, with `tally_out` | Local cells had three members, of which a leader and a machine are a majority |
| 21,868 of 24,098 taps of a storm were not timed | The judge left out any outage, also one that no event had asked for |
| The generator 2 s late, or out of descriptors | A part was planned for 14,000 viewers, each of whom may hold two sockets |
| An edge spent 260 ms on the survey before a fault | It was asked about each of 40,000 battles, and scanned all its streams for each |
| 14,213 viewers were shed, and one waited 27 s | A viewer could not leave its machine |
| Nobody knew where 2,197 violations had been | The report had five examples of each promise |

A fleet run also took three scripts from outside the project. One of them repeated the placement, to guess which machines the faults would take.

## Slow nodes

| Option | For | Against |
|---|---|---|
| A cgroup with a quota for each 50 ms | The kernel does it, exactly | Needs root and one of two interfaces. Some supervisors lose sight of a process that changes its cgroup. Not built |
| Spinners pinned beside the victims | Real contention | The share depends on the scheduler's weights, and the generator is slowed too. Not built |
| **SIGSTOP once the period's CPU is spent** | Needs no rights, and looks like stolen time: the clock moves and the kernel counts no wait | The kernel counts CPU at its ticks, so a period can overspend. That is owed in the next |

A victim must take new work within a minute. Our first rule was "its load for some battle rises". It failed a tally member that had never lost a lane, since a new battle
on the same lanes has the same load. A cell's member now only has to lead.

## One command for a fleet

| Option | Outcome |
|---|---|
| The first machine plans the fleet and sends it to the others | Refused. The line is not encrypted, and a machine would run what another tells it to |
| A script that calls `duelcast fleet` and edits the file | That was the old way, and it needed its own placement |
| **Each machine plans the same fleet from the list and a shared secret** | Chosen. The digest in each machine's greeting covers the whole file |

A self-signed certificate cannot be made twice, as ECDSA signatures differ and OpenSSL wants the very same bytes in its store. So each machine derives one key from the secret, and writes an authority
and a certificate under it.

A machine that will fail keeps one edge. Removing edges moves battles, so the plan tries each edge and keeps one with which the real placement still dooms the same machines.
That has a price: the machine has a quarter of the usual viewers, so they weigh less in the percentiles than a real one's would. The promises are still checked for each.

The packed folder has 97 MB. The stubs for FFmpeg's unused libraries leave libssh2 and GnuTLS alone, since libcurl now starts them.

`--watch-packets` is off by default. Its cost was not measured. Turn it on when a link is full and the roles' own figures do not say why.

## The survey

A prototype kept the question and answered it in one pass: 24 to 37 ms for an edge, where 20 are allowed. Most of that was reading 40,000 IDs. So the question went instead. An edge, relay or mixer lists its own battles,
and a cell's member is asked about one battle of each shard. An edge of 8,000 viewers and 160 battles then answered in 1.4 to 4.9 ms, and its mixer in 0.6 to 9.4 ms, waits for a core included.

## Who may leave a machine

A machine's link carries a fraction of its viewers, so they still begin on it. They follow any edge that sends them away, and they know one edge elsewhere. After 1.5 s without one they try all.
With a blackout in the scenario, only the first of these holds. Everybody would otherwise leave at once, and fill links that real viewers never share.

## Excuses that the measures do not name

A model read the judge against the measures, and found these. Each is gone.

- An outage of some battles left out the taps of all battles that the same fault hit.
- Every tally member counted as a leader, so the loss of any was a spell.
- A battle that was created ahead of its start had that lead added to its close's allowance, up to 5 s.
- A vote that a full client skipped was not timed.

## What the rehearsals found

- A second try at the setup failed with "a battle with other settings has this ID". Each machine emptied its disks and started its nodes in one step, so a fresh member copied the old data from a machine that had not stopped yet.
- Players read the first node's clock before it listened, in one start of 35. They now read it after all machines have said that their nodes are ready.
- Gifts take the IDs of free votes, to check that both count. At first a vote that had been held offered its ID twice, so two gifts shared one, and the run blamed the system.
- 16,000 viewers with TLS on 8 namespaces and 4 cores never got seated. The cores were full, links fell silent, and the handshakes kept them so.

## Who gets the cores

A quarter of the peak ran with the edges at a lower priority than the parts. That raised an edge's busy share by about 0.1, and it refused joins. A rehearsal hid this: where the kernel shares cores among sessions, niceness does nothing,
each node has a session, and all parts together got one node's share.

| Option | |
|---|---|
| Two of a machine's eight cores for its parts | They need 1.0 when calm and up to 1.8, so a core would mostly idle. Not built |
| **A session for each part, and one priority for all** | The same on both kinds of kernel |
| That, with a scheduler's slice of 0.3 ms for parts | Their waits for a core fell from 11.3–12.1 s to 4.0–5.3 s, in four runs each. Left out: lateness is 0.01 s without it, and those waits may only move to the edges |

The old and the new took turns on eight namespaces and four shared cores, with `peak-machines.toml` at 0.0015. All four runs passed, and the generator was 14 and 16 ms late, against 12 and 12.
At 0.0025 the cores were full. The old way then starved the parts, which were 0.19 s late while the nodes kept every limit. With the new one the nodes collapsed too, as a machine's would. That is one run each.

Edge-triggered reading made the parts 4 to 14% cheaper in three pairs of runs, but the edges' CPU moved with them. Over that, the ratio went from 0.54, 0.55 and 0.50 to 0.52, 0.52 and 0.51: about 3%.
The prototype would have missed a connection's end that comes with its last bytes.

## Why the generator was late

Two runs on 64 machines had 73 and 78 ms at p99, against a limit of 50. The first had equal priorities, so priority was not the cause. The second's machines, each by its own p99:

| Machines | How many | Median | Over 50 ms |
|---|---|---|---|
| Lost 0.3 cores or more on average | 17 | 122 ms | 16 |
| Lost 0.1 to 0.3 | 8 | 53 ms | 5 |
| Lost less, with under 1.75 cores idle in the finale | 14 | 48 ms | 6 |
| Lost less, with more idle | 21 | 21 ms | 1 |

So parts mostly waited for cores that were stolen or full. One machine has 1.6% of all actions, so a few bad ones decide the p99. The report now counts late actions by second, and those that met stolen cores.

That count also showed a cause of the rig's own. At the end, a part closed all its viewers' sockets in one turn, while its hosts still had chunks to send. With 26,000 viewers in four parts and a run of 12 s, the p99 was
0.24 to 0.36 s in four runs, and no action was late until the last close. Closing 100 at a time gives 0.008 to 0.011 s in three. By our reckoning it made only about 0.2% of a fleet run's actions late.

## A plan that fits

With four edges, a machine of eight cores began to refuse viewers when they used 2.5 cores. Six carried more, so a machine gets three for every four cores.
A machine was full at 6.7 busy cores of 8, and its link took one for about 100 Mbit/s each way. The fullest edge had 1.25 times the mean.

| `peak-machines.toml` on 64 machines | The estimate, cores in the finale | Seen |
|---|---|---|
| 0.24 at 500 ms | 4.7 | 5.7, and all viewers were carried |
| 0.24 at 250 ms | 7.2: refused | It collapsed twice |
| 0.2 and 0.15 at 250 ms | 6.1 and 4.6 | Not run |

The estimate is 18% low, so a load that it lets through can still be too much. It is meant to refuse only what cannot fit, and to be fitted again with the next runs.

## Why machines had 15,000 to 50,000 viewers

The high end is the placement's. Seating the scenario's viewers on their battles' edges, with nothing running, gives 23,000 to 41,000 on 64 machines, and up to 46,000 on 256. The mean is 31,000.
A battle takes 1/64 of `edge_viewers` on each of its edges, which is 1,700 viewers of a machine with six, and a machine has a random number of such battles.

| That share, for 256 machines | Fewest and most viewers | By the model: nodes' cores, and Mbit/s sent |
|---|---|---|
| 1/64 | 22,600 and 46,200 | 2.5 and 95 |
| 1/128 | 24,600 and 40,300 | 2.6 and 112 |
| 1/256 | 26,100 and 39,000 | 2.7 and 134 |
| 1/1024 | 28,900 and 35,100 | 2.9 and 201 |

Evenness costs bytes, so nothing was changed. The generator makes it worse, as its viewers begin on their machine whatever the directions say.
The low end is handing on: the machines with 6,000 to 16,000 had lost 1.4 to 3.1 cores.

The bridges of the setup were not reproduced. They came at the end of the timed battles' seating and in the seconds after it. That seating takes as much of the edges as the finale, 2.2 cores a machine, and up to 370 viewers a second were handed on from each.

## Runs

Each is one run on 4 cores of a busy host, which stole 0.2 to 1.2 of them. Media is thin, and mixing costs 0.2 ms.

| Scenario | Scale | Where | Result |
|---|---|---|---|
| `peak-machines.toml` | 0.002, TLS | 6 + 2 namespaces | Broke down in the setup, as above |
| `peak-machines.toml` | 0.001 | 6 + 2 namespaces | Passed. Hit viewers' taps 1.09 s |
| `peak-machines.toml` | 0.001 | Local | Passed, 1.11 s |
| `peak-faults.toml` | 0.001 | Local | Only the final failed, at 3.98 s: the close waits for a lost edge's voters |
| `peak-slow.toml` | 0.001 | Local | Failed only the first rule for new work |
| `top-battle-machines.toml` | 0.005 | Local | The final took 6.65 s. The one part was 0.21 s late at 0.67 cores, so parts are now planned for 0.45 |
| The same, with two parts and the roster | 0.005 | Local | Only the final failed, at 6.42 s |
| `top-battle-machines.toml` | 0.0005, TLS | 30 + 2 namespaces | Its 148 nodes started in 4 s. The cores were full, the generator was 0.09 s late, 17 of 537 hit taps were refused, and the final took 6.91 s |
| `peak-slow.toml`, once work followed capacity | 0.0015 | Local | Passed |
| `peak-machines.toml`, with the roster | 0.0015 | Local | Passed, 1.49 s |
| `peak-machines.toml` | 0.0005, TLS | 6 + 2 namespaces | Passed, 1.16 s |
| `peak-faults.toml`, with the roster and cells of five | 0.001 | Local | Passed, with the final at 2.11 s |
| `top-battle-machines.toml` | 0.006 | Local | Only the final failed, at 6.42 s. Every final showed within 1.60 s of the close as it came |

## Roads that stay silent

At the whole peak a few dozen viewers took 58 s to leave a robbed machine, and a close waited for them. The rig carries such viewers on one connection, and we guess that it was in TCP's back-off. A phone would have dialled anew.
So a road is now dialled anew after 2 s without a receipt, and its viewers are numbered so that each arrives once. `Roads.*` shows that. A part's log says when it happens.
In the next two runs on 64 machines, no road fell silent in the first, and 1,239 did in the second. 1,058 of those led from a machine that had lost 5.7 of its 8 cores. No viewer was lost, but 32 still took over 10 s to arrive, and one viewer had no picture for 36 s.

That run also seated its last viewers only 0.7 s before time 0. With `--one-setup`, the timed battles now get three times as long as the others took, where they had twice as long.
