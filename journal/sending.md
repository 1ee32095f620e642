# Sending to phones

## The problem

The first edge sent a segment only when the one before was acknowledged, and charged any delay over 0.19 s to the bitrate cap at once. A path whose round
trip and sending time added up to more than a segment's duration fell behind for ever. On a path of 80 ms with 1% loss, `phones.toml` gave a tap to
display p99 of 1.57 s, 2.9% stalls and 228 late bars.

## The choice

- **Up to a second of the stream may be in flight.** A segment waits only while the oldest is overdue, by that path's own usual delay. Even then it goes if
  the oldest is large and lacks only a few lost packets, since short windows count packets on such a path.
- **Late bytes are charged when they are acknowledged,** in two ways. Short windows have room for 0.2 s of jitter and no more. For a long window, the bucket
  drains more slowly for 10 s, which pays for about 0.7 s of lateness without holding the next segment back.
- **Three small packets follow each large segment on a lossy path,** so that TCP repairs a lost tail in one round trip.
- **BBR starts afresh** before such a segment, before one that overlaps another, and before a step up in size, limited to 1.5 times the speed that the path has shown.

An exact log of the last 10 s would use the cap fully, but a resumed connection knows only the age of its last segment. It would have had to assume the
worst history, and wait 0.7 s longer after every fault. A bucket that is always as slow as the slowed one leaves 1 s segments no room at all. Neither was built.

## Options, in the order tried

One run each, on a shared machine, with a link of twice the bitrate and 1% loss. The first three rows have 200 viewers, and the others 500. Each cell has
tap to display p99 and the stall share. The first row's checks did not yet count packets.

| Option | 80 ms | 200 ms |
|---|---|---|
| Two segments in flight | 1.39 and 1.64 s, 0.8% | 1.79 and 2.19 s, 2.0% |
| One trailing packet by a timer, and BBR afresh at a step up | 1.29 s, 0.2% | 1.72 s, 1.9% |
| Three trailing packets at once, which the edge forgot to count as in flight | 1.30 s, 0.4% | 1.97 s, 1.7% |
| The same, counted | 1.29 s, 0.5%, and `switch` broken once | 1.74 s, 2.0%, and `switch` broken 3 times |
| BBR afresh before every segment | 1.36 s, 0.7% | 1.97 s, 3.9%, and `switch` broken 3 times |
| BBR afresh only when nothing is in flight (chosen) | Not run by itself | 1.64 s, 1.1%, and no promise broken |

The timer's packet was itself acknowledged late, which raised the usual delay that set the timer. Packets that follow at once need `MSG_EOR`, or the kernel
adds them to the segment's last.

## The slowest taps

A storm of 90 taps is judged by its slowest, so we listed the slowest of 3,600. Some had waited behind the pictures that pile up in a player after a stall. The edge now
keeps those back. Doing so after every delay over 0.3 s gave 1.24 s at 80 ms, but 1.8% stalls at 200 ms, where acknowledgements overstate delays. With a round trip
more, it gave 1.28 s and 0.5%, and 1.64 s and 1.2%. The others fitted the tap's own packet being lost, so on a lossy path a second packet now follows it. That left 3 and 1 of 3,600 taps over their limits, where there had been 5 and 10.

## BBR's collapse

The broken switches were all on connections that had dropped to one packet a round trip, for seconds. A log of every packet on the phones' links showed the
same start each time: the last packet of a segment was lost. Its resend was then alone in flight and did not count as limited by the application, so we
take it that BBR read it as the path's speed. In its start-up phase BBR never lowers its speed, hence the fresh starts. One in the middle of a repair kept the
repair's small window, which is the fifth row.

A connection that is never idle has another fault: every 10 s BBR sends almost nothing for a round trip, to measure it. At 200 ms on a link of 1.4 times the
bitrate, without loss, that stalled 1.8% of the time, and at 600 ms it stalled 16%. A fresh start before each segment that overlaps another, unless TCP is
repairing, gave 0.01% and 3.3%. What is left at 600 ms is slow start, which takes 2 s for a first segment of the top rung. The lowest rung has no stall there.

Fresh starts make the connection less polite than plain BBR. It still sends no more than its bitrate plus 10%, with a second in flight at most.

## Wrong guesses

- That the tail of the waits was TCP's ordinary repairs. Those cost 0.25 s, which the player's buffer hides.
- That late bytes could be charged at the bitrate in force. After a step down that overcharged eightfold, and a join after a rematch waited 1.4 s. Charging them
  at the higher of the two then broke the cap in the simulator. Each segment now pays at its own.
- That the kernel's count of selectively acknowledged packets gives bytes. A vote's answer counted as a full packet, and `bitrate` broke 17,085 times in one run
  with a packet limit.
- That a silence of 1.3 s and a round trip covers any segment. A first segment of 148 KB needs four round trips of slow start, so the first Terms allow for them.
