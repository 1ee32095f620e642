# An edit of `cut_window_s` took running battles' segments

- **Found by** model-made tests of the picture's way and of the operator's tools.
- **Showed:** lowered from 15 to 3, a running battle's pictures of over 5 s ago were answered 410.
- **Cause:** chunks, settling and playlists followed the node's present setting.
- **Fix:** a battle carries its window, and all three use that. Earlier battles get it from their count of kept cuts.
- **Test:** `Hls.ABattleKeepsTheCutWindowOfItsCreation`, in place of a test that expected a running battle's playlist to follow the setting.
- **Cost:** a field in format 5 and in copies of chunks, and a heap where a queue was. A cache still uses its node's setting to decide when it asks the stage again.
