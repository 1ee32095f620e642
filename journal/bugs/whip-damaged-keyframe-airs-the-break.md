# A WHIP outage that ended inside a keyframe aired her break

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** 70 frames of her break at a battle's start, 4 times of 4.
- **Cause:** the cut-off frame before the hole used up the flag for the loss. The keyframe after it lacked its first slices, passed for whole, and was filled from the last picture.
- **Fix:** the recorder leaves out every frame that a hole touches, and flags the next that it writes. A frame after a hole is whole only if it begins with the picture's top.
- **Test:** webrtc: `LostPackets.LeaveNoFrameThatLacksASlice`.

Flagging both frames lost on paper: the demuxer holds a frame of over 64 KB back for one more, so the flag can miss the keyframe.
