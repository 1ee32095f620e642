#!/usr/bin/env python3
"""All machines get SIGTERM together, as for an upgrade, while gifts are sent."""
import secrets, threading, time
from rig import CONTROL, MachineFleet, main, request


def case(fleet):
    machines = fleet.plan(3, 3, logs=3)
    fleet.up()
    battle = fleet.battle()

    def send(edge):
        for _ in range(20000):
            request(
                edge,
                "POST",
                f"/v1/battles/{battle}/votes",
                {"id": secrets.token_hex(16), "host": "a", "points": 1},
                {"Authorization": f"Bearer {fleet.key}"},
                15,
            )
            time.sleep(0.005)

    for _ in range(9):
        threading.Thread(target=send, args=(fleet.edge(),), daemon=True).start()
    for attempt in range(1, 6):
        time.sleep(2)
        stopping, start = machines[:1] if CONTROL else machines, time.monotonic()
        fleet.stop(stopping)
        if (took := time.monotonic() - start) > 8:
            return False, f"in try {attempt}, stopping took {took:.1f} s"
        for machine in stopping:
            machine.start()
        fleet.settle()
    return True, "5 stops took under 8 s each"


main(case, MachineFleet)
