# The only sound edge went quiet for two that stuttered

- **Found by** a model-made test of [the fix for lossy machines](lossy-machine-keeps-its-work.md). A first fix was in 0.6.0, and the case still failed.
- **Showed:** two of three edges ran for 0.3 s in each second. The third answered 503 on `/readyz`, and when the two hung their viewers were dark for 10 s.
- **Cause:** a node does not count its own stall as its peers' silence. So the sick edges said that their links held, and the sound one saw most of its own fail. Their last word then stood for 10 s.
  The first fix had a node that has stalled withdraw that claim. But an idle edge notices a stall only if a link's check falls due in it, and its posts had fallen in step with the stutter.
- **Fix:** lost packets show at both ends of a link, and a stall only at the far one. So each post says whether its sender has missed the receiver. If not, and the receiver has missed it twice, its claim does not count.
  Nor does that of a silent edge, once no link has come back for 3 s.
- **Tests:** `StutteringEdges.*`, `FailingLinks.MakeNoEdgeGiveWayToEdgesThatHaveSinceHung` and `tests/bugs/record/sound-edge-gives-way.mjs`.
- **Cost:** a byte in the posts. A lossy edge keeps its viewers while all edges near it stall too. With twelve runs at once on four busy cores, the lossy machine's case failed in 2 runs of 108, and in none of 60 before.
- **Failed attempts:** dropping the claim whenever that edge is unhealthy, and counting only a post that blames the receiver. Together they failed the lossy machine's case in 3 runs of 21. A lossy edge often has no healthy link to its witness,
  and the first such post can take 10 s to get through.
