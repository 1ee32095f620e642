# A restarted stage member had other cuts than its cell

- **Found by** a model-made check of clients' records, on real processes.
- **Showed:** a host's stream rested for over 17 s, and one stage member was restarted later. Once it led, all 6 compared segments had other bytes than before.
- **Cause:** a stream's anchor was cleared when its entry left `streamed`, which an outline leaves out. The replay kept the anchor, and took a chunk that the others had answered `needs_key`.
- **Fix:** from format 12 the anchor goes when the seat shows nothing. See [the decision](../verdicts-by-queues.md).
- **Tests:** `MembersAgree.FromASnapshotOrAnOutlineAfterAnyEntry` failed on 5 of its first 8 seeds without the fix. `PartedMembers.AgreeSoonAfterTheUpgradeIsFinalized`.
- **Cost:** a stream needs a keyframe after a rest of 2 s, where it took 17 s.
