# A dead tally cell's votes shut out other cells' gifts, and changed a winner

- **Found by** a model-made test on real processes.
- **Showed:** viewers cast 190,000 votes at one edge for a battle whose tally cell was paused. A batch of two gifts for a battle on the healthy cell then got `retry` there for 90 s. That battle closed a minute late, `forced`, with the wrong winner. 0.9.0 did the same.
- **Cause:** the edge compared all that it held with the 64 MB that batches may take, though viewers' votes may take 120 MB. Two more ways led to the same end. Battles that were each too small to have a backlog could fill all 160 MB. And one battle's backlog got a whole batch refused, with the other battles' gifts in it.
- **Fix,** in `VoteRouter::has_room`:
  - Only batches count towards the limit for batches. The limit of 160 MB holds for all votes together, as before.
  - Of the last eighth, a tally cell gets only as much as it leaves free. So each further dead cell takes about half of what is left.
  - Each battle in a batch is judged by itself.
  - Votes that pause after a lane's `retry` count towards their battle's backlog, so that such a battle does not use up its cell's share. No test shows this part.
- **Not taken:** refusing room to stalled lines. A line stalls only after seconds, and never while its lane answers `retry`.
- **Tests:** the three of `DeadCell.*` in `tests/tally` were seen to fail.
- **Cost:** the battles of one tally cell can hold 140 MB at an edge, where they could hold 160 MB. No format changes.

## A regression, and its fix

A model-made test of this fix sent batches of 10,000 gifts for one battle of a sick cell, and one for another. That one was taken, and kept its whole batch in memory, so 44 of 80 batches for a healthy cell got `retry`. A cell now takes all of its part of a batch, or none. `DeadCell.ItsBacklogCostsTheSameCellsOtherPartsOfABatchToo` failed without that. By reading, batches that mix two sick cells can still fill the room.
