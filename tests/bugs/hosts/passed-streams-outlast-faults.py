#!/usr/bin/env python3
"""Two hosts' own H.264 is passed through, by RTMP and by SRT, while viewers watch and vote. They meet losses, late
chunks, a blanking, a mixer's death and a stage leader's. Each frame's brightness tells when it was sent. None of a
private time may be shown, none out of order, and both streams must pass again. CONTROL=1 has no faults."""
import signal
import subprocess
import time

import air
from rig import CONTROL, Viewer, drop, main, need, nft, say, sh

# In seconds: one step of brightness, and the blanking.
STEP, BLANKED = 0.4, 3.5
FILM = "color=s=16x16:r=30,geq=lum='20+N/12':cb=100:cr=150,scale=180:320,setsar=1,noise=c0s=4:c0f=t"
AS_OBS = "-c:v libx264 -preset veryfast -b:v 400k -g 60 -colorspace bt709 -c:a aac"


def times_in(recording):
    """When each picture of the big tile was sent. A tile without her video has another colour."""
    words = f"-i {recording} -vf crop=32:32:100:250,scale=1:1:flags=area -pix_fmt yuv444p -f rawvideo -"
    pixels = air.ffmpeg(words, stdout=subprocess.PIPE).communicate()[0]
    pictures = zip(pixels[::3], pixels[1::3], pixels[2::3])
    return [(y - 20) * STEP for y, u, v in pictures if abs(u - 100) < 5 and abs(v - 150) < 5]


def case(fleet):
    film = f"{fleet.folder}/film.flv"
    sh("ffmpeg", "-f", "lavfi", "-i", FILM, "-f", "lavfi", "-i", "sine", "-t", 80, *AS_OBS.split(), film)
    fleet.plan_on(3, *"--cell-size 3 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 2 --ingests 1".split())
    fleet.up()
    (ingest,), mixers = ([node for node in fleet.nodes.values() if node.role == role] for role in ("ingest", "mixer"))
    keys = [fleet.token("host", "--room", host["room"], "--host", host["id"]) for host in air.HOSTS]
    rtmp = air.ffmpeg(f"-re -i {film} -c copy -f flv {air.rtmp(ingest, keys[0])}")
    air.ffmpeg(f"-re -i {film} -c copy -f mpegts {air.srt(ingest, keys[1])}")
    need(lambda: ingest.metric("ingest_senders") == 2, "both are connected")
    began = time.monotonic()
    time.sleep(3)

    def now():
        return time.monotonic() - began

    created, struck = now(), {}
    battle = air.battle(fleet)
    files = [f"{fleet.folder}/seat{seat}.mp4" for seat in range(2)]
    record = [fleet.program, "record", battle, "--fleet", fleet.file, "--layout"]
    recorders = [subprocess.Popen([*record, f"seat{seat}.portrait0", files[seat]]) for seat in range(2)]
    token = fleet.token("viewer", "--battle", battle)
    viewers = [Viewer(token, battle, [fleet.edge()]) for _ in range(6)]

    def both_pass():
        before = [ingest.metric(f"ingest_chunks_{how}_total") for how in ("passed", "transcoded")]
        time.sleep(1)
        after = [ingest.metric(f"ingest_chunks_{how}_total") for how in ("passed", "transcoded")]
        return after[0] >= before[0] + 7 and after[1] == before[1]

    def lose_packets():
        drop(f"udp dport {ingest.entry['srt_port']}")
        rtmp.send_signal(signal.SIGSTOP)
        time.sleep(1)
        nft("delete table ip faults")
        rtmp.send_signal(signal.SIGCONT)

    def hold_up_chunks():
        ingest.process.send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        ingest.process.send_signal(signal.SIGCONT)

    def blank():
        for call in ("blank", "unblank"):
            for host in air.HOSTS:
                tag = {"If-Match": fleet.send("GET", f"battles/{battle}")[2]["ETag"]}
                assert fleet.send("POST", f"battles/{battle}/hosts/{host['id']}/{call}", headers=tag)[0] == 200
            time.sleep(BLANKED if call == "blank" else 0)

    def kill_mixer():
        max(mixers, key=lambda node: node.metric("segments_mixed_total")).kill()

    def kill_leader():
        max(fleet.stages, key=lambda node: node.metric("stage_cuts_total")).kill()

    need(both_pass, "both streams pass", 10)
    for fault in [] if CONTROL else [lose_packets, hold_up_chunks, blank, kill_mixer, kill_leader]:
        struck[fault] = now()
        fault()
        time.sleep(1)
        if not any(both_pass() for _ in range(8)):
            return False, f"the streams did not pass again after {fault.__name__}"
    time.sleep(1)
    ended = now()
    for recorder in recorders:
        recorder.send_signal(signal.SIGINT)
        recorder.wait()

    if "could not decode" in ingest.said():
        return False, "damage has reached a mixer"
    if not all(vote["verdict"] for viewer in viewers for vote in viewer.votes[:-4]):
        return False, "a vote has no answer"
    for host, times in zip(air.HOSTS, map(times_in, files)):
        steps = list(zip([created, *times], [*times, ended - 1.5]))
        gaps = [(round(one, 1), round(next - one, 1)) for one, next in steps if next - one > 2.5 * STEP]
        say(host["id"], "was missing from and for", gaps, "s, with faults at", [round(at, 1) for at in struck.values()])
        if min(times) < created - 2 * STEP:
            return False, f"{host['id']} was shown as she was {created - min(times):.1f} s before the battle"
        # A frame's brightness says that it was sent within a step from then, and may be a step off.
        if not CONTROL and any(struck[blank] + 1 < at < struck[blank] + BLANKED - 2 * STEP for at in times):
            return False, f"{host['id']} was shown as she was while she was blanked"
        if back := [(one, next) for one, next in zip(times, times[1:]) if next < one - 1.5 * STEP]:
            return False, f"{host['id']}'s picture went back in time: {back}"
        if sum(gap for _, gap in gaps) > BLANKED + 8:
            return False, f"{host['id']} was missing for too long"
    return True, f"{ingest.metric('ingest_chunks_passed_total'):.0f} chunks were passed in {ended:.0f} s"


main(case)
