# A page's own redials ended its call, as on another device

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** after 6 s without the stage, both pages left for good.
- **Cause:** her fifth dial ended the connection in use, with `displaced`.
- **Fix:** dials that wait make way first, and the code is `rate_limited`.
- **Test:** stage: `IngestGate.DialsThatWaitMakeWayForEachOtherAndNotAsAnotherDevice`.
