# Chunks in the log, or beside it

## The problem

At the peak, 150,000 feeds of 2.5 Mbit/s on three replicas are about 140 GB/s of disk writes, for data that is dropped
after 15 s. Snapshots wrote the window again: 152 MB/s reached the disks for 110 MB/s of log. The question was whether the
log needs the chunks at all, or only their digests.

## What was built

| Design | Commit | How it works |
|---|---|---|
| In the log | `6a0d246` | A chunk is a step of an entry, and snapshots hold the window |
| Beside it, in memory | `65215af` | The leader copies a chunk to its cell, and logs a 128-bit digest once a majority has it. Members ask each other for what they lack. So does a leader, before it sends a cut |
| Beside it, synced | `c12feca` | The same, but a member confirms a chunk only after syncing it to a file of chunks |
| **In the log, written once** | `23ccee1` | The first, with snapshots that leave the window out |

`e16011f` reverts the two in the middle. In both, mixers still fetched from the leader, so they say nothing about
spreading that load over the holders.

## The costs

`peak.toml` with `profile = "full"` and `mix_cpu_ms = 0.2`, at scale 0.0005: 28 battles and 4,000 viewers. Figures are
sums over one stage cell of three. Each design ran once, on a shared machine with a load average of 41 to 69.

| | In the log | In memory | Synced | Written once |
|---|---|---|---|---|
| Disk writes, MB/s | 152 | 1 | 114 | 111 |
| Disk space after a minute, MB | 6,050 | 3 | 3,724 | 3,378 |
| Sent on links, MB/s | 115 | 116 | 116 | 116 |
| CPU in 60 s | 22.4 s | 14.5 s | 27.3 s | 18.5 s |
| Peak memory, MB | 2,399 | 2,581 | 2,575 | 2,382 |
| Camera to screen, p99 | 2.04 s | 1.84 s | 1.79 s | 1.81 s |

The last run missed the service bar by one refused tap of 74 in `small`. In all four, some edges were full and refused
joins, so later runs used `--edges 14`, and passed.

On a quiet machine, at each of three segment durations, the synced design used 1.2 to 2.1 times the stage CPU of the last
on full media, and 2.6 to 4.0 times on thin. It syncs as chunks arrive, where the log syncs once in a 25 ms tick. That could be
tuned away, but only as far as a draw.

## The faults

| | In memory | Synced | Written once |
|---|---|---|---|
| Simulation seeds 1 to 1000 | 2 break `bar_fresh` | pass | pass |
| Every node loses power for 1 s, 20 seeds (`tests/sim/chunks_test.cpp`) | all 20 fail | pass | pass |

In memory, the log comes back naming chunks that exist nowhere. No index of the window can be made again, and in no
seed had the viewer's run got going again 5 s later. Putting placeholders there would give one index two contents. Hosts
cannot repair it either: they would have to keep 15 s of chunks, and be there when they are needed.

## The decision

Chunks stay in the log. Memory alone saves nearly all the disk and a fifth of the stage's CPU, but breaks `gapless` and
leaves `identical` nothing to fetch. Syncing keeps the promises, and then writes what the log writes, with 320 more lines, a
second kind of file and a second repair protocol. No design saves link bytes or memory.

So the 140 GB/s stay (an extrapolation), and they size the stage: about 37 MB/s of writes on each member for 28 battles.

## What the rival taught

Its one real gain was that it wrote each chunk once. The log can do that too. A shard now takes an *outline*, its state
without cuts and chunks, and saves it only when all that was left out has left the window. The entries that dropped
them are committed by then, so whoever restores an outline has applied those before it can lead. The format is unchanged.

Taking one holds the node's thread for 4 to 5 ms at 4,000 battles, against 78 to 89 ms. The whole snapshot is still made
for a follower that is too far behind. Saving an outline at once, as a planted bug, fails all 20 seeds of the power test.

## Wrong guesses

- The random seeds were expected to reject the memory design. They hardly did, because they do not count a run that
  stalls or breaks in an outage. The power test was written for that reason.
- One profile showed 44% of a stage node's CPU in fresh pages, so the log's synced pages were handed back to the kernel
  for reuse. Side by side that made no difference (15.0 s against 14.9 s), and it was dropped. Copies in user space are about
  a tenth of the node's CPU on full media, and were left alone.
