# A chunk's verdict reads only its seat's queue

A shard's snapshot on disk is an *outline*, without the window of cuts, digests and streams. A whole one would hold the loop for 80 ms at 4,000 battles ([chunk-replication.md](chunk-replication.md)).
Streams came later, and two of their rules read that window. So a restarted member could part from its cell, [after a rest](bugs/restart-changes-a-streams-cuts.md) or [a loss](bugs/lost-chunks-part-the-members.md).

The test came first. It takes an outline and a snapshot after every entry of a random log, and replays the rest on each. 0.11.0's rules failed 5 of 8 seeds, one of them within 33 entries.

| Option | Verdict |
|---|---|
| Keep `streamed` in the outline, as both finds proposed | It turns the first bug round. A replay has no cuts that name her stream, so it drops the anchor too early |
| Count the cuts since the seat last showed a stream | It keeps the 17 s for which a stream could rest, for a further field. But a sender that stalls for 2 s drops chunks, and then needs a keyframe anyway |
| **Clear the anchor when the seat shows nothing, and let the leader say what a loss takes** | Chosen |

A loss could simply drop all of the seat's chunks from the lost one on. That would also drop a fresh keyframe that waits behind it, so the step names the first chunk that is known to be sound.

## Members that have parted already

They differ in their chunks' numbers and in their queues, and nothing tells which is right.

| Option | Verdict |
|---|---|
| Empty the queues and the window at `finalize` | Every running battle would lose 15 s of HLS and show placeholders, though few have parted |
| The leader logs its whole timeline, about 12 KB a battle | It is out of date if a chunk is on its way into the log. So it needs a guard and retries, which a busy battle can starve |
| **Number on from 2^32, drop what waits, and ask for a keyframe** | Chosen. A shown chunk is held for 2 s at most, and the cuts that differ leave the window by themselves |

It happens right after the battle's first cut of format 12, when the queues are shortest. A host loses one chunk at most, and a stream needs one keyframe. Until `finalize` the bugs stay, since old members apply the same entries.

The same test for lanes, `LaneMembersAgree.*`, found nothing.
