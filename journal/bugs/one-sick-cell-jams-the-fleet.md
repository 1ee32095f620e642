# One sick stage cell made edges all over the fleet call themselves jammed

- **Found by** a model-made study of the peak's collapse. Three members of one cell had half their links for 15 s, and 21 of 22 other machines pooled votes, rationed their doors and stopped evening out. In a run on 248 machines it was 242, where 9 were robbed.
- **Cause:** the cell's hosts found every edge quiet, and tried spares from the whole fleet. Each of those edges dialled all five members, and so had three machines behind a queue, which was its sign of a jam.
- **Fix:** only an edge's six nearest machines of each role bear witness, and a cell's hosts share their spares. The generator's hosts keep to their directions, as real ones must.
- **Test:** `JamsInALargeFleet.AreNotShownByFarMachinesThatAreSick` and `Directions.TheHostsOfOneCellShareTheirSpares`.

The study tried each change by itself, on 64 simulated machines:

| Change | Sound machines that are jammed, % | A sick member's links |
|---|---|---|
| None | 90 | 168 |
| Only near machines bear witness | 10 | 168 |
| A cell's hosts share their spares | 24 | 78 |
| Both | 8 | 82 |
| A jam takes half of an edge's machines, not taken | 0 | 168 |

The last saw a machine's real jam a second later, and in only half of the looks. The sick cell's neighbours still get a false verdict, and up to 3,000 of its hosts can now meet on eight edges.
This [does not keep a full fleet from sinking](../a-full-fleet-sinks.md).
