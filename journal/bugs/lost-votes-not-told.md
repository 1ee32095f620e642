# The player dropped votes, or hid that they had not counted

- **Found by** a model-made test of the pages in Chromium.
- **Showed:** a link to another battle dropped votes that waited for a token. Refusals were wiped by a counted vote, or by the next battle, before they could be read.
- **Cause:** the token and the refusals belonged to one battle's `Show`.
- **Fix:** both belong to the page, in `Link` and `Ballots`. A retired show renews from the link. Bad news stays until it has been drawn for 5 s and something newer has come.
- **Test:** `page.test.js` ("refused votes are told", "votes that wait for a token").
- **Cost:** none.
