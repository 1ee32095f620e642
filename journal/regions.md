# Regions in the server

**Problem.** Every far phone crossed the ocean by itself, and a fleet that was simply stretched over regions sent needless bridges and let a far finale's votes wait 14 s.
A prototype with 500 ms segments had shown that a region can be a level of placement. Federated fleets, and mixing in each region, lost on paper: the first needs a gateway for every flow, and the second 44 to 66% more mixing cores.

All runs are single ones of `scenarios/regions.toml`, on four cores of a busy machine, unless they say otherwise. Taps at home take 0.55 s in each.

## From the first version to the last

Each row adds to those above.

| Change | Taps abroad, p99 | Stalled abroad | Needless bridges |
|---|---|---|---|
| Twins, gates, hubs and waits that grow with the measured round trip | 0.79 s | 0.26% | 40 |
| Filler on new links | 0.61 s warm, 0.78 s cold | 0.09% | 0 |
| BBR chosen anew every 5 s | 0.59 s warm, 0.57 s cold | 0 | 0 |
| The old layout waits 50 ms longer for the tap's (left out) | 0.55 s | 0 | 0 |

- **Chains made nearly every tap cold.** A tap lands on a plain segment, and the plain form rests while everybody watches the chain. Keeping it awake would double the bytes that cross and the mixing. It proved needless: the old layout already waits 200 ms for the new one, which hides most of one round trip.
  A second round trip, to fetch an index just behind the newest, is saved by sending a subscriber abroad all that it awaits. That was not measured by itself.
- **All bridges came in a run's first second,** from TCP's slow start on links that were open but had carried nothing. The spare twin's link is in just that state when it is needed. 4 MB of filler for each session ends that.
- **The stalls that were left fit BBR's probe of the round trip,** which holds four packets in flight for 200 ms and a round trip, every 10 s. It was not traced, but restarting BBR in time removed them all. The price is that a full link gets a burst every 5 s.
- The longer wait for a tap leaves a player 50 ms of its buffer. Before BBR was restarted, it tripled the stalls, so 0.03 s was not worth it.
- A round trip is the least of the last 10 to 20 s to any node of that region. So a queue does not lengthen the waits that are meant to find it.

## A lost twin

A race takes three round trips: a ping, a standby and the move. So a stream of a foreign battle moves at once when its upstream has failed, and the gate's first fallback crosses as soon as the gate has missed one ping.
In the simulator, the longest time without a picture is 0.53 to 0.59 s, against 0.35 to 0.62 s for a lost home. In `twin.toml` the region stalls for 0.69%.

## An isolation

- An edge that had only foreign battles would count as starved, and take no viewers of its own region's. So foreign streams and feeds do not count for that.
- Viewers got no Hold, and each changed its edge about ten times in 15 s. They are now kept for 30 s while the edge's relays are healthy.
- **Up to three voters were not awaited,** as the close took them for gone with their edges. Random seeds lost timely votes in 2 of 36 isolations. The close now calls four edges near a lost one abroad, and waits while none answers. No vote went missing in 600 seeds since.
  At first one missing voter was enough. Some always leave when their picture stops, so in `power.toml` a dead region held the others' closes until it was back. It now takes a quarter of the region's voters.

## Back to live afterwards (open)

After a cut of 15 s, viewers must be live within 3.87 s. Links are up after 0.9 s, and the bridges take 1.4 s to send. But new connections start slowly, while pictures and bridges both wait.

| Tried | Worst viewer |
|---|---|
| At first | 5.9 s |
| Viewers kept, and dials 0.2 s apart (kept) | 4.4 and 5.0 s |
| And the first second's pictures do not cross | 4.5 and 4.6 s. Bridges came at once, but the link stayed slow until the pictures began |
| Instead, pictures wait at the relay while the link has a backlog, with `TCP_NOTSENT_LOWAT` | 4.6 s |
| Both, with half a second of pictures left out | 4.0 s |
| And all bridges fetched at once | 4.7 to 8 s, with more stalls |

None met the limit, and the last suggests that holding back can starve a rendition, so they were left out. [The patch](regions-slow-start.patch) has them. Not tried: a larger first window by the route's `initcwnd`, and filler during the handshake.

### Bridges first

A trace of each link's window and backlog showed three more causes. A viewer asked for bridges only once a head had come, and for plain pictures only once a chained one had, each time behind the backlog.
Late streams raced to links that were colder still. And filler left a link idle for half of the time, or did not flow at all if the link had a subscriber.

These are the seconds by which the worst viewer was too late, on three cores. Each figure is one run, and the middle rows' runs ended at 40 s.

| Change | `isolation.toml` | At scale 0.5 | `power.toml` | At scale 0.5 |
|---|---|---|---|---|
| None | 0.69, 0.91 | 0.55 | 1.27, 1.26 | 1.29 |
| Filler in four pieces at once, on every twin's link. A subscriber that is behind gets the pictures that it can still show | 1.15 | | 0.95 | |
| And no race away from a new link, with pictures resting until a run's first bridge | 0.26, 0.47 | | 0.78 | 0.12 |
| And bridges asked for during the outage | 0.29 | | | 0.19 |
| No resting, but every new link holds pictures back for 6 round trips | 0.32 | | | 0.80 |
| Only a link that has had a reset does, for 7. Bridges are fetched 16 s ahead, and races wait 14 round trips in place of 10 (kept) | 0 | 0, 0, 0 | | 0.09, 0, 0 |

- Filler alone made an isolation worse, and the races grew with it.
- Resting did not hold back newcomers' pictures, which were up to 1 MB on a link. [The patch](regions-resting.patch) has it.
- After a loss of power there is no gap to bridge, and the pictures get the link up to speed faster than filler does. Held back, they met a window of 0.4 MB with 6 MB.
- At scale 1 the cores are full for 1 to 4 s of the return, and three of those runs had a late generator.
- One further run is left out: a held subscription kept its relay in a loop.

**The price is after a short isolation,** which needs few bridges and still holds pictures back. After one of 3 s, a model-made check saw the last first picture at 3.4 and 3.65 s, against 2.5 and 2.8 s before. Two viewers were 0.25 s too late.
Not tried: holding pictures back only while many bridges are wanted.

## Ingest and HLS abroad

One run had a battle in the first region, an RTMP host in the second, and an SRT host and an HLS player in the third. The player's 15 s had all 450 frames and no silence, and four stills showed both hosts.

## A lag within a region

TCP's least round trip is five minutes old at most, so a path that grew longer looked like a standing queue for that long. A delay that stays within 20 ms for 10 s on the ways to three machines now counts as the path's.
Its test had counted the edge's writes. With the rule on queues switched off altogether, that still failed in 5 of 6 reshuffles, as slow commits bunch the answers. It now reads whether viewers are told to pool.
At first the rule ignored losses, and `FullLinks.ComeToRestAfterAHiccup` later failed with it and passed without. A queue that is full to its end is steady too, so a lost packet now suspends the rule for 10 s.

The other known issues of a lag within a region were left alone. There every commit and every hop pays the lag, so pictures are really too old, and longer waits had [been tried in vain](bugs/slow-way-back-to-live.md).

## Not explained

One run of `regions.toml` stated one unheard voter although no fault had struck. It had the longer wait for a tap. Neither two runs with five rounds of closes and more churn, nor 60 simulated closes with viewers who come and go abroad, showed it again.
That build tied runs together by names, which [visits](visits.md) have since replaced. Three runs of 0.10.0 at a fifth of the scale, on one core, had no violation of `votes`. One of them failed because its generator fell behind. The cause stays unknown.
