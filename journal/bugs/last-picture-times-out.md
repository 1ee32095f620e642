# A fetch of an ended battle's last picture timed out

- **Found by** a test of the front door, which began to fail after caches had been made to expire sooner.
- **Showed:** one request in about fifty got 504, while the picture was still kept.
- **Cause:** the source pushed a segment that the edge had already. The edge ignored it, then dropped its own copy as too old, and waited for the push that had come.
- **Fix:** a push counts as made also if it is not stored, so the edge fetches.
- **Test:** `Door.AnEndedBattlesLastPictureExpiresThoughItIsAskedForAllTheTime`.
- **Cost:** none.
