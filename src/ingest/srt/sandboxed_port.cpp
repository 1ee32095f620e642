#include "ingest/srt/sandboxed_port.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "common/media/sandbox/sandbox.h"
#include "ingest/media/source.h"
#include "ingest/ports/queued_pipe.h"
#include "ingest/srt/messages.h"
#include "ingest/transcoder/channel.h"

namespace duelcast::ingest::srt {

// One child, and its callers.
class SandboxedPort::Life {
 public:
  // Throws std::system_error.
  explicit Life(SandboxedPort& port) : Life(port, socket_pair()) {}
  Life(const Life&) = delete;
  Life& operator=(const Life&) = delete;

  ~Life() {
    constexpr Duration kTimeToSayGoodbye = 200ms;
    for (const auto& [caller, pipe] : pipes_)
      pipe->finish(Error{Code::unavailable, "the process that takes SRT has crashed or hung"});
    channel_->shut();
    for (const Time limit = steady_now() + kTimeToSayGoodbye; steady_now() < limit;
         std::this_thread::sleep_for(2ms)) {
      if (waitpid(child_, nullptr, WNOHANG) == child_) return;
    }
    kill(child_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(child_, nullptr, 0));
  }

  // Returns when the child has gone or fallen silent. Throws Refusal if it says why, or breaks the rules.
  void serve(const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [this] { channel_->shut(); });
    while (auto report = channel_->receive<Report>())
      std::visit([this](const auto& each) { this->take(each); }, *report);
  }

 private:
  Life(SandboxedPort& port, std::pair<Descriptor, Descriptor> sockets)
      : port_(port),
        channel_(std::make_shared<Channel>(std::move(sockets.first))),
        child_(spawn_without_secrets(kCommand, sockets.second, port.socket_)) {
    channel_->limit_receiving(kPatience);
  }

  // It never waits, and ends a child that no longer takes its orders.
  static void order(Channel& channel, const Order& order) {
    if (!channel.send(order, Channel::IfFull::fail)) channel.shut();
  }

  void take(const Called& called) {
    Verdict verdict;
    try {
      verdict.passphrase = port_.check_(called.stream_id);
    } catch (const Refusal& refusal) {
      verdict.refusal = refusal.error();
    }
    order(*channel_, verdict);
  }

  void take(const TurnedAway& news) const { port_.refused_(made_plain(news.why)); }

  void take(const Connected& news) {
    const auto close = [channel = channel_, caller = news.caller](const Error& /*why*/) {
      order(*channel, Close{caller});
    };
    const auto pipe = std::make_shared<QueuedPipe>(
        close, [] {}, 1ms * news.delay_ms);
    if (!pipes_.emplace(news.caller, pipe).second)
      throw Refusal(Code::malformed, "it has named a caller twice");
    port_.take_(news.stream_id, pipe);
  }

  void take(const Received& news) {
    const auto found = pipes_.find(news.caller);
    if (found == pipes_.end()) return;
    try {
      found->second->write(news.bytes.view(), news.follows_loss);
    } catch (const Refusal& refusal) {
      pipes_.extract(found).mapped()->finish(refusal.error());
    }
  }

  void take(const Closed& news) {
    if (const auto gone = pipes_.extract(news.caller)) gone.mapped()->finish();
  }

  void take(const Beat& news) {
    for (const uint64_t caller : news.answered) {
      if (const auto found = pipes_.find(caller); found != pipes_.end()) found->second->note_answer();
    }
  }

  static void take(const Error& why) { throw Refusal(Code::unavailable, made_plain(why.message)); }

  SandboxedPort& port_;
  // Pipes may outlive this object.
  std::shared_ptr<Channel> channel_;
  pid_t child_;
  std::map<uint64_t, std::shared_ptr<QueuedPipe>> pipes_;
};

SandboxedPort::SandboxedPort(const boost::asio::ip::udp::endpoint& endpoint, SrtPort::Check check,
                             SrtPort::Take take, SrtPort::Refused refused)
    : check_(std::move(check)),
      take_(std::move(take)),
      refused_(std::move(refused)),
      socket_(bind_for_srt(endpoint)),
      keeper_(std::bind_front(&SandboxedPort::keep_a_child, this)) {}

void SandboxedPort::keep_a_child(const std::stop_token& stop) {
  constexpr Duration kStartEvery = 1s;
  while (!stop.stop_requested()) {
    const Time began = steady_now();
    std::string why = "it has crashed or hung";
    try {
      Life(*this).serve(stop);
    } catch (const std::exception& failure) {
      why = failure.what();
    }
    if (!stop.stop_requested()) spdlog::warn("the process that takes SRT starts again: {}", why);
    sleep_until(began + kStartEvery, stop);
  }
}

}  // namespace duelcast::ingest::srt
