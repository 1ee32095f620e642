# Only one of a machine's edges relieved its full link

- **Found by** CI, when another change reshuffled `StolenCores.MakeIdleEdgesHandOnTheViewersThatTheLinkCannotCarry`. It had passed by its seed, and failed 2 to 4 of about 10 reshuffles on each of four trees.
- **Showed:** one edge handed on 116 of its 128 viewers, and the other none. Pictures were still lost after 4 s.
- **Cause:** an edge believes that its link is full only while its footing is firm. The other edge's was unclear from the start of the queue, which lasts for 10 s.
- **Fix:** an edge that has the proof passes it on to the others of its machine.
- **Test:** that one, which failed before.
- **Cost:** a message a second within a machine whose link is full.

## What is left

Of 21 shuffles at both segment lengths, 8 plays in 7 shuffles lose pictures after 4 s. `StolenCores.MakeIdleEdgesHandOnThoseViewersInEveryPlay` is expected to fail by them.

- In two plays nobody was moved, and 301 and 1,096 pictures were lost. The queue came so fast that both edges heard nothing for over 0.2 s. Neither then had firm footing, so neither had a proof to pass on.
- In five plays viewers were moved, and 1 to 4 pictures were lost. In one that was traced, the proof came about 2 s after the link had narrowed, with half a second of queue to drain. The eighth play lost 45, and was not traced.
- **Tried:** an edge believes the blame whatever its footing. All plays then moved viewers, but 5 still failed, in 4 shuffles. It was left out, since footing is what tells a full link from a machine that has only stalled.
