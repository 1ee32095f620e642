# Votes for a made-up battle stayed at an edge, and blocked other battles' gifts

- **Found by** a model-made test of the front door.
- **Showed:** a room's tokens sent 87,000 votes for a log that their stage cell lacks. From then on, bulk gifts got `retry` for any battle that the edge did not watch yet.
- **Cause:** the edge kept votes unless their cell was missing, and no answer ever comes from a missing log. They also shared their room with votes that wait a moment for a battle, and a vote without room did not fetch its battle.
- **Fix:** a vote is kept only for a shard that the fleet has. Kept votes have their own room, of which one viewer gets a sixteenth of what is free. A vote that cannot wait still fetches its battle.
- **Not taken:** a limit on a kept vote's age. The close waits for a stage that is down for however long, so an old vote can still be timely.
- **Tests:** both `AFirstVote.*` were seen to fail.
- **Cost:** up to 80,000 kept votes now come on top of the room for waiting ones. In a stage's outage, an edge keeps at most 4,700 votes of one viewer.
