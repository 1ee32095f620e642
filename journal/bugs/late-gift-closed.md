# A late gift is `closed` although its ID is in the final

- **Found by** the auditor, a model-made check of clients' records.
- **Showed:** an ID counts as a free vote. Once the lanes have dropped their IDs, it is sent as a gift and answered `closed`. A free vote's own retry is `expired` by then.
- **Cause:** the ledger has only gifts, and absence from it is read as absence from the final.
- **Done:** the `votes` promise and the auditor had been weakened to allow this. Both are strict again.
- **Fix:** gifts and free votes have [IDs of their own](../vote-names.md), so the late gift is another vote and `closed` is true. The table below had rejected that, as one ID can then count twice. A retry has the same kind, so no vote does.
- **Test:** `tests/bugs/votes/late-gift-closed.py`.

These were weighed under the old rule:

| Cure | Why not |
|---|---|
| Keep free votes' IDs in the ledger | At 25 bytes each, a finale of 30 million takes 750 MB on each member for 30 days, and one such finale an hour 540 GB. At 6 s for each million, its gift list would be `unavailable` for 3 minutes |
| Keep a filter of them | A false match would call an unpaid gift counted, and it would not be refunded. One in a billion takes 4 bytes an ID, or 86 GB for the same load, and the lanes must still send every ID |
| Answer `expired` where a small filter matches | That is true, but at 10 bits an ID, or 430 GB at the peak below, one in a hundred of the late gifts that did not count would get no verdict and no refund. The IDs in question would still get none |
| Keep only the IDs that a gift has met in a lane, or that the platform sent | The first misses a gift that is first sent late, as in the test. The second misses viewers' IDs, and the bulk socket can carry all of a finale's votes |
| Answer `already_counted` with other points, on which the manual refunds | For nearly every late gift it would claim an ID that is not in the final |
| A new verdict for "not counted as a gift" | It would replace `closed` for every late gift that did not count. Released back ends refund on `closed`, so the common case would break for the sake of the rare one |
| Separate IDs for gifts | One ID could then count twice |
| Keep the IDs of small battles only | The wrong answer stays in the finales, which have the most IDs. Every battle with a vote would wait for a ledger |

The strict promise allows only `already_counted` for an ID in the final and `closed` for any other, so no new verdict keeps it, and the answer must come from a record of the IDs. No exact record of 30 million random IDs
is smaller than 13 bytes each. If each of the peak's 8 million viewers votes once a minute, 30 days have 350 billion IDs: 4.5 TB for each replica at that bound, and 1.4 TB for the filter that is wrong once in a billion.
The lanes would also hold a finale's IDs for the 3 minutes of copying, where they now hold them for 2, and so have room for fewer finales.

Two later looks worked these figures out again, and they hold.

The back end is not misled about money: the gift's points are not in the final, and it is refunded.
