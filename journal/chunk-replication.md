# Chunks in the log, or beside it

Chunks are kept in memory. That design lost the first comparison, and won [the second](#the-second-comparison) once there were bridges.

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

## The first decision

Chunks stayed in the log. Memory alone saves nearly all the disk and a fifth of the stage's CPU, but breaks `gapless` and
leaves `identical` nothing to fetch. Syncing keeps the promises, and then writes what the log writes, with 320 more lines, a
second kind of file and a second repair protocol. No design saves link bytes or memory.

So the 140 GB/s stayed (an extrapolation), and they sized the stage: about 37 MB/s of writes on each member for 28 battles.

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

## The second comparison

Cells of five became the default, so each feed was synced five times. And a run could now cross an index without its picture, as a bridge. The memory
design was built again, with these differences.

| Choice | Why |
|---|---|
| A chunk goes to a majority, not to all | It halves what a leader copies. The holders are the next in line to lead, so a new leader seldom fetches anything |
| A chunk expires by time | The first design swept every battle's digests four times a second, and a member that was behind could not know what to keep. An exact lifetime inside the timeline was considered, and needs more cases for snapshots and slow members |
| A search asks one member after another, and can end | The first asked all and waited for ever, which is why its runs never got going again |
| The leader drops lost chunks before it cuts | Without that, new cuts after a power loss name chunks that exist nowhere. As a planted bug it fails 11 of 20 seeds of the power test |
| Readiness waits for a member's share | As a planted bug, ignoring it fails 9 of 20 seeds of the rolling restart |
| A cut with a lost chunk is held until it is 1.05 s old | It will be bridged, and a bridge for a younger cut breaks `gapless` |

Not built: an edge that sends each chunk to the holders itself, which moves the same bytes over its own link, and erasure coding, which would cut a leader's
copies further but make every new leader rebuild its windows.

### Costs

`peak.toml` with `profile = "full"` at scale 0.0005, with `--cell-size 5 --edges 14`, on loopback: 28 battles, whose edges sent the stage 37.1 MB/s. Figures are sums over the cell.
The two designs ran side by side three times, on a shared machine with a load average of 49 to 76. Disk writes are the kernel's `write_bytes` over 35 s.

| | In the log | In memory |
|---|---|---|
| Disk writes, MB/s | 187 | 1.63 to 1.69 |
| For each byte of feed | 5.04 | 0.044 to 0.046 |
| Of those, the log's own bytes, MB/s | 185 | 0.10 |
| Sent on links, MB/s | 189 to 190 | 115 to 116 |
| CPU in 60 s | 30.6 to 33.5 s | 22.1 to 25.4 s |
| Peak memory, MB | 4,110 to 4,150 | 2,310 to 2,360 |
| Camera to screen, p99 | 1.77 to 1.79 s | 1.77 to 1.89 s |

What is left on the disk is mostly the whole pages that each small sync writes, so a cell with fewer feeds has a higher ratio. Thin media pays for the extra
exchange: in the two fault scenarios below, the stage used 13.9 and 15.6 s of CPU against 12.4 and 14.1 s.

### Faults

| | In the log | In memory |
|---|---|---|
| Seeds 1 to 20,000 | 2 fail: a bridge that was too young, and a tap that a viewer refused itself | 2 fail: taps that a viewer refused itself, each 2 s after a stall of 3 s by a viewer, and long after the last fault |
| The auditor's 37 drills, and its `minority`, `all` and `changes` on cells of five | pass | pass |
| `peak-faults.toml` at 0.002: tap to display for the worst fault, and bridged share | pass, 0.93 s and 0.11% | pass, 1.24 s and 0.11% |
| `half-cut.toml` at 0.002 | pass, 1.37 s and 0.22% | pass, 1.26 s and 0.22% |
| `peak-faults.toml` on full media at 0.0005, cells of five, four runs | No promise broken. Two miss the bar: joins at 2.15 s, and refused taps | No promise broken. Two miss the bar: joins at 1.61 and 1.64 s |
| Every node loses power | The last 15 s can be mixed again | They cannot. Runs go on, with bridges for what a viewer had not got |

The three runs with slow joins were the three in which the second fault killed `edge1`. The cause was not looked for.

Chunks stay in memory. The price is the last row: three tests demanded a picture from before a power loss, and now demand its cut, its bridge and a refusal.
