# A hung edge ate an HLS voter's grace behind the recipes

**Found by** a model-made test of the close.

**How it showed.** A vote that was tapped at 0:01 went to an edge that hung. nginx gave up after 2 s, and the repeat was `closed`, in 3 runs of 3.

**Cause.** An HLS voter has about 1.5 s of the grace left, and the recipes gave every request 2 s.

**Fix.** nginx gives a viewer's vote or sign-off 0.6 s, and then leaves that edge out for voters. It still sends no vote to a second edge, whose refusal could hide a copy that counts.
Once all edges are left out, a vote gets 2 s again. Otherwise a tally that takes 0.7 s would let no voter see a verdict, and each would go on repeating.

**Open for HAProxy.** It has no such way back from a short limit. Its checks leave a hung edge out after about 1.5 s, and a vote that meets it before then still waits 2 s.

**Test.** `api/viewers-vote-meets-a-hung-edge.py`.
