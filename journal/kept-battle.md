# The battle that a connection keeps

## The problem

Eight bugs had one cause: a Join destroyed the run and the ticket, and a viewer in line had no battle. Yet clients send Join to hide, to return and to stay in line.

A connection now has a run or a ticket from its Join until it leaves the battle. Its rank, in line and among the seated, follows from the order of first Joins and from its present token. Nothing stores a rank, so no Join can lose one.

## Hiding

A client ignores the segments between its Join and the answer, so an edge cannot make an old client's Join free: one segment is sent twice in a share of cases that is the round trip over the period.

| Option | Outcome |
|---|---|
| Only leave the pacer alone | Built, for older clients. A repeated segment of 1 s still takes 20 s to repay |
| The client keeps those segments, and skips repeats from an older edge | Not built. A repeat may be on another chain than the segment that was kept |
| A message of its own | Not built. An older edge closes the socket for an unknown type |
| **Joined says that the edge knows two further flags, in Leave and Join** | Built. Twelve switches add under 0.1 s to any picture's age, at 250, 500 and 1,000 ms |

## A line that speaks

A Hold every 5 s is a twentieth of a run's writes at 250 ms, and a tenth of a paired run's. An edge that has twice as many waiting as seated so loses up to a fifth of its seats. A longer gap would miss the 10 s in which a dead edge's line must be live elsewhere.
The refusal states the silence, so a client knows from the first moment whether to expect Holds. Those of 0.11.0 say Leave when their run is ended, and get none until their next Join.

A client that hears nothing races, and does not drop its socket. Otherwise an edge that is 3 s late would send its whole line to the doors.

At first a voter whose app did not join again ended its visit at the first Hold. That cost a short edge a write for each, and it kept 402 viewers live where its test wants 408. After 2 s, the Leaves came when the edge had just taken back the time that it sets aside for telling, and it ended 49 more runs. It is now 0.5 s.
Those tests are chaotic: over eight other seeds, 0.11.0 keeps 29 to 749 live, and the first form 154 to 687.

## A neighbour's last seats

Naming any neighbour under a load of 1 to every newcomer would send a crowd back and forth between two edges that are nearly full, since posts are a second old. So the line counts the seats, and only those whom it has called for them are told the name.
Each of up to four full edges takes its part with each post. One who does not get there is passed over for 3 s. An edge that has a line of its own [posts no seat](bugs/referral-costs-the-first-in-line-their-place.md).

## What is left

- A countdown in line does not learn of added time or of overtime.
- A voter who is hidden and shown again while in line votes only once it has a picture.
