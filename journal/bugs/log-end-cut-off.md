# A log whose end was cut off passed for a torn write

- **Found by** a model-made review of the log's handling of damage, by reading.
- **Showed:** with the newest file cut short, zeroed or deleted on every member, the cell elected a leader and went on without committed entries. That is beyond the assumption on disks, but it was silent.
- **Cause:** the marks that tell damage from a torn write were at the end of the same file.
- **Fix:** each mark is repeated in the file `ends`. One there that lies beyond what can be read makes the member damaged, so the cell mends it or waits.
- **What remains:** `ends` is not synced, so after a power loss it may be some seconds old. A whole folder that goes back, with `ends`, is byte for byte a sound folder of an earlier time. On most members at once,
  only another role can notice that: the stage for a lane, and the stores' marks for a shard.
- **Tests:** `Damaged.EndsThatAreCutOffZeroedOrGoneWithTheirMarksMakeItWait` and `Damaged.ANewestFileThatIsGoneIsALossThatTheOperatorCanAccept`. Both fail without the check.
- **Cost:** one more small write after each sync, and no further sync. A copy of a running node's folder can now show as damaged, if `ends` was copied last.
