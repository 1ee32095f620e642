# A link that did not leave the page dropped a second of votes

- **Found by** a model-made test of the clients.
- **Showed:** after a tap on a download or `mailto:` link, 8 of 16 votes counted and the run skipped indexes.
- **Cause:** the page ended its run at every `beforeunload`, for the sake of [Firefox](goodbye-before-held-vote.md).
- **Fix:** the page ignores that event. In Firefox the client repeats its Leave as a sign-off by beacon, which also serves a player whose frame is removed. That gets no `beforeunload`, and left half of such voters unheard.
- **Test:** "a link that does not leave the page..." and "a viewer who leaves in Firefox..." in `tests/web/page.test.js`. They run in Chromium.
- **Cost:** a request for each Leave in Firefox, and a form of `visit` that names a socket's. A voter there stays unheard if she closes the page with a vote open, or after her token has expired.
- **Undone:** saying Leave and resuming at the next tap. A link that failed in between left that tap in no roster.
- **Wrong guess:** half of the removed frames still sent no beacon, and we blamed a send that throws. Firefox ended their scripts while the page closed its video, so it now leaves first.
- **Closed tabs:** in Firefox ESR, 1 of 10 then still left its voter unheard. None of 10 navigations, 10 removed frames and 10 reloads did. Since a page [says Leave when it is hidden](../visits-at-the-edge.md#hidden-pages), none of 60 tabs that WebDriver closed did. That this is the reason is inferred.
