# The nginx recipe lost a slash in a host's ID

**Found by** a model-made review.

**How it showed.** `/edge0/.../hosts/team%2Fcy` was 404. With `[client_tls]` the recipe did not work.

**Cause.** A `proxy_pass` with a path passes the decoded address on.

**Fix.** It passes the address as it was sent. The manual prints the lines for TLS, and the test runs them against a chain with two intermediates.

**Test.** `tests/integration/one-name.test.js`.

**Cost.** None.
