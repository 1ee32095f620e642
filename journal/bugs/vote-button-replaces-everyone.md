# A new vote button appeared under a finger

- **Found by** a model-made test of the pages in Chromium.
- **Showed:** a third host was seated, the view buttons moved up, and a tap on Everyone became a vote.
- **Cause:** only a seat that changed hands had the pause of 1.5 s.
- **Fix:** every button that appears after a battle's first segment has it. The first ones wait until 1.5 s after the last tap in another battle.
- **Test:** `page.test.js` ("a newcomer's button").
- **Cost:** a newcomer takes votes 1.5 s later.
