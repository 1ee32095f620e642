// Child processes in which hosts' media can do no harm.
#pragma once

#include <optional>
#include <string>

#include "base/descriptor.h"

namespace duelcast {

// Starts the program afresh with that command, since a plain fork would have the node's secrets in its
// memory. The two become its descriptors 0 and 1. Throws std::system_error, as `socket_pair` does.
pid_t spawn_without_secrets(const char* command, const Descriptor& first, const Descriptor& second);
std::pair<Descriptor, Descriptor> socket_pair();
// A child's words, made fit for a log or a client.
std::string made_plain(std::string words);

// From now on a crash of the process gives no dump, which would hold hosts' pictures. A limit on the size of
// dumps would not stop one that goes to a program. A fork keeps this, and a new program does not.
void forbid_dumps();

// From now on the process gives no dump, and can only compute, and use the descriptors that it has. It can
// open no file or socket, run no program, and neither signal nor inspect another process. Throws Refusal.
// It may also set up that UDP socket and wait for it.
void enter_sandbox(std::optional<int> udp_socket = {});

}  // namespace duelcast
