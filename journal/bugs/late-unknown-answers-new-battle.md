# A gift for a battle that existed was answered `unknown_battle`

- **Found by** a model-made test of the API.
- **Showed:** an edge asked for a battle before its creation, and the link from the leader hiccuped for a second. The battle was created, and a gift at that edge got 404.
- **Cause:** the stage's "unknown" named only the battle. The answer to the first watch ended the gift's. Relays' answers had the same form.
- **Fix:** each Watch has a number, also when it is resent, and "unknown" counts only for the newest.
- **Test:** `Authority.ALateUnknownAnswersNoLaterQuestion`.
- **Cost:** links changed.
