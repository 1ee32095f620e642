# An edge took a new battle for the dropped one that had its ID

- **Found by** a model-made test of the core.
- **Showed:** a battle's result was dropped, and the platform created another under its ID. An edge that had been asked about the old one answered the new one's gifts and votes `expired`, for as long as it was asked again every 20 s.
- **Cause:** the stage ended a watch with the battle's result, while the edge kept its copy as one that follows the stage.
- **Fix:** a watch lasts until its watcher ends it, so the edge hears of the new battle like one that was created while it waited. The bulk socket keeps no route to a battle whose IDs are gone, and a gift whose lookup meets a voting battle is answered `retry`.
- **Test:** `tests/bugs/storage/edge-keeps-dropped-battle.py`.
- **Cost:** the stage remembers a finished battle's watchers until they leave, about 20 s after their last use.
- **Failed attempt:** letting an ended battle's copy expire however often it was used. Free votes were then still `expired` for up to 20 s.
