#!/usr/bin/env python3
"""After each flap of the network, viewers must be live in time and the traffic must settle."""
# KNOWN BUG: times the packets
from scenario import play


def judge(report):
    late, ratio = report["back_to_live_excess_s"], report["settled_packet_ratio"]
    return late == 0 and ratio <= 1.3, f"viewers were live {late} s too late, with {ratio} times the packets"


play(0.0005, judge)
