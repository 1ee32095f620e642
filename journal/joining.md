# Machines that join and leave

**Problem.** The peak needs thousands of machines in the evening and a tenth at night, and an autoscaler can only start and stop machines. A trial of 0.10.0 on up to 28 machines found this:

| Found | Figure |
|---|---|
| Growing and shrinking | Six manual steps each |
| Dead machines that stay listed | With 63 of 70, joins took 1.2 s at the median and 7.8 s at worst. Marked as draining, they took 0.05 and 0.09 s |
| 21 of 28 machines stop without an edit | Stalls of 8.3 s, and 2 of 14 closes were 60 s late. With a drain first, none of 17 |
| New machines before the others have the file | 40 edges cost a stage member 140 refused handshakes a second, and 32% of a core |
| Pods | They have no fixed address, and the file of 1,000 machines is larger than a Secret may be |

Nodes already reloaded the file, and safety needed no current one. So the file got a writer and a courier, and no role, message or log changed.

## Who decides an edition

| Option | Why not, or why |
|---|---|
| An outside store | One more system to run. LiveKit's users lose their nodes when Redis is away |
| Gossip, with no writer | Moving a member needs one history |
| The supervisor beside a stage leader, with a majority's disks | The first design. A keeper on an old disk makes a majority with one that has missed an edition. It also has no writer while the stage cell waits for addresses that only a writer can give |
| The project's replicated log, as a hidden cell | It has every rule for old disks. But its links go by address, so it cannot start once all pods have new ones, and it would need founding, carrying and a runbook of its own |
| One round of Paxos for each edition, among the keepers that the edition before names | Chosen. It is 150 lines. Keepers change with any edition, with no joint phase, and know each other by name |

For old disks, an edition names each keeper's *life*. A process that is named was running before that edition, so it remembers all votes on the next. Without a majority of those, all keepers must take part.
The price: with one of three keepers dead, a second one's restart stops the writer, even a clean one. The stage's log hands its vote over in that case, and this does not.

There is no election. All keepers hear all reports, each waits its turn, and Paxos settles a clash. So a new writer needs no time to learn who is alive. The operator's command is one more proposer, which saved a message and a queue.

## The courier

- **Differences are pages of text,** one for each machine. Typed records would have tied the messages to every new key of a node.
- **Who is alive goes up as a bit for each machine,** 375 bytes for 3,000. The first design had parents name their silent children. That finds the children of a dead parent only in a second round, and the target was 30 s.
- **Loads go up as a sum and a count,** and only their quotient is used. So a report that is lost or doubled when a parent changes does no harm.
- **A machine overrides its own state** in the file of its nodes. That replaced "skip an edition that calls it silent", and also lets a machine that was leaving restart without a writer.

## What the tests found

- A second machine with a keeper's name, which could not reach the first, took the name. It was a keeper by its name, and judged the other's silence itself. A keeper at a new address now writes only if all have new ones.
- When all keepers moved, a machine that knew only their old addresses waited for a random call, one in 10 s. Keepers now call the machines that they miss.
- The random faults at first did **not** catch a planted bug, a quorum that ignores lives, in 70 seeds. Any machine passes an edition on, so a lagging keeper almost never stayed behind. With partitions that leave only a bare majority of keepers, 2 of 30 seeds catch it.
- A planned machine was forgotten like any other, and came back without its planned nodes. Reading the manual showed that. Planned machines now stay listed.

## Refused dials

A refused node dialled every 0.3 s, since it could not tell a refusal from an outage. Telling it why would have needed a new handshake, which 0.10.0 lacks. But a dial that connects and is then closed is a refusal already.
Such dials now slow to one in 2 s: 40 edges cost 20 refusals a second in place of 140.

## Measured

All runs shared a 32-core machine with other builds and tests, at a load of 55 to 120, and had four cores. So they are single runs on a busy machine.

| `bench/run elastic` | Load | Outcome |
|---|---|---|
| `lost` | 16 battles | The cells were whole after 130 s. No check broke, also after two more machines were lost |
| `growth` | 16 battles | **Failed.** The cores were full, and the clients' process stood still for up to 33 s. Six checks broke, and 9 of 105 closes were `forced`. `join_s` was 12.2 |
| `vanish` | 16 battles | **Failed** in the same way, with pauses of up to 17 s. Four checks broke, and 5 of 98 closes were `forced` |
| `growth` | 6 battles | `join_s` was 9.5, and 45 machines stopped within 4.8 s. **Two of 34 closes were 2.9 s late.** No other check broke |
| `growth` | 6 battles | It could not be run: no battle had its home on the third new machine within 60 s. The part now adds 40 battles while it times joins |
| `growth` | 6 battles | It held. `join_s` was 6.7, the stop took 5.0 s, and the latest close was 0.28 s late |
| `growth` | 6 battles, seed 2 | `join_s` was 5.9. **One of 33 closes was 5.4 s late,** as the machines stopped |
| `vanish` | 6 battles | It held. The last slow join began 11.9 s after the loss. The p95 was 0.07 s before and 0.03 s after |

