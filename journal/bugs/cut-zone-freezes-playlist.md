# A zone that was cut off went on repeating its last HLS playlist

- **Found by** a model-made test of the clients, while it tried [the fix for one edge](cut-edge-freezes-playlist.md).
- **Showed:** with two of six machines cut off together, up to half of all playlists were still answered 200 10 s after a take-down.
- **Cause:** an edge counted as cut off only if it heard no other machine.
- **Fix:** it also does if it hears no majority of the battle's stage, and at most half of the machines around it.
- **Test:** `tests/bugs/clients/cut-zone-freezes-playlist.mjs`.
- **Cost:** with half of the machines dead, a stall of the stage makes playlists wait instead of repeating.
