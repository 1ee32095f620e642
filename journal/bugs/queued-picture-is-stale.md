# A picture that a queue had held could have a stale bar

- **Found by** runs on many machines: about ten stale bars in each of two runs on 64, and 73 to 135 in each of four runs of a full fleet of 248, on about seven edges each. A bar counts once for each host.
  Those records do not say where the pictures waited. Three ways were found, by reading and in the simulator, and all are closed. That these were the fleet's is not proven.

| Cause | Fix | Test |
|---|---|---|
| A client dropped only the first overdue picture, and measured lateness against earlier pictures of unknown age. On links that kept changing, 10 of 10,071 pictures were 3.0 to 3.7 s old | [The edge dates](../stale-bars.md) the first picture after each Join, and a client drops every one that is over 3 s old | `StaleBars.AreNotShownOnLinksThatStayBad`, and two conformance traces |
| A link that is opened behind a standing queue hides up to 0.6 s of a cut's age. The bar's margin has room for that once, but a full fleet's relays keep opening links, and each hid as much | A segment carries how much is unproven, and a node adds what exceeds 0.6 s to its age. Across nodes that holds from format 12 on | `ManyClocks.HideNoMoreOfAnAgeThanOneLinkMay` |
| A node that lost its core between reading its two clocks seemed to have been paused. Its peer then wrote as much off a standing queue, and each such moment added to that | It reads them again | `BothClocks.AreOfOneMomentThoughTheirReaderLosesItsCoreInBetween` |

An earlier fix dropped the first overdue picture after one that was merely late. Of 80 plays with a link that narrows once, 6 had a stale bar before it and none after: `StolenCoresAtAClose.LeaveNoStaleBarInALinksQueue`.
