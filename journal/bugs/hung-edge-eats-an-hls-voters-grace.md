# A hung edge ate an HLS voter's grace behind the recipes

**Found by** a model-made test of the close.

**How it showed.** A vote that was tapped at 0:01 went to an edge that hung. nginx gave up after 2 s, and the repeat was `closed`, in 3 runs of 3.

**Cause.** An HLS voter has about 1.5 s of the grace left, and the recipes gave every request 2 s.

**Fix.** Both give a viewer's vote or sign-off, and a browser's preflight of either, 0.6 s. They still send no vote to a second edge, whose refusal could hide a copy that counts.
Once nginx has left all edges out for that, or most votes have failed at HAProxy in 5 s, a vote gets 2 s again. Otherwise a tally that takes 0.7 s would let no voter see a verdict, and each would go on repeating.

HAProxy first left out each edge that had failed a vote, as nginx does. But it takes an edge's own 503 for a failure too, so one sick battle ended the short wait for all.

**Test.** `api/viewers-vote-meets-a-hung-edge.py`.
