# SRT's latency put the break on air

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** with a latency of 3 s, viewers got the 3 s before the battle.
- **Cause:** a packet was dated when libsrt gave it out.
- **Fix:** its date is earlier by the connection's latency, also in `duelcast host --listen`.
- **Test:** `Arrivals.CountTheTimeThatTheTransportKeepsAPacket`.
- **Cost:** she goes on air later by her latency, which is 120 ms by default.
