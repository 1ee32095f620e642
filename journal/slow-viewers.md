# Slow and stalling viewers

## The problem

Viewers who read slowly or stopped reading broke `bar_fresh`, `switch`, `bitrate` and the way back to live, and got other viewers' votes pooled. The check hid more, since it
excused a slow viewer until a segment came on time again. We traced each segment at the edge and at the viewer. All runs are single ones on a busy shared machine.

## What was wrong

| Sign | Whose fault | Cause | Fix |
|---|---|---|---|
| The first picture after a stall took over 1.5 s, and the viewer left | The edge's | Half of any one delay became the path's usual delay, and that set TCP's top speed | The usual delay is the least of the last four pictures' |
| Two segments arrived together | The edge's | The same, after a few hiccups in a row | The same |
| On a link that was too slow, each segment took longer than the last, and an automatic size stayed up | The edge's | Its own queue became usual | The usual delay is at most what a link that fits can add |
| Up to three more bridges after a stall | The edge's | Bridges in flight were counted as pictures for the player's buffer | They are not |
| Healthy viewers' votes were pooled | The edge's | TCP resends to a slow reader that acknowledges late. In a test of 48 such sockets, all but one resend were needless | Those are no losses. Only a viewer that has lost a packet itself is pooled for the network's sake |
| `bitrate`, when a process is held up | Both | A stop before the edge's write used up the path's allowance for jitter, which leaves 31 ms. The check took a read under 100 ms late as on time | The stop is charged in full, and every late read counts from its earliest arrival |
| `bitrate` on slow links, when the generator is held up | The generator's | Its slow link stopped with it, and then drained the backlog | It reads what the link would have carried, as late bytes |

With the generator's parts stopped at random for 40 to 500 ms, 6,000 thin viewers broke `bitrate` 95 times before, and once afterwards. Stopping the edges broke it in neither,
so the edge's half of that row rests on a unit test.

## The generator's slow link

A slow viewer had a receive buffer of four segments, which the kernel doubles. At half speed that is 8 s of reading, all acknowledged at once. No edge can see it.

| Slow link in `slow-and-stalling.toml`, with the excuse ending after 5 s | `bar_fresh` | `switch` | `bitrate` | Back to live |
|---|---|---|---|---|
| That buffer | 414 | 38 | 86 | 7.6 s late |
| Half a second of the link (chosen) | 0 | 1 | 0 | In time |
| The same, with all the fixes above | 0 | 0 | 0 | In time |

The scenario means a slow link, so the buffer now holds about what a link's queue does. A slow reader behind a large buffer, such as a proxy's, is still not served well.
That needs reports from the viewer. Reading the backlog from TCP's advertised window was not tried, since that is stale whenever nothing is being sent.

## Wrong guesses

- That letting the mixer rest for a stuck viewer would bring `mixed_per_watched` under its limit. It went from 1.19 to 1.18, and was taken out again. A viewer who is bridged
  for a fifth of its time, and is alone on its layout, wastes that share of its pictures.
- That an automatic size can go straight to the rung that the last segment's delay suggests. A small segment vanishes in a buffer, and the top rung then took so long that the viewer left.
- That a stall's backlog is read within a second. At 220 ms, TCP needed 2.2 s for the two segments that the edge had written.
