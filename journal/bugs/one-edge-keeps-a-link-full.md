# Only one of a machine's edges relieved its full link

- **Found by** CI, when another change reshuffled `StolenCores.MakeIdleEdgesHandOnTheViewersThatTheLinkCannotCarry`. It had passed by its seed, and failed 2 to 4 of about 10 reshuffles on each of four trees.
- **Showed:** one edge handed on 116 of its 128 viewers, and the other none. Pictures were still lost after 4 s.
- **Cause:** an edge believes that its link is full only while its footing is firm. The other edge's was unclear from the start of the queue, which lasts for 10 s.
- **Fix:** an edge that has the proof passes it on to the others of its machine.
- **Test:** that one, which failed before.
- **Cost:** a message a second within a machine whose link is full.
- **Left:** the story still loses pictures after 4 s in 6 of 20 reshuffles, untraced. That is the known issue of a link that suddenly carries too little.
