"""For scripts/test-threads. An RTMP and an SRT host battle while viewers watch many layouts and stills are made. The hosts dial
again, and then every node stops. No log may have a sanitizer's report."""
import subprocess
import time
import air
from rig import main, need

LAYOUTS = ["grid.portrait0", "seat0.portrait0", "seat1.portrait1", "leader.landscape0", "pair0-1.landscape1"]


def case(fleet):
    (node,) = air.start(fleet)
    (mixer,) = (each for each in fleet.nodes.values() if each.role == "mixer")
    battle = air.battle(fleet, media={"codec": "h264", "fps": 8})
    ana, bo = (fleet.token("host", "--room", host["room"], "--host", host["id"]) for host in air.HOSTS)
    for layout in LAYOUTS:
        words = [fleet.program, "watch", battle, "--layout", layout, "--fleet", fleet.file]
        subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    for _ in range(3):
        air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, ana)}")
        air.ffmpeg(f"{air.PLAIN} -f mpegts {air.srt(node, bo)}")
        for host in ["ana", "bo"] * 5:
            need(lambda: air.feeding(fleet, battle, host), f"{host} is on air")
            need(lambda: fleet.send("HEAD", f"battles/{battle}/hosts/{host}/still.jpg")[0] == 200, "a still is made")
            fleet.gift(battle, host=host)
            time.sleep(1)
    fleet.final(battle)
    metrics = mixer.admin("/metrics")[1].splitlines()
    mixed = sum(float(line.split()[-1]) for line in metrics if line.startswith("duelcast_segments_mixed_total"))
    for each in fleet.nodes.values():
        each.process.terminate()
        each.process.wait()
    reports = [each.said() for each in fleet.nodes.values() if "Sanitizer" in each.said()]
    print(*reports)
    return mixed > 0 and not reports, f"{mixed:.0f} segments were mixed, and {len(reports)} nodes have reports"


main(case)
