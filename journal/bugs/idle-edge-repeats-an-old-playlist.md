# An edge gave out a playlist that was 14 to 22 s old

- **Found by** a model-made test of the clients, in 9 runs of 10. A viewer opened a view that another had left, while the mixers were full or stalled. All the list's bundles were gone.
- **Cause:** a list was repeated for as long as the edge had it, which was 15 to 30 s, and each repeat renewed that.
- **Fix:** it is repeated only while players have asked for it every 4 s, so that it was current when the trouble began. Other requests wait.
- **Test:** `HlsBundles.AListThatNobodyHasAskedForLatelyIsNotRepeated`.
