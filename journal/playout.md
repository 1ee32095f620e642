# One rule for a live sender's timing

**Problem.** A take read frames until it had a segment's worth, and read sound along with them. Fixed waits and thresholds patched that, and each broke somewhere.

| Sender | Before | Now |
|---|---|---|
| Steady, with segments of 1 s | 8 s of 30 frozen and silent, since a take waited 750 ms at most | No hole |
| Frames pause for 8 s | 8 s of silence | No hole |
| Sound stamped up to 60 ms late, once a second | 29 holes in 20 s | No hole |
| 1080p60 | Skips, and a silent half second about every 6 s | No hole and no skip, on 0.6 cores |

The figures before are those of the model-made reports of these bugs.

## The rule

Picture and sound are decoded apart, onto the sender's own clock. A take is due at a beat, and ends at the sender's time that lies a delay before it. The delay is the worst lateness of recent packets, plus 80 ms.
Nothing in that depends on the segment duration, and the caller chooses the beats and the picture's size, so chunks can later start in step with the cuts.

- **Sound leads.** While it flows, the delay moves only by playing 0.2% faster or slower. It jumps where there is a gap anyway, or to skip a backlog of over 400 ms. Late frames can only slow the sound.
- **Recent** means the last six half-seconds in which packets came. One rule then covers a stall, which is forgotten in 3 s, and a source that comes in bursts, which had a rule of its own.
- **A timestamp counts once the next agrees.** Otherwise one stray would hold the delay up for 3 s.
- **Sound's pieces are joined without a seam.** A difference from the timestamps counts only if it lasts for 500 ms or is over 400 ms. Up to 70 ms of it are made up for by the resampler.
- **Chunks leave at a steady time after their beat,** that of the slowest lately. The stage drops a chunk's slack when it has had 125 ms to spare, and a slower chunk would then miss its cut.
- **A node that is short of CPU gives up frames, not sound.** With 12 senders on cores that carried about 10, it left out 4,676 of 10,800 frames, and had no gap in the sound and 3 missed cuts in 720.

## The first chunk

On busy cores, two tests each had one hole of a segment's length. A feed's first chunk went into the next cut, however near that was, so a feed could have no room at all until it had missed a cut.
The first chunk is now held back for 100 ms. Both programs ran at once beside compilers, with 120 feeds of 6 s each:

| | Missed cuts | From seating to the air |
|---|---|---|
| Before | 12 | 0.06 to 0.36 s |
| Now | 0 | 0.18 to 0.42 s |

The host's page does the same when its camera starts, which was not measured. A rule in the stage would cover every client, but needs a new field in each cut's log entry.

## Options that lost on paper

- Keeping the delay in the stream, and not in each feed: a new battle would have inherited the backlog of the break.
- Moving the sound onto the air's clock when it is decoded: every change of the delay would have had to cut what was stored.
- Stepping the delay for late frames too: that makes holes in the sound.

## Remains of a break

A damaged picture used to go on air after 10 s, whatever it held. Now it never does while it may hold a pixel from before the battle. The sound starts without it, under a black picture.
If it has not healed after 10 s, the decoder is replaced, so a stream that keeps losing packets comes on at its next recovery point.
What a stalled connection delivers late counts as sent at its own time, so it is not aired either.

That time was first taken from the promptest packet of the last 3 s, with a fresh start after 15 s of difference. A model-made review sent RTMP through a proxy that held it up in the break:

| The uplink | Of the break, on air | Now |
|---|---|---|
| Stalls for 6 s, then delivers all at once | Nothing | Nothing |
| Stalls for 6 s, then runs at 115% of the bitrate | 1.2 s | Nothing |
| Stalls for 17 s, then delivers all at once | 0.5 s | Nothing |

`SenderClock` then forgot the promptest packet only while the stream kept pace with its own clock. Never forgetting it lost on paper: a sender whose clock had rested would start each battle late by that much.
That was the wrong side to err on. A lag that held steady for 3 s passed for a rested clock, and that much of the break went on air: all 4 s of a 4 s lag in the test.

A lag that arises and stays, and a clock that rests for as long, give the same timestamps at the same times. No node can tell them apart, so both now count as a lag for the whole connection, and three thresholds are gone.

- Where timestamps are set back, or further ahead than the lag, the lag stays as it was. One stray timestamp leaves no trace, or each would add a frame's time for good.
- A track that begins late starts with the other's lag. Without that, the test heard the break under a black picture.
- The price: a clock that is 50 parts in a million slow starts a battle 0.18 s later for each hour connected. An allowance for drift would forget a real lag at the same rate.
- Hanging up on a lagging sender would end that wait, but ffmpeg does not dial again.
- A delay that the first packet already had cannot be known: a camera that was started that much later sends the same bytes at the same times.

That was too quick a verdict on the clock. While sound flows, its samples prove how much time has passed, whatever the timestamps say. `Slip` adds up what they have left out.
A rest of 20 s and a drift of 0.5% now cost under 0.1 s, where they cost 20 s and 1 s, and a lag of 4 s under either keeps its age. These lost on paper:

- Taking the longer of each step and each packet's length. Jitter would then wear a real lag away, so the sum is signed.
- Adding the slip to the frames' timestamps. If only the sound's have slipped, frames would pass for new. A frame now counts as at least as far behind as the sound.
- Asking the transport, by RTMP's ping or SRT's send times. That shows an empty path, but not an empty encoder.

A sender that stops its sound with its clock, or whose sound card's crystal is slow, still looks like a lag.

With the decoder's replacement taken out, `srt-slow-refresh-airs-the-break.mjs` shows 5 s of the break.

## Memory

Decoded frames were bounded at 256, which is 14 GB of 4K in 10-bit 4:4:4. They are now bounded at 512 MB too. Dropping the oldest would drop just those that are due, so a full queue loses the frame that leaves the shortest gap.

## Channels

FFmpeg scales a mix down so that it cannot clip, which by its coefficients makes a voice in 5.1's front channels 8 dB quieter than in stereo. The weights are now our own, and work for any number of channels.
