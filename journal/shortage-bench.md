# Measuring a shortage

## The problem

No figure said how many viewers stay live when a cluster is offered more than it carries. The report's stall share is a mean, so it cannot tell a few frozen viewers from many who stutter.

## The choices

| Question | Chosen | In place of |
|---|---|---|
| Who is live | Each viewer's own stalls over the whole span, with the limit of 1.5% | A count in each second. That calls a viewer who stalls for 3 s of 20 mostly live |
| How CPU is made short | Two edges held to 0.2 cores each, so one capacity serves a crowd and a loss, and four cores play it all | Whole cores, where four times the capacity needs a large machine. Or a `slow`'s ratio, which goes by the calm load and not by the capacity |

## The first runs

`bench/run shortage thin`, once for each build, on four cores beside other work. The generator was at most 9 ms late. The first build is from just before 183e24eb, which gave overload one owner, and the second from just after.
The first passed with 4,147 viewers and failed with 4,976. The second was given that capacity. Its own was not searched for and may be higher, which would lower its shares.

| Offered | `live_share`, before and after | `recovery_s` | `dials_per_waiting_viewer_s` |
|---|---|---|---|
| 1.25 times, by a crowd | 0.09, 1.05 | | 0.93, and nobody waited |
| 1.5 | 0, 0.84 | | 0.55, 1.85 |
| 2 | 0.04, 0.93 | | 1.97, 2.12 |
| 4 | 0.03, 0.87 | | 0.52, 0.70 |
| 1.25 times, by lost cores | 0.61, 1.18 | 0, 0 | |
| 1.5 | 0, 0.87 | 11, 0 | 0.01, and nobody waited |
| 2 | 0, **0.01** | 6, 0 | 0.28, and nobody waited |
| 4 | 0, **0** | Over 20 in both | 0.51, 1.88 |

The first build had 4 violations of `votes` or unanswered votes, with a crowd of twice the capacity. The second had none.

A crowd no longer takes the seated viewers' pictures. But edges that lose their cores at twice the capacity keep nearly all their viewers, and nearly all of those stall too much. At four times they are not back within 20 s.
The dials are far over the aim of 0.3. They count all of TCP's resends too, so they are an upper bound. None of the three was traced.

The edges now get 0.15 cores, since with pairs four times their capacity no longer fitted two whole cores. [Later runs](seniority.md#the-benchmark) have that.

## The whole table, with TLS too

12c56252's edges played the benchmark's scenario twice for each row, on four cores each of the quiet machine. Dials here are SYNs and their repeats alone. No vote was lost, and recovery took 7 s at most.
The thin capacity is [4,800](seniority.md#four-ideas-that-gained-nothing). With TLS and full bitrates 950 passed, and the edges' bitrate limit seated no more than about 1,050. So that profile cannot seat the viewers for a loss of cores, and those runs broke down in their setup.

| Offered | Thin `live_share` | Dials | TLS `live_share` | Dials |
|---|---|---|---|---|
| 1.25 times, by a crowd | 0.62, 0.34 | 0.05, 0.07 | 1.07, 1.09 | 0.02, 0.04 |
| 1.5 | 0.54, 0.38 | 0.11, 0.13 | 1.08, 0.82 | 0.06, 0.10 |
| 2 | 0.61, 0.57 | 0.30, 0.32 | 0.64, 0.59 | 0.29, 0.23 |
| 4 | 0.40, 0.28 | 0.38, 0.34 | 0.71, 0.80 | 0.23, 0.21 |
| 1.25 times, by lost cores | 0.56, 0.59 | 0.01, 0.01 | | |
| 1.5 | 0.60, 0.64 | 0.02, 0.02 | | |
| 2 | 0.54, 0.72 | 0.11, 0.07 | | |
| 4 | 0.70, 0.65 | 0.06, 0.07 | | |

Two of the crowds of four times closed 8 and 10 s late.

## Too few packets or bytes

[A floor for short links](short-links.md) has since been built, and the benchmark plays them. Before that we played its scenario once each with 3,000 thin viewers and whole cores, beside other work. For 25 s, an nftables limit dropped what each edge sent to clients beyond two thirds of its calm rate.

| Short of | `live_share` | Stalls | Bridges | `switch` broken | A vote's answer, p99 | Votes lost | Back after |
|---|---|---|---|---|---|---|---|
| Bytes | 0 | 32% | 27% | 251 | 3.6 s | 0 | 1 s |
| Packets | 0 | 49% | 43% | 1,056 | 16 s | 0 | 5 s |

**There is no floor.** With bytes, an edge's pictures fell to a third where two thirds fitted. TCP resent up to 22,000 packets a second, and a third of the viewers raced to the other edge each second. The generator was 0.18 s late in both runs.

Such a floor would end runs once most connections have lost packets and got bridges for 3 s, and needs two things that a shortage of CPU does not:

- **Proof that ending helps.** A provider that drops a share of all packets looks the same, and each round would end further runs for nothing.
- **A way back without a relapse.** A limit that drops packets gives no warning, so the waiting line would overshoot it every 10 s, and each time everybody would stall.
