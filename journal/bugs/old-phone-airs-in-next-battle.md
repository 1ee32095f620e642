# A phone that the host had left went on air in the next battle

- **Found by** a model-made test of the pages' fixes.
- **Showed:** one phone loses its network. The host goes live on another, and later stops. Once the next battle has begun, the first phone's network returns, and its camera goes on air.
- **Cause:** a feed's rank lived in one battle's seat, which is vacated at the end. The resume was answered `ended`, and the next battle's empty seat takes any feed.
- **Fix:** each host's highest `since` is part of the battle, and so of its stored result. A lower one is answered `displaced` before `ended`. The JavaScript `Host` used to read its way past ended battles, and now
  starts a feed in each that had its host, as `duelcast host` does.
- **Test:** `Feeds.ADeviceThatTheHostHasLeftIsNotSentOnAfterTheEnd`, and `tests/bugs/pages/old-phone-*.mjs`. One shows the same fault within a battle, after the host has left her seat and come back.
- **Cost:** format 6 of the stage and its store, with up to 6 bytes a host, and version 6 of the links. The field is marked in the byte of `muted`, so format 5 needs no frozen copy.

Two cheaper rules were dropped. Following `next` only from a feed that was on air at the end would stop every host whose outage spans an end. Keeping the rank in the timeline would last only until the battle settles, 15 s later.
