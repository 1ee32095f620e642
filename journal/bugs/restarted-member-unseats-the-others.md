# A member that restarted on a full disk took the others' votes away

- **Found by** a model-made test of storage, on real processes.
- **Showed:** in a cell of five with one dead, a member restarted on a full disk and was held up for 1.2 s. When its disk got room, the three healthy members lost their votes, and both cells stopped.
- **Cause:** a late pulse is only a suspicion until its sender has heard the observer's next one. The observer had sent none, and took the number of its former process's last pulse for the answer.
- **Fix:** only a pulse with an echo is an answer. An echo begins anew with each session, so it proves that the number is this process's, and it gives the round trip. No message changes, so it holds during an upgrade.
- **Tests:** `Reverted.AMemberThatRestartsOnAFullDiskTakesNobodysVoteAway` counted two absences without the fix.
