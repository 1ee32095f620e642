# Cheaper viewers

The aim was 1.1 times 0.10.0's viewers a core, both thin and at full bitrates with TLS. **Both are missed.**

4d4f7921 and 6b2d2960 took turns on 32 quiet cores, with `peak.toml` cut to 21 s and 500 ms segments. Every run passed, and taps took 0.8 s in all. The host's speed moved more than the builds differ.

| Viewers a core | 0.10.0 | 0.11.0 | Of the medians |
|---|---|---|---|
| 64,000 thin viewers | 11,757, 12,074, 10,836 | 12,515, 10,797, 11,087 | 0.94 |
| 8,000 at full bitrates, with TLS and cells of five | 1,713, 1,778, 1,611 | 1,836, 1,760, 1,761 | 1.03 |

In a profile of the generator, two thirds of its time was the kernel's: 26% its viewers' sends, 18% its waits for sockets and 14% its reads. No function of its own had over 1.5%, so it was left as it is.

[A second attempt](#a-second-attempt) brought both to 1.00, and shows why more is out of reach here.

## Where the cores go

These are single profiles of `peak.toml` cut to 21 s, with 500 ms segments, on four cores that compilers shared. Figures are thousandths of a core.

| | 16,000 thin viewers | 2,400 at full bitrates with TLS |
|---|---|---|
| Edges' sends, with the readers' TCP | 402 | 176 |
| Edges' `TCP_INFO` | 74 | 23 |
| Edges' other time in the kernel | 89 | 164 |
| Edges' own code | 262 | 249 |
| The cipher, at edges and in all nodes | | 83 and 132 |
| Mixers, and of that the scenario's fixed price | 493 and 361 | 254 and 74 |
| The stage, and of that its first touch of memory | 70 | 369 and 126 |
| The generator | 443 | 576 |

The thin floor is the sends and the fixed price, 763 of about 1,470. No function of an edge has more than 14, and the first few are first touches of cold memory. So 1.1 needs a third of all the nodes' own code.

## What was tried

| Change | By itself | Kept |
|---|---|---|
| [Twice the viewers of a battle on each edge](even-machines.md) | By the model, over a third fewer of wide battles' renditions at edges and relays. Not timed | Yes |
| [Chunks in pieces](chunk-pieces.md) | The stage holds 7/9 and copies 2/3 of the bytes. With thin media it took a tenth more CPU, in one run | Yes |
| AES-128 first. OpenSSL's clients, and so all links and the generator, had chosen AES-256 | Ten rounds in place of 14, on a tenth of the nodes' time: about 2%. Not timed | Yes |
| One HMAC context for each thread | 0.5 µs in place of 2.0, in a join of about 150. It would keep keys in memory | No |
| Streams' deadlines on whole milliseconds | At most 12 of the 1,470. It moved a fault story's 7 s to 7.1 | No |
| Fewer readings of the clock | They take 17, spread over dozens of callers | Not built |
| The kernel's TLS | This kernel lacks it | |
| A build guided by two short load runs, with link-time optimisation | g++ 12 had not finished two of the link's partitions after 15 minutes, on either of two machines | No |

## A second attempt

Whole runs in turn differ by 10% with the host's speed, which hides any single change. **Two runs at the same time on the same cores** agree within about 1%, apart from the mixers' fixed price, which each process calibrates for itself.
Each pair here shared six cores of a busy VM. Thin runs had 16,000 viewers on two edges, and full ones 2,000 or 2,400 on six, with TLS and cells of five.

| Viewers a core over 0.10.0's | ab1f702e | 2765e713 |
|---|---|---|
| Thin at 500 ms | 0.961, 0.975 | 1.001, 1.001, 1.007 |
| Full with TLS | 0.982 | 0.985, 1.002, and 1.076 in a pair whose two runs were disturbed unequally |

The release had added 2 to 4%, in dozens of functions of which none had over 0.15%. It had added no system call for a segment.

**The limit is the memory's latency.** A load that misses the caches takes this VM 230 ns on huge pages and 450 on small ones, and a viewer's sockets have left every cache by their next segment.
A send with its `TCP_INFO` takes 15 µs, which is the time of about 60 such loads, and no program can load the kernel's memory ahead. Those calls and the fixed price are 61% of the nodes' CPU. All their own code and libraries are 26%.

| Change, each in one pair or two | By itself | Kept |
|---|---|---|
| The pacer rounds without a branch, streams and meters are loaded ahead, and deliveries read the clock less often | 1.8% of the edges | Yes |
| Warm blocks up to 128 KB, with the next row | 0.6% of thin nodes. With TLS the allocator and copies fell from 130 thousandths of a core to 112, of 1,600 | Yes |
| Huge pages for the start of the heap, which is touched before `main` | 0.8% of the edges, which is within the noise | Yes |
| Streams' deadlines on whole milliseconds | 0.5% of the edges, and it broke the same fault story again | No |
| A guided build without link-time optimisation | 1.0 and 2.6% of the edges, and -0.4 and 2.2% of the nodes. It takes three builds | No |
| The program's code on huge pages | 1.5 and -1.1% of the edges | No |
| Four turns in a millisecond in place of 32, for fewer lists of timers | 0.3% of the edges | No |
| Edges nap for 10 ms in place of 5 | They took 3.7% more | No |
| A receipt and a thin segment are copied together, for `send` in place of `sendmsg` | 0.5 and -0.5% of the edges | No |
| No `TCP_INFO`, by a stub, for an upper bound | 3.6% of the nodes. The bitrate cap needs the look | No |

We had expected most from the guided build. That it gains so little says that the own code waits for memory too. So 1.1 needs fewer packets for a viewer, and each of those serves a promise.

## Bridges while viewers are seated

Seating is not their cause. On 64 machines, each took 5,000 dials a second with no more bridges than its stalling viewers explain. They came 5 to 15 s later, when machines that had lost their cores handed viewers on.
One machine with 2.6 idle cores got 12,800 dials in a second, sent 25,000 bridges, and handed on 10,600 viewers itself. Takers are chosen by each edge's room, but a machine of six edges is full when each is half busy.