Those late closes had [two causes](#late-closes), which are mended.

After that, each part ran at its default load of 16 battles on eight cores of a quiet machine, four parts at a time.

| `bench/run elastic` | Outcome |
|---|---|
| `growth`, seeds 1 to 4 | All held. `join_s` was 5.7, 6.3, 6.0 and 6.1. The latest of 371 closes was 0.89 s late, and in the other runs 0.45, 0.18 and 0.36 s. The stop took 7.2 to 7.9 s |
| `vanish` | It held. The last slow join began 12.1 s after the loss, and the p95 was 0.02 s before and after |
| `lost` | It held. The cells were whole after 129 s |
| `writer` | A waiting machine served 9.0 s after the forced edit, and the cells were whole after 9.5 s. All 71 finals were exact. **One check broke:** when two more machines lost power at once, one of 87 viewers had no picture for 2.65 s. That was not traced. In the simulator, 120 losses of two machines of five cost 1.6 s at worst |

The first try of `writer`, on busy cores, broke two checks. Its record had called the third keeper's restart a minority's fault, though the cells had no majority without it.

By the editions, a machine serves 4.3 s after its start.

| In the simulator | 320 machines | 1,280 | 3,000 |
|---|---|---|---|
| A node's links: mean, p99, most | 9.8, 51, 59 | 10.6, 54, 74 | 11.2, 57, 89 |
| A machine's packets a second: mean, p99, most | 203, 795, 850 | 217, 877, 1,182 | 227, 850, 1,242 |
| Bridges, and the longest gap between segments of 0.5 s | 0, 0.62 s | 0, 0.62 s | 0, 0.62 s |
| A courier's packets a second: mean, most | 9.1, 82 | | 10.0, 91 |
| The most peers of a courier within 2 s | 20 | | 37 |

The worst node has 1.5 times the links in a fleet of nine times the size. It is always a stage member, and its links follow its own cell's battles, which fall to the cells by chance. The busiest of 187 cells had six, and the busiest of 20 had four.

| A stage member's mean links, 7 s after an edition | 320 machines | 1,280 | 3,000, at the first edition only |
|---|---|---|---|
| With no battle in its cell | 29.5 | 30.7 | 31.5 |
| With two | 42.8 | 44.8 | 46.1 |
| With four | 53.7 | 58.6 | 60.4 |
| All members | 40.0 | 42.2 | 43.3 |

So at equal work the links grow by 7 to 12%. Part of that is links which the edition has made idle and which close after 8 s: later, the means of all were 39.4, 39.8 and 42.5. The rest was not traced.

The nodes of 3,000 machines take 22 minutes and 10 GB to simulate.
The last row grows until the tree is full: at an edition a parent has its old children and its new ones. 1,600 seeds of an earlier mix of random faults had one history each.

## Late closes

One late close had logged "awaited quiet after m10-relay0 fell silent". We guessed that a machine should stop its edges before its relay. That was wrong, as the edges of a leaving machine use other relays already.
A node goes on watching a battle for 20 s after its last viewer, and a close takes any watcher that vanishes for lost voters. So the order of stopping could not matter.

| Option | Why not, or why |
|---|---|
| A leaving machine waits those 20 s | No code in the nodes, but a spot machine may get only 30 s, and an operator who drains by hand would have to know it |
| The close forgives the loss of any draining node | That node may still have had voters, as when it is killed just after the edition |
| Every node that gets SIGTERM ends its watches | If all edges restart at once, their voters have nowhere to go, and the close would no longer wait for them |
| **A node that is listed as draining ends its watches once it has no client, and answers calls for 2.1 s more** | Chosen. To the close it looks like a drained node that stays. A relay keeps a watch under which it has lost an edge, so that loss is still told |

The next two real runs each had a close that was 2.6 to 2.8 s late while the fleet *grew*, and "awaited the edges' last votes". We first blamed the full cores, as 400 seeds of the simulator were on time.
But those only undrained machines, in one zone. A real join changes a zone's size, which moves its machines along the circle, so a relay can become the parent of its own parent.
A former parent goes on calling for 1.6 s. The two then passed the oldest time of an undecided vote back and forth, and it never advanced. Now a relay leaves its caller's own mark out of its answer, as routers do with split horizon.
A ring of three would still do it, for those 1.6 s. Carrying each call's path would end that, but a relay has one roll for all its callers, so one caller's answer could then lack votes.

| `sim_test --gtest_filter='*Scaling*'`, 50 machines | Closes over 1 s late, before | After |
|---|---|---|
| 40 leave at once, 0.4 to 8 s before the close | 7 of 20, by up to 5.5 s | 0 of 200 |
| Three join every 1.5 s | 10 of 200, by up to 2.4 s | 0 of 200 |

The first change makes 45 machines take 7.2 s to stop, in place of 4.9 s.

## Left out

- The autoscaler is off in the chart, since it needs an adapter for external metrics that a cluster may lack.
- Proxies follow by reloading. An address in the path would need no reload, but would let anyone choose where the proxy connects.
- Cells do not scale by themselves, and the node secret cannot be rotated without a restart of all machines.
