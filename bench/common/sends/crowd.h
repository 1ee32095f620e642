// The viewers of every side: raw sockets on a few threads, which poll and never sleep on a socket. On
// loopback a sender would otherwise pay for waking them.
#pragma once

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <filesystem>
#include <future>

#include "contracts/model/media.h"

namespace duelcast::bench {

inline constexpr size_t kRenditions = 50;

// All on the top rung.
constexpr Layout layout_of(size_t rendition) {
  return {static_cast<Focus>(rendition / 2), static_cast<Size>(rendition % 2 * kRungs + kRungs - 1)};
}

// One connection's side of a protocol. It throws at anything unexpected.
class Talk {
 public:
  class Line {
   public:
    virtual ~Line() = default;
    virtual void send(std::string_view bytes) = 0;
    virtual void got_segment(std::string_view segment) = 0;
    // A message of the viewers' protocol, of any type.
    virtual void got_message(std::string_view message) = 0;
  };

  virtual ~Talk() = default;
  // Once the connection is open, and then once in every segment duration.
  virtual void tick(Line& line) = 0;
  // In place of the ticks while the crowd rests. The connection stays open.
  virtual void rest(Line& /*line*/) {}
  // Whether it may send the viewers' messages.
  virtual bool seated() const { return false; }
  virtual void received(Line& line, std::span<char> bytes) = 0;
};

struct Service {
  boost::asio::ip::tcp::endpoint endpoint;
  Media media;
  // Any thread may call it.
  std::function<std::unique_ptr<Talk>(Layout)> talk;
  // The server's, if it has TLS.
  std::filesystem::path certificate;
  // The IPv4 address that viewers connect from, or 0 for any on loopback.
  uint32_t source = 0;
  // Of the votes.
  BattleId battle{};
};

// Checks that every viewer gets a gapless run of whole, valid segments in its layout.
class Crowd {
 public:
  // Connects over three seconds. Every rendition gets one viewer, and the rest are skewed.
  Crowd(const Service& service, size_t viewers);
  ~Crowd() { stopping_ = true; }

  // Each viewer follows at its next tick.
  void set_resting(bool resting) { resting_ = resting; }
  // Of each viewer, at random times.
  void set_votes_per_s(double votes) { votes_per_s_ = votes; }
  // The votes that were answered as counted.
  uint64_t answers() const { return answers_; }
  // Throws if a viewer has met a wrong answer.
  uint64_t segments();

 private:
  class Thread;

  std::atomic<bool> stopping_ = false;
  std::atomic<bool> resting_ = false;
  std::atomic<double> votes_per_s_ = 0;
  std::atomic<uint64_t> segments_ = 0;
  std::atomic<uint64_t> answers_ = 0;
  std::vector<std::future<void>> threads_;
};

}  // namespace duelcast::bench
