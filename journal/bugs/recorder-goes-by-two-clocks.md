# A recording rewound at the next battle if that one's clock was ahead

- **Found by** a model-made test of the clients.
- **Showed:** a run of 26 s gave a file of 41 s, and named 15 segments as gone that no viewer had been meant to see.
- **Cause:** the recorder compared the clocks of two stages to find where the audience had come in.
- **Fix:** its own clock bounds that time. It cannot replace the stages', since a stage may have stood still.
- **Test:** `tests/bugs/operator/recorder-goes-by-two-clocks.py`.
- **Cost:** none.
