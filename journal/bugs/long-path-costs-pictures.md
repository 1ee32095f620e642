# A round trip of 600 ms cost taps and pictures

- **Found by** [a model-made test](hard-paths.md), with 1 s segments on the top rung and a link of 1.5 times its bitrate.
- **Showed:** clients refused taps themselves, and got bridges with no fault, in 8 seeds of 8.
- **Cause of the taps:** the edge allowed at most 0.6 s for a picture's sending, and nothing for jitter. It took 0.63 s, so the picture came just after the client had given up.
- **Cause of the bridges:** until the path's pace is learnt, each picture waits 1.2 s for news of the last. That took four pictures, and the first may be a second old.
- **Fix:** a tap's deadline allows for the usual sending time and for jitter. Two pictures of 1 s teach the pace. Beyond a round trip of 0.3 s, a picture may be older, as long as it arrives within 2.8 s of its cut.
- **Measured:** no late tap in 8 seeds, and a bridge in 2 of them, with 2.9 s in place of 2.8. Without the quicker learning, all 8 still failed.
- **Tried in vain:** refusing a tap ahead of a long segment, and sending waiting answers ahead of it. The late answers were pictures, not refusals.
- **Cost:** on a narrow link a tap is refused about 0.2 s sooner. With 1 s segments, two hiccups in a row pass for the path's pace.
- **Left:** the late switches on [a narrow link that stalls](../closing-check.md) were not run again. Nothing was tried for a picture that meets a burst of losses, whose 0.53 s pass in the path.

## Runs that still fell behind

- **Causes:** behind a far proxy, which is what a simulated path looks like, a picture waited for the last one's acknowledgement. That tells nothing of the viewer, and cost 25 to 75 ms in each second.
  Two pongs with 0.1 s of jitter also passed for a longer path, so the edge forgot its pace.
- **Fix:** there, the time of the report decides whether a picture waits. A path has become longer only if it has grown by a quarter.
- **Measured:** of the first 8 seeds, 3 had a bridge before. Now none of 336 has. The two changes were not measured apart.
- **Test:** `HardPaths.ARoundTripOf600MsKeeps*` demands every promise in 16 seeds. It replaces a test that one flawless seed of 8 satisfied.
- **Cost:** beyond a round trip of 0.4 s, a smaller growth of the path is taken for a narrower link.
