# A link that is two thirds used can stay full after a hiccup

**Still open.** One of its two loops is cut.

- **Found by** random seed 8000636, and by the largest battle's runs.
- **Showed:** after a blackout of 0.4 s and a lag, a machine's link stayed full, and no vote was answered.
- **Cause:** late answers bring pings, dials and copies of votes. Doubt damps those, but it counts only a machine's first false alarm, so it ended while the alarms went on. Once the queue is a second long, handshakes time out and are begun again, and dials alone fill the link.
- **Fix, in part:** a node is *strained* for as long as false alarms from three machines go on, and then pings, dials and copies as in doubt.
- **Measured** with `rise_after_hiccup` of `tests/sim/full_link_test.cpp`, on 16 machines. These are the seeds of 16 whose busiest machine still had over 1.3 times its packets 20 s later:

| Link in use | Before | After |
|---|---|---|
| 50% | 2 | 0 |
| 58% | 5 | 3 |
| 67% | 13 | 6 |

- **Tried in vain** for the second loop, each on top of that: dials up to 8 s apart while strained; the same only for links with nothing to send; and a gap that doubles whenever a slow connection's handshake times out. Each left the same 6 seeds. Renewing doubt itself broke `Flapping.*`, and longer-lived handshakes did not help.
- **Test:** `FullLinks.StrainANodeForAsLongAsItsFalseAlarmsGoOn` has the new rule alone. `FullLinks.ComeToRestAfterAHiccup` is expected to fail.
- **Cost:** while peers on three machines flap, a broken link is dialled once a second, and late votes race no copy.
