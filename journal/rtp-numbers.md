# One place reads RTP's numbers

## The problem

The uplink, the recorder, the downlink and the call's clock each trusted a sender's numbers in its own way. Model-made senders with the habits of real ones froze a host by a new SSRC or a timestamp that went back.
One made the call deaf to her successor by a leap in her sequence.

## The rule

`webrtc::Numbering` shifts each track's sequence and timestamps so that they go on. A break leaves one hole, so the recorder and each listener know of a loss.

Bars rely on those timestamps, so the step at a leap is the hard part:

| Step | Verdict |
|---|---|
| The time since her last packet | If that time was a stall, the backlog is dated too late, and a bar leaks |
| One frame | If it was a pause, the track stays that much behind the other for good |
| **As far as her other tracks have got, and one frame at least** | Packets that came through prove that the path did not stall |

If all her tracks pause at a change, that still counts as a lag.

## A rest or a stall

A browser's timestamps for sound rest with its microphone. The old cap of 10 s on the lag was too low for a stall, and too high for a rest.
Two sender reports show a rest, as her wall clock has run on and her timestamps have not. A stall changes neither, so no time of arrival is needed. Chromium reports only every 5 s, so the node asks for one (RFC 6051).
In Chromium, an unmuting after a rest of 6 s then took 0.3 s in place of 6.2.

An encoder may report its last frame's timestamp with the present time, so its own queue would pass for a rest. For a feed, the sound is therefore never dated later than the picture.
A rest before her first report is missed.

## The test

`Each/ChangedStream.*` changes the source, the sequence, the timestamps, one timestamp or the markers at a random packet, on 60 seeds each. From the next keyframe on, the recorder must write every frame whole and within 50 ms of its time,
and a listener must get all her sound. The same changes in a stall of 14 s must date no packet later than it was sent. With the shifts taken out, all five kinds failed.
