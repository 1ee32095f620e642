// Child processes in which hosts' media can do no harm.
#pragma once

#include <string>

#include "base/descriptor.h"

namespace duelcast {

// Starts the program afresh with that command, since a plain fork would have the node's secrets in its
// memory. The two become its descriptors 0 and 1. Throws std::system_error, as `socket_pair` does.
pid_t spawn_without_secrets(const char* command, const Descriptor& first, const Descriptor& second);
std::pair<Descriptor, Descriptor> socket_pair();
// A child's words, made fit for a log or a client.
std::string made_plain(std::string words);

// From now on the process can only compute, and use the descriptors that it has. It can open no file or
// socket, run no program, and neither signal nor inspect another process. Throws Refusal.
void enter_sandbox();

}  // namespace duelcast
