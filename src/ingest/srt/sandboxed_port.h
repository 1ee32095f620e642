#pragma once

#include "ingest/ports/srt_port.h"

namespace duelcast::ingest::srt {

// An SrtPort that runs in a child process, which has no key and can reach only this object and the port. A
// crash or hang there ends the port's connections, and a new child takes the next ones. Nothing that it
// reports is trusted. The functions are called on a thread of the object's own.
class SandboxedPort {
 public:
  // Throws Refusal if it cannot listen.
  SandboxedPort(const boost::asio::ip::udp::endpoint& endpoint, SrtPort::Check check, SrtPort::Take take,
                SrtPort::Refused refused);

 private:
  class Life;

  void keep_a_child(const std::stop_token& stop);

  SrtPort::Check check_;
  SrtPort::Take take_;
  SrtPort::Refused refused_;
  // It stays bound from one child to the next.
  Descriptor socket_;
  std::jthread keeper_;
};

}  // namespace duelcast::ingest::srt
