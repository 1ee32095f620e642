# A malformed SEI message behind a timing message hid the picture

- **Found by** a model-made test of the media fixes.
- **Showed:** the chunks got code 0, and the tile showed the placeholder. The input is not valid H.264.
- **Cause:** a short SEI unit went to the decoder whole if its first message was timing. Timing behind another message, or in a long unit, was dropped.
- **Fix:** the timing message is cut out of its unit, and the decoder sees no other. Dropping units whose sizes do not add up would have lost the timing, and kept well-sized messages with bad contents.
  The first version took a badly sized vendor message's data for timing, which a model-made test found. So only a frame's first timing counts, and behind another message only if the whole unit adds up.
- **Test:** `ChunkForms.TimingIsHeededWhateverSharesItsUnit`, `AVendorsDataDoesNotPassForTiming` and `tests/bugs/clients/vendor-sei-behind-timing.mjs`.
- **Cost:** one pass over each SEI unit. Such chunks now give other pictures under the same `codec_version`. That is safe because chunks live only in memory, and the links' new version restarts all nodes together.
