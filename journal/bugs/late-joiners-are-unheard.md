# Those who joined at a close counted as unheard

- **Found by** a model-made test of the timed close.
- **Showed:** a battle that allowed overtime, and had none, stated up to 32 unheard voters.
- **Cause:** their runs were begun for an overtime, and the close came before their pings.
- **Fix:** such a run counts as cleared until overtime begins.
- **Test:** `OwnWord.IsNotNeededFromThoseWhoJoinAtACloseThatBringsNoOvertime`.
- **Cost:** none.
