# A VM that is reverted with its memory voted with an old log

**Partly fixed.**

- **Found by** a model-made review of the log's membership rules, by reading.
- **Showed:** in the simulator, a member confirms an entry, goes back to before it, and elects a third that lacks it once the leader has died.
- **Cause:** a restart is known by a new nonce, and a reverted process keeps its own. Only a leader noticed, and only by an answer that went back.
- **Fix:** pulses are numbered. Any member that gets an earlier number under the same nonce ignores the sender and tells it so. That one takes a new nonce, as after a restart.
  Entries are taken only after a pulse of the same session, so a reverted leader cannot write first.
- **A failed attempt:** dropping entries that came before the first pulse stalled followers for good in all four random suites, as the leader had stopped probing. The sender now sends its pulse first.
- **Narrowed later:** the argument below overlooked a third member that hears the leader but lags, and does not hear the VM. It knows of a commit that neither has. Votes now carry that index, and a log that ends before it wins no majority.
  `Reverted.AMemberThatHasOnlyHeardOfTheCommitElectsNobodyWithIt` shows it.
- **Rejected:** giving up the seat after every long pause. A pause beside a dead member would then be a wait with no end, and a revert need not show on any clock.
- **What remains:** nobody who has heard the VM or the leader since its snapshot is left, as when the third member was cut off for all that time. The two then hold just the bytes that they would hold had the VM
  been paused and the entry never committed, and there the promises demand that they elect. No rule in the log can tell these apart. It takes evidence from outside the VM, such as a hypervisor's generation ID, which could not be tried here.
  The same goes for a clone at its original's address whose original nobody has heard since.
- **Tests:** `Reverted.AMemberThatHasHeardItSinceTakesItsVoteAway` fails without the fix. `Reverted.NobodyWhoHasHeardItSinceIsLeft` is expected to fail. Both model the revert, and no real VM was used.
- **Cost:** about 4 bytes a pulse. After a link's reset, entries wait for the next pulse, up to 60 ms.
