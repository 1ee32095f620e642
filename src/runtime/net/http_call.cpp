#include "runtime/net/http_call.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "runtime/net/http_transfer.h"

namespace duelcast {
namespace {

namespace asio = boost::asio;

constexpr size_t kCallsAtOnce = 256;

// The calls that are under way. One thread at a time may use it, but any may wake it.
class Transfers {
 public:
  ~Transfers() {
    for (const auto& [handle, open] : open_) curl_multi_remove_handle(multi_.get(), handle);
  }

  size_t size() const { return open_.size(); }

  void add(HttpCall call, Reply<HttpAnswer> reply) {
    net::KnownAddresses& known = known_[call.url];
    auto transfer = std::make_unique<net::HttpTransfer>(std::move(call), known);
    CURL* handle = transfer->handle();
    open_[handle] = {std::move(transfer), std::move(reply)};
    curl_multi_add_handle(multi_.get(), handle);
  }

  // Waits until there is something to do, and does it.
  void turn() {
    using Clock = net::HttpTransfer::Clock;
    Clock::time_point until = Clock::now() + 1min;
    for (const auto& [handle, open] : open_)
      until = std::min(until, open.transfer->take_moved_on() ? Clock::now() : open.transfer->deadline());
    const auto wait = std::max(std::chrono::ceil<std::chrono::milliseconds>(until - Clock::now()), 0ms);
    curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(wait.count()), nullptr);

    int count = 0;
    curl_multi_perform(multi_.get(), &count);
    while (const CURLMsg* done = curl_multi_info_read(multi_.get(), &count))
      finish(done->easy_handle, done->data.result);
    for (auto next = open_.begin(); next != open_.end();) {
      const auto& [handle, open] = *next++;
      if (open.transfer->deadline() <= Clock::now()) finish(handle, CURLE_OPERATION_TIMEDOUT);
    }
  }

  void wake() { curl_multi_wakeup(multi_.get()); }

 private:
  struct Open {
    std::unique_ptr<net::HttpTransfer> transfer;
    Reply<HttpAnswer> reply;
  };

  static CURLM* new_multi() {
    static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
    CURLM* multi = started == CURLE_OK ? curl_multi_init() : nullptr;
    if (multi == nullptr) throw std::runtime_error("libcurl cannot start");
    return multi;
  }

  void finish(CURL* handle, CURLcode code) {
    curl_multi_remove_handle(multi_.get(), handle);
    if (std::optional<Result<HttpAnswer>> result = open_.at(handle).transfer->finish(code)) {
      open_.extract(handle).mapped().reply(std::move(*result));
    } else {
      curl_multi_add_handle(multi_.get(), handle);
    }
  }

  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{new_multi(), curl_multi_cleanup};
  // By URL.
  std::map<std::string, net::KnownAddresses> known_;
  std::map<CURL*, Open> open_;
};

// Makes an event loop's calls on another thread, so that no handshake holds up the loop.
class CallThread : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit CallThread(asio::io_context& io) : service(io), io_(io) {}

  void add(HttpCall call, Reply<HttpAnswer> reply) {
    auto hand_back = [work = asio::make_work_guard(io_),
                      reply = std::move(reply)](Result<HttpAnswer> answer) mutable {
      asio::post(work.get_executor(), std::bind_front(std::move(reply), std::move(answer)));
    };
    const std::scoped_lock lock(mutex_);
    asked_.emplace_back(std::move(call), std::move(hand_back));
    transfers_->wake();
  }

 private:
  using Asked = std::vector<std::pair<HttpCall, Reply<HttpAnswer>>>;

  Asked take_asked() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(asked_, {});
  }

  void run(const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [this] { transfers_->wake(); });
    while (!stop.stop_requested()) {
      for (auto& [call, reply] : take_asked()) transfers_->add(std::move(call), std::move(reply));
      transfers_->turn();
    }
  }

  void shutdown() override {
    thread_ = {};
    transfers_.reset();
    asked_.clear();
  }

  asio::io_context& io_;
  std::mutex mutex_;
  Asked asked_;
  std::unique_ptr<Transfers> transfers_ = std::make_unique<Transfers>();
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace

void call_http(asio::io_context& io, HttpCall call, Reply<HttpAnswer> reply) {
  asio::use_service<CallThread>(io).add(std::move(call), std::move(reply));
}

std::vector<Result<HttpAnswer>> call_http(const std::vector<HttpCall>& calls) {
  std::vector<Result<HttpAnswer>> answers(calls.size());
  Transfers transfers;
  for (size_t place = 0; place < calls.size(); ++place) {
    while (transfers.size() == kCallsAtOnce) transfers.turn();
    transfers.add(calls[place],
                  [&, place](Result<HttpAnswer> answer) { answers[place] = std::move(answer); });
  }
  while (transfers.size() > 0) transfers.turn();
  return answers;
}

}  // namespace duelcast
