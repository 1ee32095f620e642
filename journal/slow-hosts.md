# A decoder's speed decides no bytes

0.11.0 took a frame that needed over 1 s twice for damage, and drew a placeholder. [decoding-streams.md](decoding-streams.md) allowed that on a computed margin of five. Three finds disproved it:
[a crafted frame](bugs/slow-frame-parts-the-mixers.md), [a long held chunk](bugs/held-chunk-passes-for-a-hang.md), and [chunks that are slow in all](bugs/one-hosts-stream-darkens-battles.md) with no slow frame.

| Option | Verdict |
|---|---|
| Refuse slices that overlap, and limit keyframes | Not built. A slice's end is known only by decoding it, so rising starts prove nothing. And a valid B-frame of 11 bytes can take about 45 ms without any overlap |
| Count work in place of time | FFmpeg has no such count |
| Only refuse the segment | The bytes are safe, but one host keeps her battle dark. It is all there is until `finalize` |
| **Refuse, and let the stage's log leave her out of later cuts** | Chosen |

- **The timer is for a chunk, and is not tried twice.** It now decides only how long to wait. A limit for each frame let one chunk take 24 s.
- **A mixer blames a seat by its time on a core,** which the decoder reads off its timer. So neither a shortage of CPU nor a pause blames a host. A stream from OBS takes about 0.12 of a core, and the limit is a whole one, with 0.5 s of credit.
- **A report names a cut.** So a repeated one counts once, and the seat's next host is not hit.
- **She returns by herself,** after 10 s and then twice as long each time. A ban for the whole battle would make one odd frame cost her the match. Each return costs her battle a few pictures if she is still slow.

## Just under the limit

A model-made test of the fix sent two hosts' chunks that each took 0.7 of a core. On a mixer with one thread nobody was left out, their battle got 0 of 56 pictures, and another got 7.

| Option | Verdict |
|---|---|
| A limit far below a core for every seat | It would leave honest hosts out on a slow CPU that has room for them |
| A multiple of what the mixer has booked for the chunk | Those chunks took only about six times that, so the margin is thin for a slow CPU |
| **Three times the booking, but only while decoders take half of the mixing threads** | Chosen. There is then both harm and somebody to blame. Chunks that look dear are booked as dear, and admission shares that out |

A mixer tells the member that it follows, which is the leader unless they are cut off from each other. Her battle then stays dark until they meet.
