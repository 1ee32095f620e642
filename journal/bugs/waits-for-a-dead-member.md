# A cell whose running majority has restarted waits for its dead members

**Open.** Both waits were considered by reasoning, and no change was built.

- **Found by** model-made tests with restarts in turn and with a zone out, and by the log's random faults.
- **Showed:** with one member of three down, a clean restart of another stops the cell until the first is back or replaced. And after a power loss while a seat changes hands, both of its machines are kept out until one is emptied.
- **Cause:** a restarted member has no vote until a majority of the others, or everybody, has admitted it.

## Why the first cannot be ended safely

Take members A, B and C, with A down and B restarted. In one history B's disk is current. In the other, B stopped cleanly once before, its folder was backed up, it ran again and committed an entry with A while C was cut off, and
it has now started from that backup. B and C hold the same bytes in both. The second is within the assumption on disks, so electing would lose an acknowledged vote there. A note of a clean stop does not help, as the backup has it too.

C can vouch for B only if it knows that nothing was committed without it, as when it has led without a break since before B's stop. That would cure one case of three, and needs a new proof in `spec/roll.pml`.

## The second

Letting a mere offer of the seat forgive a replaced machine is `OFFER_FORGIVES` in the model, which loses entries. The operator's way out is in the runbook.

- **Tests:** `Roll.ARunningMajorityGoesOnAfterOneOfItHasRestarted` and `Roll.OneOfASeatsTwoMachinesTakesPartAfterAPowerLossWhileItChangesHands`, both expected to fail.
