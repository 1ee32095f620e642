# The close that the stage decides alone

In 0.1.0 a close sealed every lane, and the final was the sum of the sealed counts. A lane took new IDs until its seal committed. With no tally majority for
10 s across a close, the seal raced the waiting votes: 26 to 53% of those first cast after "Counting" were in the final, and 45 to 62% of the timely ones
were not. The final also waited for the tally. The clock's part of the cure is recorded apart. This page is about who decides.

Answers already waited for the stage's commit, so the stage has every acknowledged vote. The close now freezes its counts, and they are the final.

## What a position is

The lane must then find the IDs that the frozen counts leave out. We weighed three ways by reasoning, and built the last.

| Position | Against it |
|---|---|
| The index in the lane's log, as first designed | The lane needs the index of each unconfirmed ID, in a tail that replicas and snapshots keep, and a logged confirmation to shorten it. The stage needs a new field for each lane |
| The number of the battle's IDs in the lane | A new field in every report, which running battles of format 1 lack |
| The battle's points in the lane | It needs each ID's points, but those had to be kept anyway, to tell a repeated gift what it counted |

Every vote is worth a point at least, and ID records lie in the order of counting, so a sum of points names a prefix of them. Reports and the stage's counts
did not change, and snapshots keep the tail because they keep everything. A seal drops records from the end until the sum fits. The index keeps their places, and a
lookup ignores a place past the end, since a sealed set never grows.

Only gifts store points, in 4 more bytes, so a free vote still takes 17. A place became a byte offset to allow that.

## Confirmations

A confirmation covers a shard's battles in one lane up to a log index. Once a battle has closed, "committed" no longer means "counted", so the stage
sends a seal with the confirmation, and the lane commits the seal first and then looks its held answers up again.

The first idea had a hole, which we saw while drafting the model. A link breaks and loses the confirmation with the seal. The next one, about another
battle of the shard, has a higher index, and so acknowledges the late vote. Now each report names the one before it, and a confirmation that leaves a gap is
void. That also replaced the numbering of Watch messages. The alternative was to repeat every seal until it is acknowledged, which needs state for each.

## Lost votes

The old final compared the sealed counts with the bar. Nothing is compared at the close now, so the checks moved earlier:

- Any member that has caught up says so when it is asked about a lane of an earlier epoch, and the battle ends as `lost`. Its counts would have every acknowledged
  vote, but its voters were refused from then on.
- A report below the stage's count may be a follower's, and merely old. The stage sends its count back, and the lane checks it through its log, where it cannot be old.
- Of two true reports, one has all that the other has. If neither does, the battle is lost.

A battle that closes before any of these is noticed gets its frozen counts, which hold every acknowledged vote. So a cell that has come back empty, and is not
founded yet, no longer withholds a final. Old disks still go unnoticed if new votes make up every host's count before the lane reports.

## Data of format 1

A lane's old snapshot has no points, so a seal could not be placed among its IDs. Answering those `expired` would have been simple, but is a lasting refusal of a valid
vote. Instead such a battle takes one more report from each lane, even after its close, which puts the position past all old records. A battle that was
closing at the upgrade thus ends as 0.1.0 would have ended it. `tests/fixtures/closing` is one, with a gift that only the tally knew.

That was wrong: the lane stayed open until its report, so a vote first sent after the close could be in it. Counting only what the lane had in format 1 would
have needed a second count in each report, and a lane still on 0.1.0 can take late votes too. So an open lane is now sealed at the frozen count, like any other. The price is
`expired` for that lane's IDs in one case: its old snapshot holds votes that the stage never confirmed, for a host with gifts, and the close comes before its first report.

A repeat of such an ID is told that its points are unknown, unless its host had no gift in that lane.

## The model, and planted bugs

`spec/close.pml` was checked before the code was written. It has one battle, one lane and two votes, with lost messages, new leaders and an old follower.

| Entries, and messages under way | States | Outcome |
|---|---|---|
| 3, 1 (`spec/run`) | 5.5 million | Holds |
| 3, 1, with a rollback | 0.9 million | Holds |
| 3, 2 | 123 million, in 8 minutes | Holds |
| Each of eight planted bugs | 2 to 430,000 | Fails |

We stopped a run with three votes before it finished. In the simulator at a5e6650, where 7 of 1,000 seeds failed on other promises:

| Planted bug | Seeds of 1,000 that break `votes` first |
|---|---|
| None | 0 |
| A seal keeps the tail | 393 |
| A confirmation acts before its seal | 134 |
| An answer before the commit | 208 |

## Answers by shard

A lane held all its answers in one queue, and a batch mixed shards. With another stage cell's syncs at 200 ms, a healthy battle's answers went from 0.05 to 0.44 s in
the simulator. Edges and relays now batch by lane and shard, and a lane has a queue for each shard. The longest wait of the healthy battle stays within one 25 ms tick
of its usual one, with that cell slow, leaderless or gone, and through relays too. We did not build answers in parts, which would keep the larger batches but make every
hop split and gather. An edge that a slow shard has filled keeps room for the bulk votes of others.

A platform's own batch is still answered whole, so it waits for the slowest shard in it, up to 550 ms.

A stage node watched every tally node for every shard. It now watches only the lanes of its battles.

## Expiry

The stage sent each expiry once, and a mark below which all battles are gone. If the order was lost while an older battle ran, the mark could not pass it. Repeating
the order until it is acknowledged would have kept a dead tally cell's battles in the stage's memory. So the lane asks: every 2 s it lists what it holds, and the shard
answers from its committed state. That also frees the IDs of a stage cell that was founded anew. Those of a stage cell that is removed within 2 minutes of its last
final are still kept.

## Cost

The old and the new program ran in turn under one client, on a shared 32-core VM at load averages of 40 to 70. The new one also has other changes of the same day.

| | Old | New |
|---|---|---|
| Million votes a second, flat out: median and range of 10 runs | 8.6 (7.5 to 10.8) | 8.2 (6.8 to 10.4) |
| The edges' ns a vote, in the last 4 of them | 67 to 84 | 80 to 90 |
| `lane_bench`, ns a vote in one battle, 3 runs | 52 to 60 | 50 to 57 |
| CPU ns a vote over 5,000 even battles, 3 runs | 1,260 to 1,500 | 1,400 to 1,660 |

An answer now takes 8 bytes in memory, where it took 2, which is the likely cost at the edge. It still travels as 2. Four further runs of the new program over 5,000 battles had a p99 of 3 to 9 s,
while the machine was so full that the client itself sent 17 to 55 ms late. Their finals were exact. The old program did not run beside those.
