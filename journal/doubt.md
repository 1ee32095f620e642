# Suspicion starts a race

## The problem

One second without network took 56 machines from 224,000 viewers to 3,000, where they stayed. Deadlines of 0.12 to 1.5 s each dropped a connection, closed viewers or
dialled new peers, and together they kept the links full. On one machine, with 16 namespaces whose links are half full, 0.2.0 had 1 to 15% of its viewers back after 20 s.

There were five ways to tell that something was down: pings, the witnesses of starvation, the close's probes, the hosts' test for a missed leader, and the shunning of relays.

## Quick failover or calm recovery

The plain rival is 0.2.0 with longer deadlines and nothing else, in `8af9cfc`: links bear 2 s of silence, and clients 2.2 s more than before. The table gives the seconds from a
blackout's end until 99% of the viewers are live. These are single runs on a shared machine, unless three are listed.

| | 1 s, queue | 1 s, policer | 3 s, queue | 3 s, policer | Hit by a fault, p99 |
|---|---|---|---|---|---|
| 0.2.0 | Never | Never | Never | Never | 0.9 to 1.3 s, and 1.6 to 1.9 s |
| Longer deadlines, mild | 7.5 | | Over 11 | | |
| Longer deadlines, `8af9cfc` | 1.75 | 2.25 | 6.75 | 4.75 | Refuses 20 and 81 taps, so both scenarios fail |
| Longer deadlines, strong | 1.75 | | 3.75 | | |
| Doubt and races, first form, `5e71c12` | 2.04, 2.75, 2.0 | 2.25 three times | 2.25, 2.0, 3.75 | 2.25, 2.25, 2.5 | 1.11 s and 1.28 s |
| Nodes of that form with clients of 0.2.0 | 4.75 | 1.75 | 4.25 | 2.5 | |

Longer deadlines ride out only a blackout that is shorter than they are, and every real failure then costs that long. Doubt keeps the short deadlines for one silent peer and
suspends them for many, so it won. `docs/performance.md` has the figures of the final form.

## The design

- **Doubt freezes health at its source.** The prototype had three flags that each mechanism read. Here the links' verdict itself waits, so routes, watches and the log need not know.
  Only streams, vote races and the door ask `in_doubt`.
- **An edge goes quiet** in place of dismissing its clients, and Ready tells a racer that another edge is better off. That removed the witnesses from edges.
- **A member learns that it is starved from complaints.** Whoever finds it silent tells its cell, which costs nothing while all is well.
- **A scout** asks about lateness for all the streams of one upstream and shard. It replaced a budget of asks that grew with the number of streams.
- **News and audience follow the tree.** At 250 simulated machines a stage member's links were 6.7 times those at 32, and are now 0.9 to 1.0 times.

## What we got wrong

- **Pings rose with delay.** A link was pinged ten times a second until it was heard, so a queue of 1 s brought twenty pings for each notice and stayed full. 18 of 800 seeds failed, seven of them on disturbed networks.
  One ping for each notice cured that kind.
- **We rationed Ready and left the door open,** hoping to do without the prototype's filter. After 3 s the racers' connections alone were 44% of the packets, and the simulated crowd needed 2.9 s.
  Shortening the listen queue makes the kernel ignore SYNs, and gave 1.5 s.
- **Deafness was ended by the wrong link.** A link that had gone idle spoke first after a blackout, which was no false alarm, so a thousand sessions were reset and 4,000 streams moved, a second after
  all had seemed well. A deaf node now puts every open link to use: 9 resets and 2 moves.
- **A slow ping is not a dead upstream.** An edge went quiet when a ping took 30 ms, and in a lag its viewers raced to colder edges. It now goes by the links.
- **Late streams first copied the scout's winner.** Subscribers of one rendition then chose different mixers, and 8% was mixed twice. They now only skip those that the scout tried in vain.
- **News can trail the last segment** once it takes the tree. The auditor saw 22 runs end with no next battle. A run now waits until its copy of the battle has ended.
- **A quiet edge still answered votes,** which for clients of 0.2.0 ends a silence, so they stayed for 10 s. It now lets one silence pass without answers.
- **Races feed a jam.** In a finale on edges that carry 27,000 packets a second, the first form stalled 29% of the time and lost timely votes. Rationing the door in doubt gave 2.9%, and
  pooling every viewer's votes once 30% of clean paths lose packets gave 0.4%. About 200 bridges remain, where 0.2.0 had none or one. Linear resends on the viewers' sockets changed nothing (241 against 194).
- **Keeping a leader through a blackout** was tried and dropped. It cured no seed, and a leader that is cut off would have stayed for 10 s. It now waits 0.6 s in place of 0.3 s, which outlasts a lag.

We expected about 1,000 lines to go. Starvation and the guess at an audience went, but the tree of watches and the door came, and the code is no shorter.

## What is open

- **A blackout of 3 s takes 3.0 to 3.75 s,** where the first form mostly took 2.0 to 2.5 s. Between the two came the door and the viewer's rule that ignores an overdue picture and joins again. The second
  is the likelier cause, as a resumed run waits a period, but the two were not measured apart.
- **A lag makes a close late.** The blank vote that proves the way takes over a second at 150 ms a hop, and a battle in which no real vote waited has no spell to allow for that.
- **Seven of the seeds 3000001 to 3020000 failed** at `0e24a8b`. 3010483 shows a picture of 3.7 s as young after a blackout and a paused VM. 3004438 and 3010484 save no vote in time afterwards, and 3002164 none within 2 s.
  3002458 is back to live 8 ms late. Packets stay up in 3013764, and links in 3018533. None lost or doubled a vote.
- **The auditor** found refused taps and late returns after all edges had been cut off for seconds. [Receipts](receipts.md) cured that, and replaced the clients' doubt.
