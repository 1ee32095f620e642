# How many tally cells a battle uses

A battle's six lanes were dealt over all tally cells. A vote's ID picks its lane, so each cell then held part of every battle. In the simulator,
one cell of four without a majority left 20 of 20 battles without a final. The aim is that such a cell touches at most twice its share of the battles.

The hot spot pulls the other way. One battle can take 3 million votes a second, nothing says beforehand which, and its lanes cannot change once it has votes.
So every battle needs enough cells for that.

## Options

| Cells a battle | Of 20 battles, touched by one cell of four | One battle flat out, million votes a second | Ack p99 at 3 million a second, ms |
|---|---|---|---|
| All (39e465f) | 20 | Not measured | Not measured |
| Two (191194c) | 7 to 13, and over 10 in 6 of 20 seeds | 10.0, 10.8, 11.6 | 47, 43, 45 |
| One (71a6c82) | 2 to 7 | 6.6, 8.0, 7.9 | 46, 35, 35 |

The second column is `BlastRadius` on 20 seeds. The others are `bench/run votes four-cells`, run in turn with cells of three, on one disk of a 32-core machine
that was shared with other work, at load averages of 26 to 44. They rank the options and are not claims.

**One cell is chosen.** It carries over twice the hot spot even on a busy machine, and answers no slower. Two cells give about 45% more, but they touch
exactly twice the share on average, so chance alone breaks the aim.

The price is that more cells no longer help one battle. A cell's machines must carry the largest finale alone, and all of a battle's IDs count against one
cell's `tally_vote_ids`. Two finales in one cell share it, since the choice ignores load: at creation there is none to see.

## Which cell

A random cell would make every stage node talk to every tally cell. The cell at the battle's place on the ring would tie a shard to one cell, and
20 battles would then fall unevenly. We built neither. A shard's battles go in turn to the cells at its own stretch of the ring and to the next
ones round. That gives exactly equal shares, no cell gets over half of a shard's battles, and with 16 stage cells and 4 tally cells a stage node deals with two.

A sick cell's turns go to the next cell round, which then takes twice its share of new battles until the first is back.
