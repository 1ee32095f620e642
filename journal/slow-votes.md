# Slow votes on a full link

About one random seed in 4,000 never recovered from a blackout on half-full links with a queue. In one, the blackout lasted 0.26 s. The machines of the cells kept a full
queue, because everything that was late made more packets. To have enough cases, the seeds from 1 to 4,000 that disturb the network of 26 or more edges were given
links of 1.7 times the steady rate, in place of 2 or 3 times.

| Change | Seeds that failed |
|---|---|
| None | 29 |
| Votes cause pings only until the peer is heard | 44. The steady rate fell too, and the budget with it |
| A member ignores a complaint if it has just heard that role | 31 |
| Both | 26 |
| Both, and a relay drops copies while its own batch is late, slow commits are spaced out, and complaints ride on pulses | 5 |

The first guess was that pings were the cause. Counting the packets of 20 jams by kind showed that over half of the rise came from votes. Each late batch was copied along up to five ways to
the same leader, and each copy cost an append and an acknowledgement for every follower. The last three changes were measured only together.

The jam is rarer, but not impossible. Most of what still rises is the vote batches themselves, and the pings of edges that wait for an answer from a cell.
