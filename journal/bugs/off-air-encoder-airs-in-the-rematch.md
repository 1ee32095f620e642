# An encoder that she had taken off the air was in the whole rematch

- **Found by** a model-made test of the clients.
- **Showed:** 9 times of 9, if its node had an outage of 6 s over her tap and the rematch's start.
- **Cause:** a left encoder finished any battle that was voting when its node heard the news.
- **Fix:** it finishes only a voting that had started before her act. A node that has lost touch with one of her battles offers her to no new one for 5 s.
- **Test:** stage: `HerDevices.AnEncoderThatSheTookOffTheAirInItsNodesOutageIsInNoVotingThatStartsLater`.
