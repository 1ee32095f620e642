# Live sources

[The playout](playout.md) and [the ingest role](ingest.md) have since replaced the first part.

**Problem.** `duelcast host` read a stream only as fast as it sent, so a stall stayed as delay for good, and a silent sender locked out the next.

- A thread now takes packets as they arrive, so the backlog can be measured. It queues packets, since 10 s of decoded 1080p would take 900 MB.
- Dropping every backlog would show half a second of each burst of an HLS source. A backlog is skipped only if it does not shrink for three chunks, or outlasts 12 s.
- FFmpeg's listeners take one sender and close their port. So another listens meanwhile, and its sender wins once it has given a picture. A bare connection evicts nobody.
- The key is SRT's passphrase. From my knowledge of FFmpeg 5.1, its RTMP listener only warns of a wrong stream name, so RTMP would need a server of our own. That was not tried.

The hosts' page takes its time from the microphone's samples, and not from timers, so picture and sound cannot drift apart.

## Who is feeding

It was first a field of each host. The auditor then found that a result's hosts changed after the final, so it is a list beside them. It raises no version, or every viewer would read the battle again at each drop.
Its posts have their own address, because receivers written for 0.3.0 take every post for a final.

## HLS in a stall

Nothing can be appended while no cut is made, since the media sequence is the index. As far as I know, Android's player counts a higher sequence as a change, so the list sheds its oldest segment every 1.5 s, down to 3 s.
That covers about 12 s. It was not tried on Android, and RFC 8216's demand for a new segment is not met in a stall.
