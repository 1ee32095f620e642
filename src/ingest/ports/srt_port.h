#pragma once

#include <boost/asio/ip/udp.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "ingest/media/pipe.h"

namespace duelcast::ingest {

// One UDP port for many senders of SRT. Its functions are called on threads of its own.
class SrtPort {
 public:
  // Gives the passphrase that a caller with this stream ID must know, or an empty one for none. It may throw
  // Refusal, whose code the caller is told. It holds up all of the port's streams, so it must be quick.
  using Check = std::function<std::string(std::string_view stream_id)>;
  using Take = std::function<void(std::string stream_id, std::shared_ptr<Pipe> pipe)>;
  using Refused = std::function<void(const std::string& why)>;

  // Throws Refusal if it cannot listen.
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
  int socket_;
  std::mutex mutex_;
  // The callers that have passed the check and are not accepted yet, each with its time.
  std::map<int, Time> proving_;
  std::jthread reporter_;
  std::jthread acceptor_;
};

}  // namespace duelcast::ingest
