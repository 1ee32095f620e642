# A spectator who signed in while in line was in no count

- **Found by** a model-made test of the timed close.
- **Showed:** its edge died, the next was full, and its countdown ran on. NewToken got `ok` at once, its vote was cut off, and the result had 0 unheard.
- **Cause:** the refused Join had ended the run, and a sign-in entered only a run's battle.
- **Fix:** a connection keeps its battle while in line, and a sign-in enters that. A refused Join also enters it if it has shown a pass, or a sign-in awaits its answer.
- **Test:** sim: `ASignInInLine.*`.
