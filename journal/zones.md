# Surviving the loss of a zone

## The problem

The planner gave each cell consecutive machines. An operator who listed machines zone by zone got a whole cell in one zone, and its viewers froze until that zone
returned. The circle knew no zones either, so a machine's neighbours could fail with it.

## The circle

Only the last of these options was built. The others were judged by reasoning alone.

| Option | Outcome |
|---|---|
| Keep the circle, and take the six nearest machines outside the zone | A run of machines from one zone would share the same six neighbours, and overload them |
| Let zones take turns on the circle, and change nothing else | With three zones, two of six neighbours are in the machine's own. A third of the battles would have their only fallback mixer in their home's zone |
| Also go round the zones among the neighbours | Chosen. With three equal zones, a home and its first two fallbacks are in three zones |

On 24 machines, a lost zone's battles go to all 16 others, each within 20% of an even share (`Zones.ALostZonesBattlesSpreadEvenlyOverAllThatIsLeft`). Homes do not
depend on the circle, so naming zones moves no battle. The price is that a new machine shifts its zone's places, which changes more neighbours than it does without zones.

A file that cannot survive a zone gets a warning and is still used. Refusing it would keep a running fleet from taking up the edits that repair it.

## What was measured

`zone-loss.toml` passed twice on one busy machine of 32 cores: with 8,000 viewers on 3 edges and cells of 3, and with 16,000 on 9 edges and cells of 5. No promise was broken.
The worst tap that met the outage took 1.4 and 1.5 s. It has not run on separate machines.

The first simulated story asked every viewer to be live within 3 s, and failed in 6 of 200 seeds. Its viewers raced all of the fleet's edges at random, of which a third were dead.
Real viewers have the five edges that they were told, and with those it passed 300 of 300 seeds. That showed that the list matters, and a wide battle still drew its fallbacks
from any zone. It now draws them from the others.

## Restarts while a zone is out

A member that restarts has no vote until a majority readmits it, so a cell with none to spare waits. A mark of a clean stop would not make a vote safe, since a restored backup has
the mark too. Letting peers vouch for the stop was not tried. `duelcast status` names the members that are unsafe to stop.
