# A hidden host was on air in the rematch

- **Found by** a model-made test of the hosts' page.
- **Showed:** her page said that a moderator had hidden or muted her, while the rematch's viewers saw and heard her.
- **Cause:** once the stage had named a next battle, the edge copied every chunk there, whatever happened in the first.
- **Fix:** the stage names the next battle with a chunk's answer only while she is neither blanked nor muted, and the edge copies just the chunks that were answered so. Her page speaks of a moderator only from a current view of the battle that she feeds.
- **Test:** `Rematch.GetsACopyOnlyWhileItIsNextAndTheHostIsNeitherBlankedNorMuted`.
- **Cost:** a copy is a round trip later, and pauses while the first battle's stage is down. A muted host has no picture in the rematch until she moves there. No message changed.
