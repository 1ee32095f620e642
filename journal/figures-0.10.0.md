# The figures that the manual of 0.10.0 gave

The manual gives only the present release's figures. These are its earlier ones. [The releases' figures](release-figures.md) has the runs behind most of them.

The peak's figures for 250 ms and thin media are of 0.10.0, and the others of builds shortly before 0.9.0. All are from 32-core AMD EPYC VMs that also run the load generator. A cell gives three runs or their range, unless it says otherwise.
[The benchmarks](../bench/README.md) has each method in full, and Scaling the runs on many machines.

Load runs use synthetic frames, which cost 0.2 ms to mix for a second of the largest size. *Thin* media is 10 to 40 kbit/s, and *full* media 300 to 2,500.
Viewers' traffic stays on loopback. *Viewers a core* counts the CPU of all nodes, without the generator's.

## The peak on one machine

```sh
duelcast load scenarios/peak.toml --local --scale 0.01 [--segment-ms 500]
```

That plays 80,000 viewers on thin media, on 32 cores. Waits are the 99th percentile (p99).

| Figure | 250 ms segments, the default | 500 ms segments |
|---|---|---|
| Tap to display | 0.55 s | 0.799 s |
| Camera to screen | 1.03 to 1.04 s | 1.52 to 1.56 s |
| Join | 0.28 s | 0.53 s |
| A vote's answer | 0.19 s | 0.18 s |
| Close to the final | 0.86 to 1.01 s | 1.11 to 1.22 s |
| Viewers a core | 8,000 to 8,500 | 12,400 to 13,400 |
| The same with full media, at scale 0.001 on 8 cores | 2,690 to 2,840 | 2,990 to 3,140 |
| That with [TLS and cells of five](../bench/README.md#tls), on 16 cores | Not measured | 1,560 to 1,740 |

Each segment costs each viewer a send, so shorter segments cost most where bitrates are low.

## Phones and faults

`duelcast load scenarios/NAME.toml --local` ran on 8 cores, the last two with `--scale 0.001`. Every run passed.

| Scenario | Tap to display, p99 | Time stalled |
|---|---|---|
| `phones`: round trips of 80 ms, 1% loss | 0.78 to 0.80 s | 0.02 to 0.04% |
| `weak-phones`: 200 ms, 1% loss | 1.07 to 1.32 s | 0.95 to 1.03% |
| `policed-phones`: 80 ms, and a link that drops what is over its rate | 0.76 to 0.81 s | 0.02 to 0.03% |
| `rough-phones`: jitter, bursts of loss and handovers | 0.93 to 1.17 s | 0.55 to 0.64% |
| `peak-faults` | 0.70 to 0.95 s for viewers whom a fault hit | 0.53 to 0.61% |
| `half-cut` | 0.69 to 0.84 s, likewise | 0.16 to 0.17% |

In `bench/run blackout`, with 500 ms segments on 24 cores, 99% of the viewers are live 1.7 to 2.2 s after a blackout of 1 s, and 1.9 to 3.4 s after one of 3 s.

In Chromium with H.264 (`bench/run switching browser`, on 5 cores), the slowest of 40 taps draws its host big after 0.036 to 0.038 s. The median from a vote to the bar is 0.50 to 0.56 s.

## Votes

| Command, on 32 cores | Figure | Measured |
|---|---|---|
| `bench/run votes` | Acknowledged a second, on three synced replicas | 7.4, 7.7, 8.2 million |
| | Redis's CPU over ours | 7.5, 7.6, 7.9 |
| `bench/run finales 5000` | A vote's answer, p99, at 3 million a second over 5,000 battles | 0.35 to 0.43 s |

## Delivery

| `bench/run delivery`, on 5 cores | nginx's CPU over ours | An edge's memory for each viewer |
|---|---|---|
| Segments of 2 KB | 2.2 to 2.8 | 3.0 KB |
| 62.5 KB | 2.0 to 2.1 | 2.8 KB |
| 62.5 KB with TLS | 3.3 | 3.3 KB |

With TLS an edge encrypts each viewer's copy. Clients of TLS 1.2 or ChaCha need about 17 KB and more CPU, as all do on processors other than x86-64.
Nodes use huge pages where the kernel offers them, so their memory stays at its peak. `duelcast_loop_busy_share` leaves out the interrupts that come while a node sleeps, so watch the machine's CPU too.

## Distance from the hardware

A *probe* is a program that does only what no server could leave out.

| `bench/run roofline`, on 4 or 5 cores | Our CPU | Over the probe's |
|---|---|---|
| A thin segment, in six runs | 12 to 17 µs | 1.14 to 1.36 |
| A segment of 62.5 KB with TLS | 34 to 38 µs | 1.15 to 1.29 |
| The same on a phone's path | 164 to 210 µs | 1.05 to 1.11 |
| A lone vote, at its edge | 12 to 15 µs | 0.95 to 1.01 |
| A vote in a batch, in all nodes | 0.59 to 0.70 µs | 1.7 to 2.0 |
| A host's chunk, in all nodes | 1.9 to 2.3 ms | 11 to 12 |

On 40 machines, each byte of a host's feed crosses the network 2.01 to 2.02 times. Its two spare copies need 2.

## Video

| Command | Figure | Measured |
|---|---|---|
| `bench/run video`, on 5 cores | ffmpeg's CPU over ours, for eight lean H.264 layouts with sound | 7.3, 5.7, 6.6 |
| | The peak's mixing cores, over those of codec version 4 | 0.37 to 0.40 |
| | The same with limits on small battles' sizes | 0.28 to 0.30 |
| | The peak's bits at equal quality, over those of version 4 | 0.70 to 0.73 |
| | The lean encoder against x264 at equal bits | 0.08 to 0.22 dB better on average, and 0.34 to 0.58 dB worse at worst. Other footage has lost 1.26 dB |
| `bench/run ingest`, on 32 cores | Cores for each of 50 senders of 720p | 0.29 to 0.32 |
| | That over ffmpeg's | 0.81 to 0.88 |

## Overload

`bench/run overload` offers twice what a cluster carries, and holds the running viewers to the service bar. It ran on 8 cores.
The taps of viewers who are refused are not judged. While a crowd knocks, hosts and resuming viewers need several tries to connect.

| What is short | Runs that kept the bar | In the others |
|---|---|---|
| Places for viewers | 2 of 5 | Running viewers stalled for 0.5% and 2.4% of the time, and one run broke `gapless`. Of 12 further runs, one broke it too, and in two an answer took 1 s |
| CPU | 1 of 2 | A vote's answer took 1 s |
| Time for TLS handshakes, bandwidth, or room for layouts | 2 of 2 each | |

In the simulator, all 252 [hiccups](../bench/README.md#hiccups) heal while their resource is 60% used, and 236 to 246 did at 85% with an earlier release. On real processes all 11 healed, in one run each, though `stage-disk-stall` at times fails by a known issue as its battles end.

A machine may also [run out of packets](../bench/README.md#too-many-packets). This gives each edge 2,200 viewers in a finale, and its machine a budget. Each row is one run, and the last is three.

```sh
bench/run machines --machines 8 --backs 5 --players 3 --packets 45000 scenarios/top-battle.toml --scale 0.016 --across
```

| Packets a second | Outcome |
|---|---|
| 45,000 | The run passes |
| 36,000 | No promise breaks, but a vote's answer takes 0.7 s |
| 27,000, with 500 ms segments | A vote's answer takes 1 s, the final 6.2 s, and `gapless` broke 4 times |
| 27,000 | Viewers stall for over half of the time, and a vote's answer takes 14 to 24 s |

## Regions

`duelcast load scenarios/regions.toml --local` plays 900 viewers at full bitrates in three regions that are 200 ms apart, on four cores of one machine. Media is synthetic, and waits are p99.

| | In the battle's region | Abroad |
|---|---|---|
| Tap to display | 0.55 s | 0.55 to 0.58 s |
| Join | 0.25 s | 0.46 s |
| A vote's answer | 0.09 s | 0.31 s |
| Share of the time stalled | 0 | 0 |

## Mixing

At 540x960, a rendition took 0.04 cores at the lean effort, 0.11 at the standard one and 0.26 at the high one. With `viewers_for_540p = 20` and `viewers_for_720p = 200`, the peak took 30% fewer cores, and 3.8% of its viewers got a smaller picture.
In `bench/run video`, 500 ms of four hosts who sent 720x1280 in lone chunks took 100 ms of CPU to decode, and a lean 360x640 grid 23 ms to mix. The peak's mixing was [extrapolated](effort.md#the-result) to about 29,000 cores.
