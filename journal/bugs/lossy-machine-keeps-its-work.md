# A machine that lost many packets kept its work

- **Found by** a model-made review, and measured with `peak.toml` at 0.0002. One node of each role lost packets to and from all the others.
- **Showed:** at 5% and 20%, every promise held, within the limits for faults. At 45%, votes and the bar were still right, but the stall share was 0.059, 16 of 587 taps were refused and the final took 7.4 s.
- **Cause:** any packet made a link healthy again, so other edges took their streams back to the lossy mixer every few seconds. And the lossy edge reached its own machine's mixer well, whose cuts came seconds late.
  It was therefore seldom starved, and held its viewers with Holds and bridges.
- **Fix:** a node counts each peer's returns from a silence or a failure. After three in 10 s, streams choose it last until it has held for a minute. An edge whose links to most machines keep returning goes quiet like a starved one,
  if an open edge nearby says that its own links hold. Deafness or two returns from most machines end that claim, and it takes three to give way, so outages that all share favour nobody.
- **Tests:** `FailingLinks.*`, and `tests/bugs/clients/lossy-machine-keeps-its-work.mjs`. That showed in about half its runs, as viewers who had once left did not come back. It now also counts newcomers, and showed in five runs of six.
- **Cost:** a flapping mixer or relay is spared for a minute, and such an edge for up to 10 s. A byte in the edges' posts.
- **Failed attempts:** avoiding the mixer alone failed in four runs of eight, as viewers stayed on the lossy edge. Counting a link's failures in place of its returns failed in three of eight:
  a lossy node is mostly in doubt, and then calls few links failed. While deafness did not end an edge's claim, repeated blackouts made busy edges give way to an idle one in 9 of 40 shuffles. Ending it at one return failed in one run of ten.
  The share of resent packets was no guide, at 0 to 0.3 on the lossy edge and up to 0.12 on a sound one.
