#include "runtime/http/poller.h"

#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <csignal>

#include "base/prefetch.h"

namespace duelcast::http {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kSweepPeriod = 200ms;

// A viewer lies several pointers behind its socket, and all of them have left the cache. So each step is
// taken for a group of sockets at once.
constexpr size_t kGroup = 8;

void load_ahead(std::span<const epoll_event> events) {
  constexpr size_t kSocketBytes = 160;
  constexpr int kSteps = 5;
  for (const epoll_event& event : events) prefetch(event.data.ptr, kSocketBytes);
  for (int step = 0; step < kSteps; ++step) {
    for (const epoll_event& event : events) {
      if (event.data.ptr != nullptr) static_cast<const Pollable*>(event.data.ptr)->expect_ready(step);
    }
  }
}

}  // namespace

auto Poller::callback(void (Poller::*step)()) {
  return [self = std::weak_ptr(self_), step](auto... /*error*/) {
    if (const auto poller = self.lock()) ((*poller)->*step)();
  };
}

Poller::Poller(boost::asio::io_context& io, Metrics& metrics)
    : epoll_(io, ::epoll_create1(EPOLL_CLOEXEC)),
      sweeper_(io),
      traffic_{
          metrics.counter("client_sent_bytes_total", "Bytes sent to clients, before TLS."),
          metrics.counter("client_readers_dropped_total", "Clients dropped because their queue was full.")} {
  metrics.gauge("client_connections", "Open client connections, HTTP and WebSocket.",
                [this] { return traffic_.connections; });
  metrics.gauge("client_backlog_bytes", "Bytes queued for clients whose sockets are full.",
                [this] { return traffic_.backlog_bytes; });
  // sendfile cannot pass MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read, callback(&Poller::poll));
}

Poller::~Poller() {
  while (!settled_.empty() || !unsettled_.empty()) {
    (settled_.empty() ? unsettled_ : settled_).pop_front_and_dispose(std::default_delete<Pollable>());
  }
}

bool Poller::watch(Pollable& pollable, int descriptor, uint32_t events) {
  if (events == pollable.events_) return true;
  const int operation = events == 0 ? EPOLL_CTL_DEL : pollable.events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  epoll_event event{events, {&pollable}};
  if (::epoll_ctl(epoll_.native_handle(), operation, descriptor, &event) != 0) return false;
  pollable.events_ = events;
  if (events == 0) {
    for (epoll_event& fetched : unhandled_) {
      if (fetched.data.ptr == &pollable) fetched.data.ptr = nullptr;
    }
  }
  return true;
}

void Poller::set_deadline(Pollable& pollable, Duration delay) {
  pollable.deadline_ = Clock::now() + delay;
  if (!pollable.timed_.is_linked()) timed_.push_back(pollable);
  sweep_later();
}

void Poller::revisit(Pollable& pollable) {
  if (unsettled_.empty()) boost::asio::post(epoll_.get_executor(), callback(&Poller::settle));
  pollable.owned_.unlink();
  unsettled_.push_back(pollable);
}

void Poller::look_for_input() {
  const auto now = Clock::now();
  pollfd set{epoll_.native_handle(), POLLIN, 0};
  if (unhandled_.empty() && ::poll(&set, 1, 0) == 0) read_until_ = fetched_until_ = now;
}

// Epoll takes turns, so each socket that was ready has had one once there have been more events than sockets.
void Poller::fetch() {
  const auto now = Clock::now();
  const int count = ::epoll_wait(epoll_.native_handle(), events_.data(), std::ssize(events_), 0);
  if (count < 0) return;
  unhandled_ = std::span(events_).first(count);
  if (pass_events_ == 0) pass_began_ = now;
  pass_events_ += count;
  const bool full = unhandled_.size() == events_.size();
  if (full && pass_events_ <= traffic_.connections) return;
  fetched_until_ = std::max(fetched_until_, full ? pass_began_ : now);
  pass_events_ = 0;
}

void Poller::poll() {
  if (unhandled_.empty()) fetch();
  const auto end = Clock::now() + kTurn;
  for (size_t handled = 0; !unhandled_.empty(); ++handled) {
    if (handled % kGroup == 0) load_ahead(unhandled_.first(std::min(kGroup, unhandled_.size())));
    const epoll_event event = unhandled_.front();
    unhandled_ = unhandled_.subspan(1);
    if (event.data.ptr != nullptr) static_cast<Pollable*>(event.data.ptr)->on_ready(event.events);
    if (Clock::now() >= end) break;
  }
  if (unhandled_.empty()) {
    read_until_ = fetched_until_;
    epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read, callback(&Poller::poll));
  } else {
    boost::asio::post(epoll_.get_executor(), callback(&Poller::poll));
  }
}

void Poller::sweep_later() {
  if (std::exchange(sweeping_, true)) return;
  sweeper_.expires_after(kSweepPeriod);
  sweeper_.async_wait(callback(&Poller::sweep));
}

void Poller::sweep() {
  const auto now = Clock::now();
  std::vector<Pollable*> due;
  for (Pollable& pollable : timed_) {
    if (pollable.deadline_ <= now) due.push_back(&pollable);
  }
  const auto end = Clock::now() + kTurn;
  for (Pollable* pollable : due) {
    if (Clock::now() >= end) return boost::asio::post(epoll_.get_executor(), callback(&Poller::sweep));
    clear_deadline(*pollable);
    pollable->on_deadline();
  }
  sweeping_ = false;
  if (!timed_.empty()) sweep_later();
}

void Poller::settle() {
  const auto end = Clock::now() + kTurn;
  List<&Pollable::owned_> batch;
  batch.swap(unsettled_);
  while (!batch.empty()) {
    Pollable& pollable = batch.front();
    batch.pop_front();
    settled_.push_back(pollable);
    if (!pollable.on_revisit()) delete &pollable;
    if (Clock::now() >= end) break;
  }
  if (!batch.empty() && unsettled_.empty())
    boost::asio::post(epoll_.get_executor(), callback(&Poller::settle));
  unsettled_.splice(unsettled_.begin(), batch);
}

}  // namespace duelcast::http
