# A cut-off zone with most of the machines repeated its last HLS playlist

- **Found by** a model-made test of the clients, while it tried [the fix for a zone](cut-zone-freezes-playlist.md).
- **Showed:** with five of nine machines cut off together, a third of all playlists were still answered 200 10 s after a take-down.
- **Cause:** an edge that heard most edges took a silent stage for dead. Most edges say nothing about where most of a stage is.
- **Fix:** it repeats a playlist without the stage only if it hears an edge on every machine around it.
- **Test:** `tests/bugs/clients/large-zone-freezes-playlist.mjs`, which failed before the fix.
- **Cost:** with one such machine dead, a stage without a majority makes playlists wait instead of repeating.
