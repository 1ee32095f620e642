// One level-triggered epoll set, nested in asio's. A socket in it costs no allocation and no system call to
// re-arm, and one read for each readiness is enough.
#pragma once

#include <sys/epoll.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <span>

#include "base/time.h"
#include "runtime/node/metrics.h"

namespace duelcast::http {

// Owned by its poller, which makes every call below from the event loop.
class Pollable {
 public:
  Pollable() = default;
  Pollable(const Pollable&) = delete;
  Pollable& operator=(const Pollable&) = delete;
  virtual ~Pollable() = default;

  // As Session::expect_message.
  virtual void expect_ready(int /*step*/) const {}
  virtual void on_ready(uint32_t events) = 0;
  virtual void on_deadline() = 0;
  // Asked for by Poller::revisit. False has it destroyed.
  virtual bool on_revisit() { return true; }

 private:
  friend class Poller;
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  Hook owned_;
  Hook timed_;
  std::chrono::steady_clock::time_point deadline_;
  // What the epoll set waits for, or 0 if it is not in the set.
  uint32_t events_ = 0;
};

class Poller {
 public:
  struct Traffic {
    uint64_t& sent_bytes;
    uint64_t& dropped_readers;
    size_t connections = 0;
    size_t backlog_bytes = 0;
    // The connections that this side has ended, and the client not yet.
    size_t lingering = 0;
  };

  // The longest that sockets hold the loop at a time, and so the most that a rush of them delays a due
  // segment.
  static constexpr Duration kTurn = 1ms;

  Poller(boost::asio::io_context& io, Metrics& metrics);
  ~Poller();

  template <class Kind, class... Arguments>
  Kind& make(Arguments&&... arguments) {
    auto* made = new Kind(*this, std::forward<Arguments>(arguments)...);
    if (!made->owned_.is_linked()) settled_.push_back(*made);
    return *made;
  }

  // 0 takes it out of the set. False if the kernel has no room.
  bool watch(Pollable& pollable, int descriptor, uint32_t events);
  // Deadlines are checked a few times a second.
  void set_deadline(Pollable& pollable, Duration delay);
  static void clear_deadline(Pollable& pollable) { pollable.timed_.unlink(); }
  // Calls on_revisit once the calls now running have returned.
  void revisit(Pollable& pollable);

  void for_each(auto visit) {
    for (auto* list : {&settled_, &unsettled_}) {
      for (Pollable& each : *list) visit(each);
    }
  }

  // Whatever came before that has been handled, on all sockets that are watched.
  std::chrono::steady_clock::time_point read_until() const { return read_until_; }
  // Brings that up to now if nothing is ready.
  void look_for_input();

  // All reads share it.
  std::span<char> read_buffer() { return read_buffer_; }
  Traffic& traffic() { return traffic_; }

 private:
  template <Pollable::Hook Pollable::*kHook>
  using List =
      boost::intrusive::list<Pollable, boost::intrusive::member_hook<Pollable, Pollable::Hook, kHook>,
                             boost::intrusive::constant_time_size<false>>;

  auto callback(void (Poller::*step)());
  void fetch();
  void poll();
  void sweep();
  void sweep_later();
  void settle();

  boost::asio::posix::stream_descriptor epoll_;
  boost::asio::steady_timer sweeper_;
  bool sweeping_ = false;
  Traffic traffic_;
  List<&Pollable::owned_> settled_;
  List<&Pollable::owned_> unsettled_;
  List<&Pollable::timed_> timed_;
  std::array<epoll_event, 256> events_{};
  // The events that have been fetched and not yet handled.
  std::span<epoll_event> unhandled_;
  // The last fetch that leaves nothing older unread once its events are handled, and the last that has.
  std::chrono::steady_clock::time_point fetched_until_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point read_until_ = fetched_until_;
  // While every fetch is full: when the present pass over the sockets began, and its events so far.
  std::chrono::steady_clock::time_point pass_began_;
  size_t pass_events_ = 0;
  std::array<char, 64 * 1024> read_buffer_{};
  // Tells queued handlers whether the poller is still there.
  std::shared_ptr<Poller*> self_ = std::make_shared<Poller*>(this);
};

}  // namespace duelcast::http
