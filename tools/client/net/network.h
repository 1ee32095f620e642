// One thread's client sockets and alarms, run by an io_context. The sockets share one epoll set and one read
// buffer, so a message costs one system call and an idle socket holds no buffer.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <deque>
#include <filesystem>
#include <span>

#include "client/client.h"
#include "client/net/address.h"
#include "client/net/carrier.h"
#include "runtime/net/tls.h"

namespace duelcast::client {

class Network;
class WebSocket;

// It counts the time that the machine sleeps, as the countdown must.
Time steady_now();
// So that several machines' clocks agree. Call it before the process has threads or keeps any time.
void shift_steady_clock(Duration by);
inline WallMs wall_now() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// Rings once for each setting, after the input that was waiting by then has been read.
class Alarm
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // A `prompt` one does not wait for that, so its owner must itself read what concerns it. Those that are
  // always due `at_once` are prompt too, and cheaper to set.
  enum Kind : uint8_t { patient, prompt, at_once };

  Alarm(Network& network, std::function<void(Time now)> ring, Kind kind = patient)
      : network_(network), ring_(std::move(ring)), kind_(kind) {}
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  // kNever cancels.
  void set(Time when);
  // Keeps an earlier setting.
  void set_by(Time when) {
    if (!is_linked() || when < when_) set(when);
  }
  // Setting it writes to those.
  void prefetch_neighbours() const;

 private:
  friend class Network;
  Network& network_;
  Time when_;
  std::function<void(Time)> ring_;
  Kind kind_;
};

// It must outlive its sockets and alarms. It keeps the io_context busy, so end a run with io.stop().
class Network {
 public:
  struct Options {
    // Trusted in place of the system's authorities, if set.
    std::filesystem::path ca;
    // If set, sockets are read this often and not as data comes. On loopback, that spares the sender the cost
    // of waking this process.
    Duration poll_every{};
  };

  Network(boost::asio::io_context& io, const Options& options);
  ~Network();

  // Each address gets the next number when it is first seen. Both throw Refusal for a malformed one, and the
  // second also if none of the names is found.
  EdgeNumber number_of(const std::string& url);
  Edges edges_of(std::span<const std::string> urls);
  const Address& address(EdgeNumber edge) const { return addresses_[edge]; }
  Address& address(EdgeNumber edge) { return addresses_[edge]; }
  // An attempt has come to nothing. The name is looked up again meanwhile, as its edge may have moved.
  // If the attempt has `reached` nobody, the other paths under its name pass over that address too.
  void pass_over(Address& address, uint32_t failed_turn, bool reached);
  // Says that the edge is on this machine.
  void set_own(EdgeNumber edge) { addresses_[edge].own = true; }
  // For the sockets that ask for it. It needs `poll_every`.
  void set_carrier(Carrier* carrier) { carrier_ = carrier; }
  // Whether an attempt to connect has ever failed for want of a descriptor.
  bool lacked_descriptors() const { return lacked_descriptors_; }
  // Hears of each dial that was given up with its SYN unanswered, and when it began. None is on a bad link.
  std::function<void(EdgeNumber, Time)> on_ignored_dial;

  // The longest that input which is read now can have waited in its socket.
  Duration input_age(Time now) const { return now - read_until_; }

  boost::asio::io_context& io() { return io_; }
  boost::asio::ssl::context& tls() { return *tls_; }

 private:
  friend class Alarm;
  friend class WebSocket;
  using Alarms = boost::intrusive::list<Alarm, boost::intrusive::constant_time_size<false>>;

  // `before` and `after` are epoll event masks. With none, the descriptor is out of the set.
  void watch(int descriptor, WebSocket& socket, uint32_t before, uint32_t after);
  uint64_t random();
  Time next_alarm(Alarm::Kind kind);
  void ring(Alarm::Kind kind, Time until);
  void poll();
  void serve(std::span<const epoll_event> ready);
  void wait_for_sockets();
  void poll_by(Time when);

  boost::asio::io_context& io_;
  TlsContext tls_;
  Duration poll_every_;
  Carrier* carrier_ = nullptr;
  std::deque<Address> addresses_;
  boost::asio::ip::tcp::resolver resolver_{io_};
  absl::flat_hash_map<std::string, EdgeNumber> numbers_;
  int epoll_;
  // Lets the io_context watch the epoll set, unless that is polled on a timer.
  boost::asio::posix::stream_descriptor readiness_;
  boost::asio::steady_timer timer_;
  Time timer_at_ = kNever;
  std::vector<WebSocket*> by_descriptor_;
  // All input from before this time has been read. Patient alarms ring no further.
  Time read_until_;
  Time pass_began_;
  size_t events_since_ = 0;
  // By their kind. A list that has become empty stays until it is the first.
  std::array<absl::btree_map<Time, std::unique_ptr<Alarms>>, 3> alarms_;
  std::vector<char> buffer_;
  uint64_t random_;
  bool lacked_descriptors_ = false;
};

}  // namespace duelcast::client
