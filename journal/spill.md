# A hot battle spills

One cell took a whole finale, at 790 Mbit/s on each member for 3 million votes a second, and capped a battle at 60 million votes while other cells stood empty.

| Way | Against it (reasoned, or from an earlier model) |
|---|---|
| Four cells for every battle | An outage touches four times the battles |
| Hash over more lanes | Edges with old copies count a vote twice |
| An epoch in the vote ID | A random ID can name a future epoch |
| Move IDs to new lanes | It needs a transfer between cells |
| Old lanes forward the IDs that they lack | One more hop, and the first cell stays needed. Chosen |

`spec/spill.pml` holds in 3,054 states, and fails for each of four planted bugs. One of them is the mistake that the code invites: a sealed lane must go on forwarding, since the next lane may have the ID.

## Choices

- Each old lane gets one lane in each new cell. With all of them as targets, a batch would split 24 ways in place of 4.
- A vote that was logged just before the order cannot be decided there. Its batch goes back to the sender, once for each spill, which is simpler than forwarding from the log.
- New lanes join the ballot, behind the first ones. So seals, counts, gift lists and removed hosts needed no new code.
- The stage does not know which cells have room. It picks the next, and that one asks again if it is full too.
- Only the stage caps a battle. A lane that capped by itself would race the spill. So a lane goes on for an eighth beyond its share, and then says `retry`. Without that stop, one burst used up a small cell's room for the other battles.
- A capped final's seal says so, and a lane that has answered `full` goes on doing so. It used to turn those answers into `closed`, so a battle could be `capped` with no vote refused.
- A batch is answered whole, and we first let a spilled battle share batches with the others of its shard. A model-made review paused a further cell, and a calm battle with no lane there lost
  three quarters of its votes. A spilled battle now has its own batches and windows, from the moment that an edge hears of the spill.

## Measured

`bench/run votes spill` sends 3 million bulk votes a second to five cells of five on 8 cores, which that saturates. With six lanes the busiest member carried 310 to 318 Mbit/s in three runs, where we had
expected 186: one member led two lanes. So a battle now gets a multiple of the cell's size, with different leaders. Three runs then gave 151, 184 and 197 Mbit/s, and 302 to 359 in the first second.
Answers took 0.4 to 9 s at p99 in all these runs, so the slowest of them carried less than the full rate. They say nothing of 25 members on machines of their own.

## What is left

At first a battle never returned to a cell that it had left. [It now does](bugs/capped-beside-room.md), in a further round.
A finale of bulk votes, with no audience to announce it, loads its first cell fully for the 100 ms in which its rate is measured, and for two commits more.
