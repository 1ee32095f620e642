# Two devices were live around a rematch

- **Found by** a model-made test of the hosts' page.
- **Showed:** she went live in the rematch on a second device, and the first stayed on air until its battle ended.
- **Cause:** devices were ranked within one battle only, and a copy ranked below every feed.
- **Fix:** a copy ranks just below its own device. If a later device feeds the next battle, the first one is displaced.
- **Test:** `Rematch.SharesOneDeviceWithTheBattleBeforeIt`.
- **Cost:** none.

The rule acts only while a copy is made. Before zero, or with a token for one battle, each device is live in its own battle, as its page says.
Giving the copy the device's own rank lost on paper: a copy that opened late would displace the host herself.
The first fix went by the later device's rank alone, which outlasts its feed. A model-made test then had a finished sound check stop her only device at zero (`Rematch.StopsNoDeviceForALaterOneThatHasGone`).
