# The seeds' check of open links failed by chance

- **Found by** sweeps at b269d31: seeds 9502152, 9600684 and 9602793, about 1 in 2,000.
- **Showed:** 10 to 15 s after the faults, over 1.3 times as many links were open as in the same seed without faults.
- **Cause:** the check. The two runs are different histories. In 9502152 a viewer had moved to the one edge that uses the relays, which takes 28 link ends of 125. In the others, links were still lingering, and were within the limit 4 to 8 s later.
- **Fix:** once all battles are over, a seed must within a minute have no more open links than a fleet that was never used. So one link that stays open now fails it, where 30% more did not. Links that stay in use still count by their packets.
- **The old check is back beside it,** since [a review](../fault-checks.md#a-review-of-the-tests-that-changed-after-050) found that the new one sees no links that stay up while a battle runs. So such seeds still fail.
- **Tests:** `Seeds.KeepEveryPromiseAndRecover`, and `SeedFinds.AFaultThatScattersViewers*`, which is expected to fail. There a paused edge's eight viewers scatter, which left 1.17 to 1.65 times as many links open on 12 seeds.
  Against a run without the fault, whose viewers join at the edges where those ended up, it was 1.00 to 1.09 times. So the links follow the viewers, and the fault leaves nothing behind.
- **Seed 24004456** has 1.31 times the packets, and most of the rise is pings. Its faults leave the long battle's three viewers on two edges, where the run without faults has them on one. No link fails after the faults. `Seeds.OneThatScattersViewers*` is expected to fail by it. With 0.11.0 that seed no longer shows it, nor did any of 4,000 others.
- **Seed 25003572,** at commit feeef38, has 126 link ends against 94. Its faults move the long battle's three viewers to the one edge that gets that battle through a relay. The two relays then have 15 links, which are 30 ends, and they have none in the run without faults. All close once the battles are over.
- **Cost:** a seed plays about 45 s more of an idle fleet.
