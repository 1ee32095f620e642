# A host name that begins like an address was cut short

**Found by** a model-made test of field conditions.

**How it showed.** With the webhook at `http://user:password@127.0.0.9.hooks.test:8080/finals`, the signed final and the password went to 127.0.0.9, port 80. The commands misread an edge's `url` in the same way.
Beside that, an https name that ends in a dot always failed to verify.

**Cause.** Boost.URL 1.81 ends a host as soon as it has read four numbers, and takes the rest of the authority for the path. Four places parsed addresses with it. OpenSSL compares the dot too.

**Fix.** All four call `parse_http_url`. It escapes a host's first digit for the parser, and puts the host back whole. It also refuses a path that does not begin with a slash, which is how `:80x` was read.
Merely refusing such names would have shut out `nip.io` and clouds' reverse names. `expect_host` drops the dot.

**Tests.** `HttpUrl.*` and `TlsSessions.ANameMayEndInADot`.

**Cost.** An edge's address with a `#fragment` is now refused on the command line, as it was in the fleet file.
