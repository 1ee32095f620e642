# A gateway's pongs cleared voters who were cut off

- **Found by** a model-made review of the design.
- **Showed:** 6 timely votes missed an `exact` result with 0 unheard.
- **Cause:** a WebSocket's pong counted as the viewer's word.
- **Fix:** a client with a visit gets a Probe, which only it can answer.
- **Test:** `OwnWord.IsNotAGatewaysPong`.
- **Cost:** two new messages.
- **Clients of 0.9.0** answer no Probe, but report segments when the terms ask. In a close the edge now asks, and takes the report of a later segment in place of the pong. So they are awaited, and their votes count (`OwnWord.OfAClientWithoutAVisitIsNotAGatewaysPong`).
  One that sends no reports stays unheard behind a proxy, even with no fault (`BehindAProxy.APongClearsNobody`).
  It sends nothing but pongs, and so does a gateway whose client is cut off. Clearing the first would state 0 unheard voters for the second.
