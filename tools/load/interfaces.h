// The machine's network interfaces, and the tools that change what they carry. Every call throws if the
// system refuses.
#pragma once

#include <string>

#include "base/descriptor.h"

namespace duelcast::load {

// The interface that has the address from which this machine reaches that one.
std::string interface_towards(const std::string& address);

// A tun device that is up, and goes with its descriptor. A packet that is written to it arrives as if from a
// network, whatever its source. The kernel cuts each packet to size before it is read, unless the device
// `takes_bursts`. Each packet then begins with an offload header.
Descriptor open_tun(const std::string& name, int packet_bytes, bool takes_bursts = false);

// Each takes its own language, and is looked for on the PATH and in /usr/sbin.
void run_nft(const std::string& script);
void run_ip(const std::string& script);

// For the files under /proc.
void write_setting(const std::string& path, const std::string& text);

}  // namespace duelcast::load
