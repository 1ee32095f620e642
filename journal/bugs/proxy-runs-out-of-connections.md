# The nginx recipe filled a stock nginx at 383 viewers a core

- **Found by** a model-made test with Debian's own `nginx.conf`. The project's rigs all set limits of their own.
- **Showed:** of 500 viewers, 383 got a picture, and 20 gifts of 20 got no answer. The result was `exact`, and both error logs stayed empty.
- **Cause:** a proxied socket takes two of Debian's 768 connections. The recipe logged only at `emerg`, since [lower levels quote tokens](hls-recipe-logs-tokens.md).
- **Fix:** `nginx-limits.sed` raises the limits, and all 500 votes and 20 gifts count. nginx runs out in two places, by the parity of its limit, so the log needs two rules:
  - When it accepts a client, its message quotes no request. The `server` block now logs those, and each location drops its own.
  - When it dials an edge, its message quotes the token. So a second access log names each 500 that no edge gave.
- **HAProxy** sizes itself by its limit of files, but at `maxconn` it stops accepting without a word. The recipe now refuses viewers' sockets at eight ninths, and logs that.
- **Test:** `recipes.test.js`, which starts from the files that Debian ships.
