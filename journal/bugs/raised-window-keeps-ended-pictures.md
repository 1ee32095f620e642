# Caches served an ended battle for longer once `cut_window_s` was raised

- **Found by** a model-made reading of [an earlier fix](cut-window-hits-running-battles.md), and then shown in the simulator.
- **Showed:** after a raise from 15 to 600 s, the last segment of an earlier battle was still served 19 s after its end, for as long as somebody kept asking.
- **Cause:** a cache went by its node's setting, and nothing pushes an ended battle's last segments out.
- **Fix:** after the end, a cache asks its source again from the shortest possible window on. Refusing at the edge by the last cut's age was dropped, as a restarted stage member may not know that age.
- **Test:** `Hls.NoCacheServesAnEndedBattleForLongerOnceTheWindowIsRaised`.
- **Cost:** a segment that is fetched from 3 to 15 s after its cut, once the battle has ended, may be mixed again every 1.5 s.
