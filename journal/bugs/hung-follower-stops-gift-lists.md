# One follower's hung disk stopped the cell's gift lists

- **Found by** a model-made test of storage.
- **Showed:** ten lists were 503 for as long as the disk of a member that led nothing was frozen.
- **Cause:** a question for gifts had no deadline, and eight such copies took all places.
- **Fix:** a stretch that has not come within a second is asked of the next node too, and a try ends after 10 s of silence. A store that hangs refuses at once. Members tell each other which ledgers they have, so followers no longer poll.
- **Test:** `GiftLedgers.AreListedThoughAFollowersDiskHangs`.
- **Cost:** a lane that needs over a second to sort its gifts has another member sort them too.
