#!/usr/bin/env python3
"""`duelcast inspect` describes a busy tally node's folder. Does it always work, and call the sound folder sound?"""
import collections, os, threading, time
from rig import CONTROL, Bulk, fresh, main, say


def case(fleet):
    fleet.plan(size=3, lanes=3, log_snapshot_bytes=os.environ.get("SNAPSHOT_BYTES", 262144))
    fleet.up()
    end = time.monotonic() + int(os.environ.get("SECONDS_OF_LOAD", 40))
    sent = [0]

    def vote():
        bulk = Bulk(fleet)
        while time.monotonic() < end:
            battle = fleet.battle()
            for _ in range(10):
                bulk.cast(battle, fresh(40000))
                sent[0] += 40000
            fleet.api("POST", f"battles/{battle}/end")

    voter = threading.Thread(target=vote, daemon=True)
    voter.start()
    if CONTROL:
        voter.join()
        time.sleep(3)
        end = time.monotonic() + 10
    seen = collections.Counter()
    while time.monotonic() < end:
        done = fleet.tool("inspect", fleet.tallies[0].folder, check=False)
        seen[
            "failed"
            if done.returncode
            else "said that entries are lost"
            if "lost entries" in done.stdout
            else "said that a file is damaged"
            if "damaged" in done.stdout
            else "were right"
        ] += 1
        if done.returncode and seen["failed"] == 1:
            say(done.stderr.strip().replace(fleet.folder, ""))
    voter.join()
    return set(seen) == {"were right"}, f"under {sent[0]} votes, of {sum(seen.values())} runs " + ", ".join(
        f"{count} {what}" for what, count in seen.items()
    )


main(case)
