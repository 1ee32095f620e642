# A phone that the host had left went back on air

- **Found by** a model-made test of the pages in Chromium.
- **Showed:** its network returned after 25 s, and it displaced the phone that she was using.
- **Cause:** a resume and a new start were the same StartFeed.
- **Fix:** both clients send the [`since`](feed-since.md) of their last FeedStarted, also in the next battle. A phone that never got a FeedStarted has none, and still counts as a new choice.
- **Test:** three traces in `hosting.txt`, from "A feed that resumes says since when".
- **Cost:** released clients do not send it.
