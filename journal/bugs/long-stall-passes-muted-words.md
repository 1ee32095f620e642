# After a stall of over 10 s the call passed muted words on

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** 2.6 to 3.2 s of them, after an outage of 8 s on TCP.
- **Cause:** the lag was capped at 10 s, and a connection outlasts 15.
- **Fix:** the cap is deleted. Her reports tell a rest from a stall.
- **Test:** stage: `Each/CallBars.*`.
