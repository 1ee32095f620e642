# A stage cell that restarted with wrong clocks closed early or late

- **Found by** a model-made test of restarts and restores.
- **Showed:** with clocks 2 minutes ahead, a restart of 0.2 s in the grace forced the close, and the other host won. With clocks 5 minutes behind, an overdue battle voted on for 88 s and was `exact`.
- **Cause:** other clocks were asked only to shorten a gap, and only if it took time off the countdown.
- **Fix:** a boot clock that has seen the battle begin gives its age. Without one, a lane that was heard at the last cut gives the gap. Wall clocks come last.
- **Test:** sim: `WrongClocks.*`.
- **Cost:** a leader that has restarted holds its first cut for up to 250 ms while a machine nearby is silent. That was so only after long gaps.
