# One rule for sharing a node's rooms

## The problem

A model-made test killed one of two stage cells that shared a tally cell, while 2,000 viewers at one edge went on voting in its 200 battles.
The edge came to hold 382,294 votes, and answered 503 to every vote and gift of the healthy cell. That cell's battle closed 64 s late as `forced`, in three runs of three. In one, a gift missed the final and the winner changed.

The edge shared its room by *tally* cell, and the dead stage's votes used up their healthy tally cell's share. It was the fourth bug of this kind, after [a dead tally cell](bugs/dead-tally-shuts-out-other-gifts.md), [stray votes](bugs/stray-votes-block-gifts.md) and [many tokens](bugs/many-tokens-fill-the-kept-room.md).
Each had got a rule of its own, so all rooms were read:

| Room | Was shared by | Who could shut others out |
|---|---|---|
| Held votes, 160 MB | A battle's backlog, and tally cell | A stage cell |
| The parts of one batch | Tally cell | A stage cell: its part had all parts for that tally cell refused |
| Shed votes, 1 million | Nobody, and the lowest battle was cast first | Any battle. One dropped vote forces its battle's close |
| Votes that wait for their battle, 32 MB | Nobody | Any stage cell or battle |
| Requests that wait for a battle, 200,000 | Nobody | The same |
| Unchecked votes, 100,000 | Viewer | A stage cell with thousands of viewers |
| A relay's batches, 1 million a cell | Tally cell | A stage cell |
| A full edge's 32 places for viewers | The places that a token holds now | 16 to 32 tokens that keep dialling |

## The options

All were weighed on paper. Only the first and the last were built.

| Option | Why not |
|---|---|
| Count the stage cell too, and give room if either cell is within its share | It held in two runs of two, but mends one room of eight |
| The largest holder gives way when the room is full | It is exactly fair, and needs no constants. But batches that are under way cannot be called back, and a batch frees its memory only as a whole |
| Nested limits: a battle gets a fraction of what its cell has left, and so on | The fractions multiply. With a half at each level, one battle gets a third of an empty room, and each further greedy one a third of the rest |
| A share of what is free, divided by the number of holders | A busy and healthy battle among 200 quiet ones would get 260 votes in flight |
| Room only for votes that move | A line counts as stalled only after seconds, and never while its lane answers `retry` |
| **An open part, and beyond it a fraction of what is free** | Chosen |

## The rule

`src/common/votes/fair_room.h` has it. A holder gets more while the room is used less than its kind's open part, or while it holds less than a fraction of what is free.

| Kind | Open part | Fraction |
|---|---|---|
| Token | 5/8 | 1/8,192 |
| Battle | 6/8 | 1/32 |
| Way: a shard and a tally cell | 7/8 | 1/4 |

The holder is the pair of shard and tally cell, since an edge cannot tell which of the two is sick. A dead cell makes many such ways greedy. If 72 of them fill the 160 MB together, 8 MB stay free, and a healthy way can have about 4,000 votes under way (computed).

**A wrong first guess** gave all kinds the same open part. One token could then take three quarters, which put its whole way over its share, and so shut out the innocent voters beside it. Each kind must stop before the one that holds it is judged.

A full edge's places can be taken back, so there the largest holder does give way. It now counts the places that a token has had of late, and not only those that it holds.
The lanes' room for refusals keeps its own shares, since they are part of the replicated state.

## What it gains and costs

Each of these tests failed before the change: `DeadStage.*` for held votes, batches and shed votes, `ADeadStageCell.*` for the rooms of unknown battles, `Forwarding.VotesThatWait*` for relays, and `AFullEdge.GivesAVoterATurn*`.

All batches that had to wait for a battle first shared one way's part, and one that found no room was refused whole. A model-made test on real processes paused two stage cells of three, and sent 330,000 votes a second for 400 of their battles.
The healthy cell's first gifts were then told to retry 29 times in 39, and its parts of mixed batches 69% of the time. With 10 dead battles neither showed, since their own shares stopped them sooner.
Now a batch for one shard is charged to that shard's way, and a batch without room still casts the parts that have a route (`TwoDeadStageCells.*`).

An edge may keep 1.36 million shed votes and 128,000 unchecked ones, so that one battle can still have about as many as before. That is about 22 MB more at the worst. A relay holds 2 million votes in all, where it held 1 million for each tally cell.
A room that is under five eighths full costs a vote nothing but a comparison.

**What is left:** holders that turn greedy strictly one after another each take their fraction of the rest, so about 35 such ways leave no room. And a greedy battle's own voters share its fate.
