# Nodes that are alive but starved

This design stood until 0.2.0. [Doubt](doubt.md) says what replaced it, and why.

## The problem

Raft replaces a leader that its own cell cannot hear, and clients leave an edge that is silent. Neither notices a node that talks well and has lost
another role. A stage leader that reached everything but the tally acknowledged 0 of 716 votes in 10 s. One that reached no mixer, or an edge that reached no
relay or mixer, left whole battles without a picture. An edge sent its clients away only if it reached no other role at all.

## Options

| Option | Outcome |
|---|---|
| Hand work over whenever a role is out of reach | Tried as a planted bug. With all relays and mixers gone for 5 s, six viewers lost 59 connections between three edges, and each loss of the tally moved a stage leader for nothing |
| A remedy for each pair of roles | Not built. It needs one more failure detector for each of six pairs |
| Route every message around a broken link | Not built. It would cover single links too, but sessions promise order and resets, which a change of path breaks, and a member would carry its leader's chunks |
| Every node probes every other | Not built. Links and pings would grow with the fleet |
| Hand work over only to a peer that keeps reaching what this node cannot | Chosen, in `src/node/starvation.h`, for edges, stage members and tally members alike. It replaces the edge's own detector |

Where work can go round the gap, nothing is handed over. Any stage member serves cuts, and an edge's votes take a relay when a lane's leader is out of its reach.

## Details that mattered

- **The peer tries the asker's own witnesses.** Were it to try its own, three dead witnesses in a large role would look like starvation for ever.
- **A peer's word must hold for 350 ms, and counts for nothing within 3 s of its own lack.** A role that returns is reached by one node before another,
  so a single echo would start a round of handovers after every outage.
- **One link for each need is kept in use.** An idle link counts as healthy, so an idle lane leader would never learn that no edge can reach it.
  That is two links for a node while it has a relay, however large the fleet.
- **An edge asks through a node that it still reaches.** Edges have no links to each other, and one that has lost the other edges as well can still ask.
- **An edge without the stage sends its viewers away too,** though their pictures still come. It could confirm no new host, battle or ending for them.

## Results

The simulator cut one node from each set of roles for 5 s, 2,140 times over 30 seeds. These are the longest waits in milliseconds. A picture and a saved chunk
are due every 500 ms.

| Node | Loses | Between pictures | Between a host's saved chunks | For a vote |
|---|---|---|---|---|
| Stage leader | mixers | 500 | 500 | 100 |
| Stage leader | tally | 540 | 500 | 1,100 |
| Stage leader | edges | 560 | 880 | 100 |
| Lane leader | edges and relays | 500 | 500 | 980 |
| Edge | stage | 720 | 1,400 | 180 |
| Edge | tally | 500 | 500 | 460 |
| Edge | relays and mixers | 940 | 500 | 360 |
| Edge | relays and tally | 740 | 500 | 1,080 |
| Any | any set | 1,220 | 1,660 | 1,480 |

Five such faults on real processes, with 16,000 viewers on a shared machine, first failed the service bar. The edge without relays and mixers refused 3 taps
in the half second before it knew that it was starved. A tap now stays open while no upstream is in reach, and goes with its viewer. That run also broke `bitrate`
22 times for viewers on bad links, while the generator fell behind. The next run passed, with 1.33 s from tap to display for the worst fault, and a stall share of 0.1%.

## What it does not cover

A need is a whole role. An edge that loses only one stage leader is not starved, but it learns from the other members that there is a leader, and sends that
shard's hosts away in place of their second Hold. One that loses a whole stage cell of several cannot tell that from the cell's outage, and its hosts there wait.
