# `host --listen` aired the break between two battles

- **Found by** a model-made test of the clients and commands.
- **Showed:** the next battle opened with 10 s of what the camera saw after the last one, also from a sender that had left.
- **Cause:** packets queued while nobody took them, and a shrinking backlog passed for a burst.
- **Fix:** packets are stamped on arrival, and no frame that arrived before its feed started is given. They are still decoded, so the picture need not wait for a keyframe.
- **Test:** `FedStream.NothingThatCameBeforeItWentOnAirIsGiven`.
- **Cost:** up to 15 s of video is decoded before a battle's first chunk. Not measured.
