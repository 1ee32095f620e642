# An edge that had missed a key's rotation kept its viewers, and took none of their votes

- **Found by** a model-made test of key rotation on real processes.
- **Showed:** a machine came back with its old fleet file. Its viewers' tokens expired and were renewed under the new key. They fetched a dozen tokens each, and the result was `exact` with 90 of 126 timely votes and 3 unheard voters.
- **Cause:** an edge says `unauthorized` both to an expired token and to an unknown key. The web client took every such refusal for one that no other edge would mend, and dialled no second socket.
- **Fix:** once the token has been replaced and the edge still refuses, its `retry` counts as that edge's failure, and the votes go through a second socket too. The result then had 126 of 126.
  That dial does not wait for the next renewal, and further refusals do not end it. Each socket keeps its own record of a refused token, so that one edge's answer does not decide what the other's `forbidden` means.
- **Not chosen:** leaving the edge. A viewer whose app gives bad tokens would lose its picture.
- **Test:** `tests/web/dead-tokens.test.js`, on mocked sockets and timers.
- **Cost:** a voter whose new tokens no edge takes dials six sockets, and then makes under one request a second while a vote is open. A voter at such an edge still fetches a token every 2 s or so.
- **What is left,** by the code and not by a run: a spectator who signs in at such an edge is not `enrolled`, and so is offered no votes, until the edge gets the file.
