# Slow viewers who stall, or tap as their edge dies

## The problem

The peak draws about 800 viewers who are slow and also stall, and one of them can fail a run. We played 2,000 at once, with the peak's ratio of 0.7 and stalls of 4 s, and logged every message that each read.

An edge asks a viewer on a narrow link to report each segment, and then sends at most two into a stall. But it forgets that after 5 s of uneven pictures, which a stall causes. It learns it again for only 1% of its viewers a second, and never while it pools votes.
Until then it goes by TCP's acknowledgements, and a receive buffer gives those for the whole stall. The viewer then read eight old pictures at 1.05 to 2.8 times their bitrate. At 1.05 it stayed 4 s behind until its next report was due.

## Options

The figures are violations in single runs of 60 s on three shared cores. The last three runs have the faults of `peak-machines.toml`, and a generator that was 0.16 to 0.43 s late.

| Run | Change | `bar_fresh` | `bitrate` | Back to live |
|---|---|---|---|---|
| 500 ms | None | 147 | 1,001 | 4.1 s late |
| 250 ms | None | 224 | 525 | 0.5 s late |
| Both, and 500 ms with votes always pooled | The edge remembers | 0 | 0 | In time |
| Both, and 500 ms with votes always pooled and no probes | The viewer reconnects | 0 | 0 | In time |
| Faults | The edge remembers | 6 | 55 | In time |
| Faults, pooled and with no probes | The edge remembers | 619 | 2,696 | 4.8 s late |
| The same | The viewer reconnects | 0 | 0 | In time |

**The edge remembers** ([the patch](stall-backlog-reports.patch)): four pictures at one pace prove a narrow link, which holds until one comes far sooner. On a busy machine the pictures are too uneven for that proof.
A looser one would ask healthy viewers for reports there, which [once fed a jam](viewer-reports.md#reports-that-fed-a-jam). We left it out.

**The viewer reconnects** (chosen), if 0.3 s after its stall it still reads pictures that are over 1.5 s behind. That empties its buffer, and it needs nothing that the edge has measured. Only a client that stops reading by its own choice can do so.
A browser never does, so the web client is unchanged. Earlier releases' C++ clients still read their backlog.
`Backlog.ASlowReaderKeepsTheCapAndAFreshBarAfterAStall` plays such a viewer, and is a known bug: it breaks `bitrate` in two cases of three, also with the patch above.

We did not widen the checker's second for reading a backlog. The way back to live would have been too late anyway.

## A tap's yes that came too late

That left a few violations of `switch`, like three in one run of a quarter of the peak. A slow viewer tapped as its edge fell silent, and reached the next after 1.35 s. That edge knew nothing of the link, and said yes at up to 1.6 s.
The picture took 0.45 s more, and the client gave up at 1.9 s.

An edge could refuse every new connection's taps sooner, but that would cost healthy viewers theirs. The client knows more, since Joined and a tap's yes come just ahead of a picture. So it adds that picture's time to a tap's age, unless the edge follows each segment.

| 1,800 slow viewers, in three storms that each lose an edge | `switch` |
|---|---|
| Before | 103 |
| It adds what is over 0.2 s | 2, probably behind bridges |
| It adds what is over 0.1 s (chosen) | 0 |

## Fixed later

A slow viewer that joins at a size whose first picture takes over 1.3 s takes that for silence, and dials again and again. The generator's viewers step down only after a segment, so they never get one. See [its entry](bugs/slow-first-picture-is-dialled-for-ever.md).
