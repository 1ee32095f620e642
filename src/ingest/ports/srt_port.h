#pragma once

#include <boost/asio/ip/udp.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "ingest/media/pipe.h"

namespace duelcast::ingest {

// Throws Refusal if it cannot.
Descriptor bind_for_srt(const boost::asio::ip::udp::endpoint& endpoint);
// A port does that itself. A process calls it before it enters a sandbox.
void start_srt();

// One UDP port for many senders of SRT, in this process. Its functions are called on threads of its own.
class SrtPort {
 public:
  // Gives the passphrase that a caller with this stream ID must know, or an empty one for none. It may throw
  // Refusal, whose code the caller is told. It holds up all of the port's streams, so it must be quick.
  using Check = std::function<std::string(std::string_view stream_id)>;
  using Take = std::function<void(std::string stream_id, std::shared_ptr<Pipe> pipe)>;
  using Refused = std::function<void(const std::string& why)>;

  // Both throw Refusal if it cannot listen. The socket is from `bind_for_srt`, and libsrt closes it.
  SrtPort(int socket, Check check, Take take, Refused refused);
  SrtPort(
      const boost::asio::ip::udp::endpoint& endpoint, Check check, Take take,
      Refused refused = [](const std::string& /*why*/) {});
  SrtPort(const SrtPort&) = delete;
  SrtPort& operator=(const SrtPort&) = delete;
  ~SrtPort();

  uint16_t port() const;

 private:
  int check(int caller, const char* stream_id);
  void accept();
  void report_unproven();

  Check check_;
  Take take_;
  Refused refused_;
  int socket_ = 0;
  std::mutex mutex_;
  // The callers that have passed the check and are not accepted yet, each with its time.
  std::map<int, Time> proving_;
  std::jthread reporter_;
  std::jthread acceptor_;
};

}  // namespace duelcast::ingest
