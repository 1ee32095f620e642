# Another player in the tab, or full storage, lost kept votes

- **Found by** a model-made reading of the player.
- **Showed:** a vote whose token had expired was given up by another battle's player, though its own player then came with a new token. With full storage, a reload lost the waiting votes.
- **Cause:** every player took all of the tab's kept votes for its own. What did not fit the storage went to the history, which was read only if the storage was denied.
- **Fix:** a player sends another battle's or room's vote only under that vote's token, and forgets it only after a lasting answer. Both places are read. The hosts' mute is kept in the same way.
- **Tests:** "another battle's player in the tab..." and "...with full storage" in `tests/web/page.test.js`.
- **Cost:** a socket for each such token, until its votes are answered.
