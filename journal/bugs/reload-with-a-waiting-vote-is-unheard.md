# A reload while a vote waits for its token leaves a visit unheard

**Open.** The count is too high, and no vote is missing.

- **Found by** a model-made test of the player's page.
- **Showed:** in Chromium, a viewer tapped under a lapsed token, reloaded the page and got a new token. The vote counted, but 1 of 2 voters was unheard. Nobody was without the reload, or with a reload and no waiting vote. Each case was run once.
- **Cause:** a client that holds a vote back sends no Leave, so the first visit stays open. The page keeps the vote across the reload, but not the visit. The new page settles the vote under a new visit, and nothing speaks for the old one.
- **Tests:** `AReloadedPage.IsHeardThoughAVoteWaitedForItsToken` is expected to fail. It sends the page's messages itself, so a fix in the page must change it too.

## What was considered

- **An edge could clear the old visit once its refused votes are decided under another.** That can state too few. The old visit may hold a vote that it never sent, and a copied tab resends the stored votes while the first tab lives on.
- **The page could hand its visit on with its waiting votes.** The roster needs no change for that: `AReloadedPage.IsHeardIfItKeepsItsVisit` passes.
  But the protocol forbids storing a visit, since a Leave from one of two pages that share it would clear both. The page would have to store it only on `pagehide`, only if every open vote is stored too, and let just one page take it. That was not built.
