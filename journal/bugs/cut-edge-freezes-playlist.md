# An edge that was cut off repeated its last HLS playlist for ever

- **Found by** a model-made test of the clients behind the nginx recipe.
- **Showed:** half of all playlists were 30 s old, and were still answered 200 20 s after a take-down. hls.js jumped back and forth between the two edges' lists.
- **Cause:** an edge repeated a playlist after any passing error, so that players sit out a stall. It did not ask whose stall that was.
- **Fix:** it repeats nothing while it is deaf, while it hears neither most of the battle's stage nor [the other machines](large-zone-freezes-playlist.md), or while it hears no mixer or relay and another edge is open. The recipe passes a 503 for HLS on to the next edge.
- **Tests:** `Hls.AnEdgeThatIsCutOffRepeatsNoPlaylist` and `tests/bugs/clients/cut-edge-freezes-playlist.mjs`.
- **Cost:** no edge can tell an outage of the whole network from its own cut, so [playlists wait](blackout-ends-hls-players.md) in both.
