"""usage: whip_sender.py URL TOKEN
GStreamer publishes a moving pattern and a tone by WHIP, and prints its connection's address. It uses no STUN server."""
import sys
import time
import urllib.parse
import urllib.request

import gi

for name in ("Gst", "GstSdp", "GstWebRTC"):
    gi.require_version(name, "1.0")
from gi.repository import Gst, GstSdp, GstWebRTC  # noqa: E402

PIPELINE = """webrtcbin name=connection bundle-policy=max-bundle
  audiotestsrc is-live=true volume=0.3 ! opusenc ! rtpopuspay
    ! application/x-rtp,media=audio,encoding-name=OPUS,payload=111 ! connection.
  videotestsrc is-live=true pattern=zone-plate kx2=20 ky2=20 kt=4
    ! video/x-raw,width=360,height=640,framerate=15/1,format=I420
    ! x264enc tune=zerolatency speed-preset=ultrafast bitrate=800 key-int-max=600
    ! video/x-h264,profile=constrained-baseline ! rtph264pay config-interval=-1 mtu=1200
    ! application/x-rtp,media=video,encoding-name=H264,payload=96 ! connection."""


def make_offer(connection) -> str:
    # It needs the encoders' formats.
    while not all(pad.has_current_caps() for pad in connection.sinkpads):
        time.sleep(0.05)
    promise = Gst.Promise.new()
    connection.emit("create-offer", None, promise)
    promise.wait()
    reply = promise.get_reply()
    offer = reply.get_value("offer")
    connection.emit("set-local-description", offer, None)
    return offer.sdp.as_text()


def main(url: str, token: str):
    Gst.init(None)
    pipeline = Gst.parse_launch(PIPELINE)
    connection = pipeline.get_by_name("connection")
    ice = connection.get_property("ice-agent")
    ice.get_property("agent").set_property("upnp", False)
    for number in (0, 1):
        track = connection.emit("get-transceiver", number)
        track.set_property("direction", GstWebRTC.WebRTCRTPTransceiverDirection.SENDONLY)
        track.set_property("do-nack", number == 1)
    pipeline.set_state(Gst.State.PLAYING)

    headers = {"Content-Type": "application/sdp", "Authorization": f"Bearer {token}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    response = opener.open(urllib.request.Request(url, make_offer(connection).encode(), headers))
    sdp = GstSdp.SDPMessage.new_from_text(response.read().decode())[1]
    answer = GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, sdp)
    connection.emit("set-remote-description", answer, None)
    print(urllib.parse.urljoin(url, response.headers["Location"]), flush=True)
    time.sleep(600)


main(*sys.argv[1:])
