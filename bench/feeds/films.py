"""What four hosts' cameras see, and what their encoders send."""
import gzip
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import sh

# Sample films of the OpenCV project, and one by Joao Eriberto Mota Filho, from Debian's opencv-doc and
# forensics-samples-files.
SAMPLES = [
    "/usr/share/doc/opencv-doc/opencv4/html/cup.mp4.gz",
    "/usr/share/doc/opencv-doc/examples/data/Megamind.avi",
    "/usr/share/doc/opencv-doc/examples/data/tree.avi",
    "/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4",
]
# Turned on its side, forwards and then backwards, with a sensor's noise.
AS_A_PHONE = (
    "trim=start_frame=3:end_frame=160,scale=1280:720:force_original_aspect_ratio=increase:flags=lanczos,crop=1280:720,"
    "transpose=1,setsar=1,split[a][b];[b]reverse,trim=start_frame=1[c];[a][c]concat,loop=-1:600,setpts=N/30/TB,"
    "noise=c0s=3:c0f=t"
)
AS_OBS = (
    "-c:v libx264 -preset veryfast -b:v 2500k -maxrate 2500k -bufsize 2500k -nal-hrd cbr -colorspace bt709 "
    "-c:a aac -b:a 160k -ac 2 -ar 48000"
)
RAW = "-f rawvideo -pix_fmt yuv420p -s 720x1280 -r 30"
# The frames from one keyframe to the next: 2 s, and OBS's default.
GROUPS = (60, 250)


def ffmpeg(*words):
    sh("ffmpeg", "-nostdin", "-v", "fatal", "-y", *words)


def make_one(folder, seat, source):
    if source.endswith(".gz"):
        with gzip.open(source) as packed, open(source := f"{folder}/{Path(source).stem}", "wb") as plain:
            shutil.copyfileobj(packed, plain)
    camera = f"{folder}/camera{seat}.yuv"
    ffmpeg("-i", source, "-vf", AS_A_PHONE, "-frames:v", 300, "-an", *RAW.split(), camera)
    for group in GROUPS:
        both = f"{RAW} -i {camera} -f lavfi -i anoisesrc=c=pink:a=0.2 -t 10 {AS_OBS} -g {group}"
        ffmpeg(*both.split(), f"{folder}/sent{seat}-{group}.flv")


def make(folder, sources):
    with ThreadPoolExecutor() as pool:
        list(pool.map(make_one, [folder] * 4, range(4), sources))
