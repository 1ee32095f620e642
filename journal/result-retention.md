# The log decides which results are dropped

## The problem

A result could go before its time, and a dropped one could come back. Both had tests that were expected to fail, after four patches
([one](bugs/dropped-result-comes-back.md), [two](bugs/restart-brings-a-result-back.md), [three](bugs/missed-renewal-loses-gifts.md), [four](bugs/restore-drops-renewed-result.md)).

The log committed a time, and each member compared that with the date of its own row. Dates differed: a member stored late, spared a row, or missed that the webhook had taken it late.
So one entry dropped other results on each member. A new disk that saw one member with a result and one without could not tell which was right.

## The design

Each shard commits `DropThrough`: a sequence, and a time. Its state has two kinds of exceptions, the finals that are still to be posted and those that were taken late.
Whether a result exists is then a function of the log. Searches and copies ask that function, and deleting a row only frees space.

Dates remain, but only to choose the sequence. Each member finds how far its own rows are due, and the leader commits what a majority says.

| Option for choosing the sequence | Verdict |
|---|---|
| A date for each result in the log | The snapshot would grow with every kept result, for 30 days |
| The leader's own rows | A leader that stored a result late would keep it longer, and one damaged store would decide alone |
| The last row that is due | One row from a clock far behind would drop all earlier results at once |
| The rows before the first that is not due | One row from a clock far ahead would keep all later ones, which is why a prefix was [rejected before](bugs/copy-skips-results.md) |
| **The same, passing over rows that are dated in the future** | Chosen. Such a row goes with the next that is due |

These were reasoned, and only the last was built. `FiveResults.OneFromAClockFar*` hold the two cases of wrong clocks.
A clock that was ahead by less than `keep_results_days` delays later drops by that much, and never hastens one.

A late take is dated by the cell's latest clock, which the step carries. The entry's own time would let one slow leader end it at once.
A shard remembers 100,000 of them, at about 3 MB of snapshot. Beyond that, the oldest is kept only for `keep_results_days` from its end.

## What went

Renewing a row, sparing it for an hour, the offers by which a gap was filled, and the rule that a due result needs a majority. `archive.cpp` had 614 lines and now has about 250.
Its other jobs are `store_board`, `result_copier`, `ages` and `pruner`.

`Comparison` and `Recheck` became one class, with one message and one rule for a result. That saved two messages and few lines: the mark's check cannot simply be the first stretch.
It must hear stores that are unchecked themselves, or none could begin. It must also skip to the newest result that another store has, or a store that is 100,000 ahead would wait for 40 s.

## Data of earlier releases

Their `DropResults` time still counts for rows that are older than it and due, so the upgrade brings nothing back. A late take from before the upgrade is known only by its rows' dates.
It holds while most members have that date, and holds up later drops until its time is over.

## A test that had to change

`KeptLongerByOne.AResultThatMostKeptSurvivesTheLossOfOneOfTheirDisks` gave two members a later date by hand, and replaced the disk of one. The new disk now copies the third's date, and the result is dropped, after its own time and for good.
A later date alone is no promise any more. The test now has the webhook take the result late, which is one.
