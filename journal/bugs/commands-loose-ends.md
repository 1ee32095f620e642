# Four small faults of `watch` and `host`

**Found by** a model-made test of the commands.

| Showed | Cause | Fix |
|---|---|---|
| With an expired token, `watch` quit at a next battle that lacked its size | It cannot read that battle, and tried one size | It tries the others, the nearest first |
| `host` went round two ended battles for ever | They named each other | It stops at one that it has passed |
| `watch \| head` never ended | Failed writes were ignored | It exits 1 |
| `--video take:1.ts` gave "Protocol not found" | FFmpeg read the name as an address | A name that exists is opened as a file |

**Test.** `tests/bugs/clients/commands-loose-ends.mjs`.

**Cost.** None.
