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

## What a model-made review found

It ran 0.8.0 on real processes with results that were due, taken late and unposted. It then upgraded, replaced disks in turn, restored one, and stepped all clocks, in cells of three and five.
Nothing came back, and nothing went early if every member had seen the late take.

**A late take that one member had missed under 0.8.0 went early,** after one new disk in a cell of three, and after two in a cell of five. So the test above had guarded a real promise, for old data. The log now notes which sequences are inherited.

| Cause | Fix |
|---|---|
| A new disk copied the date of the member that had missed the take | The comparison at each start also takes over later dates of inherited results. It ignores up to 10 s, or it would write most rows again |
| Until that has come so far, those two are a majority | Any member in reach can hold an inherited result |
| A new disk found later rows due before it had filled the gap below them, and never looked back | A filled gap starts its scan again |
| That member had deleted the result, and nobody asks a peer for rows below its floor | Inherited rows are asked for from the log's own mark on |

The second and third alone still lost the result once every member with the late date was down or replaced. Waiting for all members was rejected, as a lower `keep_results_days` could then free no disk while one is down.

**It still went early if every disk with the late date was lost before the first comparison.** `AResultOutlivesEveryDiskWithItsDate` shows it: the result was gone 55 s after its take, of 60 s. What is left on the third disk is the same with and without the take,
and a backup from before the take looks like a whole store, so no rule can pick out the late ones. But no take is later than the upgrade. So a shard's first `DropThrough` now dates all inherited results by the cell's latest clock, and none is dropped before that is due. The second row's rule went.

The price is space: nothing is dropped for `keep_results_days` after the upgrade, so a full store doubles once. A late row of 0.8.0 now holds up nothing that is not kept anyway, but only because its neighbours are kept as long. Their test is still expected to fail, under that name in the README.

What 0.8.0's own log had dropped on a member stays dropped there. If the others' late rows are lost before it has copied them, that result was on those disks alone, and keeping its twin would bring back every result that 0.8.0 dropped and had yet to delete.

**A final that waited under another serial was not spared.** `PostAgain` renumbers one whose row is damaged or whose serial is taken, and the exceptions went by serial. The log now keeps that other number. By its code, 0.8.0 had the same hole.

The tests are `TakenLateBeforeTheUpgrade.*` and `Webhooks.AForgottenFinal*`.

A later model-made review read the dating of inherited results, and found no way for one to go early. It ran nothing.
