# The close hears the voters

*Release 0.9.0 replaced the samples by [a roster](roster.md). The order of promises still holds.*

The close used to judge by TCP's acknowledgements on an edge's 16 newest sockets. That erred both ways. A proxy, a full link and an idle edge all passed for a working way, and one spectator could pass for an outage.

## The order of promises

1. A vote that a surviving edge has read is decided before an `exact` close.
2. The close waits while the fleet's own faults keep voters away, and while most of them are silent.
3. Nobody else delays it.
4. In doubt it waits, and then says `forced`.

## The design

An edge pings a sample of each battle's voters: every 5 s, every second from zero on, and once more a second before the deadline. A ping carries its time, and the pong comes behind all that its socket had sent. So a pong
to the last ping proves that the edge has read that voter's timely votes. A mark has the last such time for each sampled token.

| Choice | Why |
|---|---|
| Tokens, and no counts | We first planned two counts, `heard` and `missing`. A voter who has moved twice is then missing twice and heard once, and one who moved and left is only missing |
| The 64 tokens with the lowest keyed hash | Every edge picks the same ones without being told, samples merge exactly, and nobody can aim for a place |
| Viewers who have not voted yet count | Many tap only in the last seconds, when the way may be closed already |
| Only those who have answered a ping count | A client that never reads, or never answers pings, proves nothing by its silence |
| They must have fallen silent within 6.5 s of each other | Phones go into pockets all through a battle. That is why pings begin long before zero |
| The time of the last ping does not move on silence | Otherwise an audience with a steady lag would never be heard in time |
| After a majority's silence, the rest are awaited while some keep coming back | The first half to return says nothing of the second. It also covers slow clients of earlier releases |
| A close frame, Leave, or a plain end of stream without a proxy is a goodbye | A reset may be a firewall's, and a proxy that dies ends its streams in good order |

At first two silent voters were enough if they were all. Seed 97 stalls both viewers of a battle whose hosts go on feeding, and closed 28 s late. Under four now need a second sign.

Two more mistakes showed in the simulator. A close that had heard everybody still waited for its newest call to be settled, which was 45 ms too late behind a broken link. And an edge that had moved under a relay with no way to the
stage was no longer called, so its voters seemed silent. A former parent now goes on asking it.

`spec/close.pml` checks the rule with `VOTERS`, in 10 million states, and finds each of four planted bugs.

## What is impossible

Take two runs. In one, a set of voters is cut off just before zero, with votes unread. In the other, the same voters stop answering by choice and have no votes. Every node sees the same in both, for as long as
the cut lasts, so the close does the same in both. Waiting in the first means that those tokens can hold the close in the second. Any rule can only choose the size of set at which it changes sides, and ours is the majority. So:

| What remains | Test, expected to fail |
|---|---|
| A minority that is cut off, with no fault that the fleet can see, misses an `exact` result. So does an audience of under four, if its edge hears others or its hosts' video arrives | `Voters.AMinorityThatIsCutOffIsAwaited`, and `MINORITY` in the model |
| Most of a battle's own tokens can make it `forced`. The platform decides who gets those | `Voters.AMajorityThatFallsSilentOnPurposeDelaysNothing` |
| An edge that no node reaches looks dead. Waiting for its read votes would make every edge's death a `forced` result | `ReadVotes.OutlastAnEdgeThatNoNodeReaches` |

Voters who use HTTP have [limits of their own](bugs/http-voters-cut-off.md#what-cannot-be-told-apart).

## The price

A sampled voter costs one packet every 5 s and about seven more in the grace, and its pings 4 bytes each under the bitrate cap. In a battle of under 64 viewers on an edge that is everybody. A mark grows by up to 1.6 KB. We did not measure the CPU.
Calm closes on real processes were 0.0 to 0.1 s late.
