# Knowing a gift's fate for as long as the result

A gift is money. At 0.3.0 its verdict lived only in a lane's memory, for 2 minutes after the final. A back end that was down for longer got `expired`
for a counted gift and for a refused one alike, and could neither settle nor refund.

## Options

Only the last was built. The others were rejected by arithmetic, not by measurement.

| Option | Against it |
|---|---|
| Keep the IDs in the lanes for 30 days | 30 to 40 bytes of memory each, in every snapshot |
| A store on each tally member | A second archive with its own catch-up and retention, and a tally cell could not be retired for 30 days |
| Put the gifts in the shard's log | 10 million gifts are 210 MB in front of the cuts, and in its snapshots |
| One SQLite row for each gift | IDs are random, so each batch rewrites the battle's whole range. A flipped bit in a key would read as "not counted" |
| **Sorted pages beside the result** | Chosen |

## How it works

A sealed lane never changes, and the final's points check its content, so the gifts need no consensus. Each lane's leader sorts its own on a worker. The shard's leader merges the
runs into pages of 512, holding 4,096 of each lane at a time. A page names the range of IDs that it covers and has a checksum, so "not counted" is read from proof and never from absence. The last page is
written only if the sums match the final. Pages are the same on every member, which lets one damaged page be mended from any other.

The log holds one fact: a majority has the ledger. Until then the lanes keep the IDs and the battle is not settled. Holding back the *settling*, and not the storing, matters: results are stored in
sequence, so one battle on a dead tally cell would otherwise keep every later result of its shard in memory.

A ledger is `missing` if a lane says that it has lost the IDs. A lane that is only out of reach is waited for, since a cell that one fleet file lacks may still exist.

## Measured

`duelcast up` with cells of three on four cores and one shared disk, one battle, gifts sent in bulk. Meanwhile one client voted in another battle of the same cells.

| Gifts | From the close until they can be read | Reading one | Listing all | The other battle's slowest answer, before and during the copy |
|---|---|---|---|---|
| 50,000 | 0.8 s | 17 ms | 0.3 s | 55 and 60 ms |
| 1 million, two runs | 5.6 and 6.5 s | 17 ms | 4.7 and 5.0 s | 63 and 74 ms, 59 and 115 ms |
| 10 million | 63 s | 16 ms | 46 s | 65 and 105 ms |

Reading the battle itself took 14 ms there. The 10 million took 251 MB with SQLite's log. Two earlier runs of that size were cut short by the script's own limit of 30 s.

The copy has one question of 86 KB on its way to each source, and a round takes about 20 ms. That is slow on purpose: it shares its links with the log and with counts. We had guessed a million gifts a second.
Until the ledger is stored, a resent gift still gets its verdict from its lane.

## The result store

| Fault | What we did, and what lost |
|---|---|
| One member's old `keep_results_days` dropped results | A leader that logs its own file's value is still one file. Members tell each other their settings, the most generous counts, and the first shard logs a cutoff. It is a time and not a span, or a member that starts on an old log would apply an old span |
| A damaged row | It is fetched from the others. Discarding the file would turn one bad row on each of three members into the loss of all |
| A damaged file | It is renamed and copied anew, but only while a sound member has everything |
| A damaged index hides a result, so a repeated create would reopen it | A scrub looks up 100 results a second. `PRAGMA integrity_check` would hold the store's one thread for minutes |
| Dropping freed no space | Incremental vacuum and a truncating checkpoint: 9,001 rows took 9,552 KiB, and the one that was left takes 84 KiB |

## A removed host

An edge cannot refuse her gifts by itself, since a resent one may have counted before the removal. So each lane logs a *bar*, and refuses only new IDs. We first answered `remove` without waiting for the
lanes. The auditor then found 13 gifts that were first sent after that answer and counted, across an outage of the tally. The call now fails as `unavailable` until every lane has the bar.
The verdict is `unknown_host`, because clients of 0.3.0 resend a vote for ever if they do not know its verdict.

## Epochs

A stage that was founded anew told the lanes to forget every battle of any other epoch, future ones included. Epochs have no order, so when the old disks came back, nothing counted again. It now waits for
`keep_vote_ids_s`, and then names only the battles that a lane holds. Open ones are marked as having lost votes, so they can end `lost` but never `exact`. Their tombstones stay, at about 200 bytes each.
