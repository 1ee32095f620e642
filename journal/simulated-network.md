# A simulated network that can fill

## The problem

One second without network took a fleet of 56 machines down for good, while 100,000 seeds had passed. The simulator could not show it. Its links had no limit, its pings
and dials were not packets, and its fleets had three edges, so every node knew every other from the start. Its test of growth allowed a stage member a link to every edge.

## Choices

| Question | Options | Choice |
|---|---|---|
| How much of TCP? | Segments, windows and acknowledgements. Or only set-up, order and timeouts | The latter. It is enough for the collapse: at 0.2.0's rules, 8,000 viewers on 8 half-full links had 0% live 10 s after a blackout behind a queue, and 35 to 47% behind a policer. Namespaces on one real machine had 26% after 18 s behind a policer, but recovered behind a queue after 15 s |
| Are pings always packets? | Always, or only while the network is disturbed or has a budget | The latter at first. It kept every earlier seed and story as it was, which showed that the new layer changes nothing by itself |
| What is a fleet's usual level? | The 5 s before the faults, or the same seed without faults | The second. Waiting for a steady level would have kept faults away from a fleet whose nodes have not dialled each other yet. Of 120 seeds, one had collapsed (4.5 times the packets), and the others came to at most 1.22. The first version measured the faultless fleet from 10 to 20 s, and 9 of 3,000 seeds failed for their links. But the faultless fleets rose as far by 40 to 60 s, so it now compares equal ages |
| Do the checks excuse a slewed clock? | A stage whose clock gains 1 in 12 closed early, and the first idea was to move the scheduled close with it | No. A time daemon does not slew `CLOCK_MONOTONIC_RAW`, so the nodes read that, and a slew moves only their wall clocks |

Budgets alone do no harm: with the blackouts and lags taken out, none of 240 seeds failed. With them, about half of the large fleets did, and no small one.

## Growth at the rules of 0.2.0

The figures are of the worst node or machine, in one run each, with one battle watched on every edge.

| | 32 machines | 250 machines |
|---|---|---|
| Links of a stage member | 155 | 1,032 |
| Packets a second, steady | 6,175 | 9,286 |
| In the 3 s after the home's link stalls for 0.6 s | 4,939 | 23,643 |
| In the 3 s after the whole network does | 16,715 | 65,017 |

The mean over the machines hides this: it grew 0.95 and 1.43 times after those two stalls. So the test judges the worst machine as well.
