# In an election, the relays of the third tier raced their parents

- **Found by** a model-made review, which had `Growth.Links*` compare its worst plays.
- **Showed:** after a wide battle's stage lost its leader, the worst relay sent 139 pings a second on 32 machines and 211 on 64.
- **Cause:** a relay tells those below it that a late segment is coming for as long as it reaches anybody. One below another relay finds the segment late at the same moment as its children, so their first ping came
  before its own had been answered, and it said no. Each child then opened a second stream, whose link stayed busy for 2 s. A fleet of 32 machines has no relays at that depth.
- **Fix:** during the first look of its race, such a relay says that the segment is coming.
- **Test:** `Growth.NoRelayRacesItsParentInAnElection`. `Growth.Links*` now judges the worst plays as it does the means, and has no mark of a known bug.
- **Cost:** if such a relay reaches nobody, those below it can ask a second up to 120 ms later.
