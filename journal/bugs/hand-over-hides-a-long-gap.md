# A hand-over just after a restart hid a long gap

A stage cell restarts after a week. Its first leader hands the shard on within half a second, before it has made a cut. The next leader hears from the lanes that the shard had a leader a moment ago, takes that for the gap, and lets the battle run on where it should end as `forced`.

`tests/fixtures/open.test.js` ("a week later") failed in about one of four plays on crowded cores. 0.10.0 passed 48 of 48. By reading, that is because it opens those fixtures in format 9, which has no leases.

Now a lease limits the gap only if it is older than this member's last applied cut. A leader also makes no cut during the 250 ms in which it checks a long gap, since that cut would hide the gap from the next leader. The second change alone did not cure it. With both, 144 of 144 plays passed.
