# Each banned viewer counted as unheard

- **Found by** a model-made test of the records.
- **Showed:** a calm battle with two bans had two unheard voters.
- **Cause:** a ban closed the socket and cleared nothing.
- **Fix:** it ends the run, once the votes that the edge has read are decided.
- **Test:** `OwnWord.IsNotNeededFromABannedViewer`.
- **Cost:** none.
