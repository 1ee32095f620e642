# An exact limit on each viewer's free votes

In a trial as a platform would run it, one token's free votes beat a gift of 1,000 points in 8 s. The only limit was a rate for each token at each edge, and a new token had a new allowance.
`free_votes_per_viewer` has to hold for a `sub` over all tokens and edges, through retries, failures and spills.

| Who counts a viewer's votes | Why not, or why |
|---|---|
| The edges, which share samples through the stage as they do for the rate | It is an estimate, and an edge that restarts forgets |
| The stage | Every vote would be an entry of the shard, which today takes one count for each lane and round of reports |
| The lane of the vote's ID, after a second lane has granted it a place | Two commits for each vote, and a place is lost if the second fails for good |
| The edge numbers a viewer's votes from 1 to N, and the number is the ID | Two edges give different votes the same number, so a retry cannot tell whether it counted |
| One lane for all of a viewer's votes | Chosen. One commit decides both whether the ID is new and whether the viewer has votes left |

Only the last was built. The edge names such a vote by keyed 64-bit hashes of the `sub` and of the ID, and the first half picks the lane. So the lane's records already hold the viewer, and a replica rebuilds
its counts from a snapshot's records, which are still shared without a copy. Among ten million viewers, two share a hash and thus a limit in one battle of about 100,000.

The price is that the name includes the viewer. One ID under two subs is two votes, each within its own limit. A free vote without a `sub` is refused, also the platform's, or the limit would have a way round it.
An edge that kept votes while the stage was away still told them apart by ID alone, and so dropped a second viewer's (`tests/bugs/votes/kept-votes-share-an-id.py`).

## Spills

A lane that has spilled takes no new ID, so its count of a viewer's votes is final. It forwards a vote with the quota that this count leaves, and the last lane of the chain decides.
A chain can come back to a lane in a later round, and one count for each viewer would then be taken off twice. So a record has its round, and a lane counts by viewer and round.
Telling rounds apart by their places in the order of counting looked cheaper, and is wrong: a quiet lane can take votes of round 1 before it has logged the end of round 0.

A refusal is held back until the stage has confirmed the counts of its lane, as `full` is. If the close then drops those votes, it becomes `closed`.
A further lane does not wait for the first one's confirmation. So a close by a call can drop a viewer's vote in the first lane after the second has refused another. The viewer is told of both, and never has too many.

## The verdict

Released clients take an unknown verdict for `retry`, and would send the vote for ever. `full` says that the whole battle is out of room, and 0.1.0 and 0.2.0 lack it. Every release stops at `forbidden`, so that is the answer.
Over HTTP its message names the setting.

## Cost

A battle without a limit has the same bytes in its batches, log and records. A limited vote takes 23 bytes in the log in place of 17, its record 21, and each viewer 20 to 40 more in memory.

These are nanoseconds for each vote that a lane applies, in three runs on a busy machine. The first column has few enough IDs to stay in the cache, and the second 30 million from 500,000 viewers in each of six lanes.

| | No limit, 50 battles | Limited |
|---|---|---|
| 0.8.0 | 28 to 30 | |
| One function decides both kinds | 32 to 34 | |
| Limited votes are decided out of line | 29 to 32, and once 53 | 410 to 550 |
| The common loop loads their counts ahead | 30 to 31, and once 51 | 160 to 200 |
| They load a later vote's count themselves (chosen) | 28 to 31 | 200 to 250 |

Without a limit those 30 million take about 70. So one core of a tally member applies four million limited votes a second, and a battle spills at one million.

## A model-made review

In 31 battles on real processes, three people each tapped far past a limit of 20 from two edges, with this release's client and 0.8.0's. Nodes were killed and paused, and 23 of the battles ran in a fleet that was set to spill. Each person got exactly 20 votes.
