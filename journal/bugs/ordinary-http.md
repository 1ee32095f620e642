# Ordinary HTTP and TLS were refused or mishandled

**Found by** a model-made test of cases that other projects have met.

**How it showed.** PHP's `[]` for no parameters and an address in absolute form got 400. Responses had no `Date`, and most TLS connections ended without `close_notify`.

**Cause.** None of these was provided for.

**Fix.** They are now, as is an empty line before a request.

**Test.** `Door.AnEmptyListPassesForABodyWithNoKeys`, `Http.WhatTheStandardAllowsIsTakenAndResponsesHaveADate` and `Http.AConnectionThatTheServerEndsIsClosedInOrder`.

**Cost.** 37 bytes on each response.
