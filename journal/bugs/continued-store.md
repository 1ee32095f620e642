# A store that an earlier release had continued kept abandoned results

- **Found by** a model-made reading of [the stores' comparison](killed-between-log-and-store.md), and shown in the simulator.
- **Showed:** a member is restored under 0.5.0 from a time that its cell gave up, and goes on storing results. After the upgrade it gives the abandoned results, and lacks the present ones with those sequences.
- **Cause:** stores were compared only at their newest result.
- **Fix:** after each start, `Recheck` compares every result in the background. A store is copied anew if a majority has one other result in the place of one of its own. Until a result has passed, a search gives it only if a majority has the same, so the pace decides no answer.
- **Rejected:** comparing before the store is used, which takes minutes for a full one at every start. A first version had only the background pass, with one hash for each stretch above the floor. It gave abandoned results for hours, and saw nothing below a gap.
- **Beyond it:** a member with an empty disk could [copy from such a store](continued-store-is-copied.md) before it was found out.
- **Tests:** `ContinuedStore.IsCopiedAnew` and `LongStores.*`. All fail without the fix, but for the one that keeps a single store's word enough.
- **Cost:** after a start, the member and each of its peers read 2,500 rows a second, for three hours with 26 million results. If all members have started lately, an older result needs a majority of stores meanwhile. Two new link messages.
