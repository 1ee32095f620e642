# An HLS voter who had reloaded the page was not awaited

- **Found by** a model-made test of [the wait for HLS players](hls-voters-stay-behind.md).
- **Showed:** four voters had each left one visit and begun another. After a stall all four last taps were `closed`.
- **Cause:** any cleared visit of a name passed for its sign-off.
- **Fix:** a name is awaited while one of its visits is open at every edge. It need not have opened HLS itself, since a spectator who signs in has only enrolled.
- **Test:** sim: `HttpAudience.OnHlsIsAwaitedThoughAnEarlierVisitHasLeft`.
