# A log knows its own members

## The problem

Up to 0.3.0 a member's vote and copies counted on its own word. Only the link's check of addresses kept a replaced machine out, and that reads the fleet file.
With a stale file, a clone, or two replaced machines that met, one seat counted twice. On real processes 30 gifts were acknowledged and the final was `exact` with 20. Eight different sequences lost gifts.

## What was built

A model-made study proposed four rules and tried them in a sketch: a roll in the log, votes that name their admission, an opening by all that all must save, and
the members in every file's head. All four are built. Three things differ from the sketch.

| The sketch | Now | Why |
|---|---|---|
| A replaced machine is forgiven by any entry that admits it again | Only a committed one does that. The disk records it as its *tenure*, and the roll never forgets a replacement | A leader with a stale file offers the old machine its seat, the entry never commits, and the machine then joins an election by all while its successor runs. The study's model was two entries too short to show it. `OFFER_FORGIVES` does, and so does a scripted test |
| An opening by all gives every seat anew | Voters keep their seats | A restarted member can win with all votes while the voters are a majority. If anybody then failed before the commit, nobody had a vote left. Reasoned |
| Members are compared only with the node's own disk | Pulses carry a hash of them too | An empty disk has nothing to compare, and would have joined with the wrong majority |

The tenure also lets disks move to other machines and back, all at once. With a plain list of retired machines, that would have left a cell that nobody may elect in.

A machine is its name and address, as the operator gives them. A random tag on each data folder would need no fleet file, but then a wiped disk would count as a replacement, and
its restored backup would keep the cell waiting, though the guarantees allow an old disk.

The price: a member votes one sync later, since it first saves its tenure. And if power fails everywhere while a seat is changing hands, both its machines can be kept out until one is emptied.

The upgrade needs no mixed cells, since links change their version too. Version 1 is read as having no roll, and the first election by all writes one.

## The sketch's leaderless run

Seed 1480 was a fault of the simulator. A paused process that died dropped the deliveries that waited for it, but its next life took over the connection, which from then on
was 54 messages behind: about 2 s. I first suspected a leader that waits for all. The simulator now runs the real link, which has no such state.

## Checks

| Spares, terms, entries, restarts | States | Result |
|---|---|---|
| 0, 3, 4, 1 and 0, 2, 4, 2 | 6.6 and 5.9 million | Holds |
| 1, 3, 4, 0 and 1, 2, 4, 1, as successor or clone | 25 and 75 million, hashed | Holds |
| 1, 3, 5, 0, the successor already seated | 5.3 million, hashed | Holds |
| 2, 2, 5, 0, both seated | 0.9 million | Holds |
| 2, 2, 7, 0, both seated | Stopped at 65 million | No violation. `OFFER_FORGIVES` fails there after 2.7 million |

Eight weakenings fail. One of the old model's no longer does at 0, 3, 3, 2: counting a vote under any nonce. A member that has moved on now refuses the opening, which all must save.
The rule stays in the code, as it costs nothing. Five seats, snapshots and liveness are not modelled.

Random faults pass on 12,000 runs of the log, 4,500 of them with successors, clones and stale files. In 17 of an earlier 2,100 of those, the cell ended waiting for a member that was kept out, with no disk to spare.

I planted nine bugs in the code, one at a time, and the scripted tests caught all. Of the three in the roll, 120 random runs caught two, and missed the forgiving offer.

## Members that restart every 0.15 s

The report was 27 s without a picture, with three of five stage members healthy. With the same two members restarting, I could not reproduce it, not in 0.3.0 either: 19 runs of it on real processes, with
kills, drains, wiped disks and whole machines, lost no segment, and one with 60 battles had no stall. A simulated test now covers that, and passed 200 seeds.

The generator's `restart` of a `minority` every 0.15 s does give 15 to 27 s, in both releases. It picks the busiest running members each time, so it goes round all five.
The three that run have then mostly just restarted, and may be on old disks, so the cell must wait for all five. To go on, a restarted member needs proof from outside its disk that the disk is current. That is not built.

## The tally's growth

Under minority faults a tally grew by 47 kB/s for ten minutes. That is the tail that each log keeps for late followers: a quarter of `log_snapshot_bytes` for each of six lanes.
With `scenarios/soak.toml`, default settings and a pause every 12 s, `log_memory_bytes` rose by 47 kB/s and stopped at 25.2 MB after 9 minutes. Resident memory then stayed at 107 to 108 MB until I ended the run, 5 minutes later.
