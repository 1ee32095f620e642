#include "ingest/srt/child.h"

#include <pthread.h>
#include <sys/prctl.h>

#include <csignal>
#include <future>

#include "common/media/sandbox/sandbox.h"
#include "ingest/child_limits.h"
#include "ingest/ports/srt_port.h"
#include "ingest/srt/messages.h"
#include "ingest/transcoder/channel.h"

namespace duelcast::ingest::srt {
namespace {

// Passes an SrtPort's callers on to the node. It is never destroyed, so its threads need no owner.
class Forwarder {
 public:
  explicit Forwarder(Channel& node) : node_(node) {}

  [[noreturn]] void serve() {
    const SrtPort port(kUdpSocket, std::bind_front(&Forwarder::check, this),
                       std::bind_front(&Forwarder::take, this),
                       [this](const std::string& why) { report(TurnedAway{why}); });
    std::thread([this] { beat(); }).detach();
    while (const auto order = node_.receive<Order>())
      std::visit([this](const auto& each) { obey(each); }, *order);
    leave();
  }

 private:
  struct Caller {
    std::shared_ptr<Pipe> pipe;
    Time answered = kLongAgo;
  };

  std::string check(std::string_view stream_id) {
    std::unique_lock lock(mutex_);
    std::future<Verdict> answer = (verdict_ = {}).get_future();
    lock.unlock();
    report(Called{std::string(stream_id)});
    if (answer.wait_for(kPatience) != std::future_status::ready) _exit(1);
    Verdict verdict = answer.get();
    if (verdict.refusal.code != Code::ok) throw Refusal(verdict.refusal.code, verdict.refusal.message);
    return std::move(verdict.passphrase);
  }

  void take(std::string stream_id, const std::shared_ptr<Pipe>& pipe) {
    std::unique_lock lock(mutex_);
    const uint64_t caller = ++last_caller_;
    callers_[caller] = {pipe};
    lock.unlock();
    report(Connected{caller, std::move(stream_id), static_cast<uint32_t>(pipe->delay() / 1ms)});
    try {
      std::thread([=, this] { forward(caller, *pipe); }).detach();
    } catch (const std::system_error&) {
      forget(caller);
    }
  }

  void forward(uint64_t caller, Pipe& pipe) {
    std::string room(32 << 10, 0);
    while (const size_t count = pipe.read(room))
      report(Received{caller, pipe.take_loss(), Bytes(room.substr(0, count))});
    forget(caller);
  }

  void forget(uint64_t caller) {
    report(Closed{caller});
    const std::scoped_lock lock(mutex_);
    callers_.erase(caller);
  }

  [[noreturn]] void beat() {
    for (;; std::this_thread::sleep_for(kBeat)) {
      Beat news;
      std::unique_lock lock(mutex_);
      for (auto& [number, caller] : callers_) {
        caller.pipe->check_on_sender();
        const Time answered = caller.pipe->answered();
        if (std::exchange(caller.answered, answered) != answered) news.answered.push_back(number);
      }
      lock.unlock();
      report(std::move(news));
    }
  }

  void obey(const Verdict& verdict) {
    const std::scoped_lock lock(mutex_);
    verdict_.set_value(verdict);
  }

  void obey(const Close& close) {
    std::unique_lock lock(mutex_);
    const auto found = callers_.find(close.caller);
    if (found == callers_.end()) return;
    const std::shared_ptr<Pipe> pipe = found->second.pipe;
    lock.unlock();
    pipe->close({});
  }

  // libsrt would go on answering for a node that has frozen, so no encoder would dial another.
  void report(const Report& news) {
    if (!node_.send(news)) leave();
  }

  // Encoders that are told dial again at once.
  [[noreturn]] void leave() {
    const std::scoped_lock lock(mutex_);
    for (const auto& [number, caller] : callers_) caller.pipe->close({});
    _exit(0);
  }

  Channel& node_;
  std::mutex mutex_;
  std::promise<Verdict> verdict_;
  uint64_t last_caller_ = 0;
  std::map<uint64_t, Caller> callers_;
};

}  // namespace

void run_child() {
  prctl(PR_SET_NAME, kCommand);
  // A child that hangs must not keep the port from the node's next life.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // Each caller has two threads, whose stacks count against the limit.
  pthread_attr_t threads;
  pthread_attr_init(&threads);
  pthread_attr_setstacksize(&threads, 512 << 10);
  pthread_setattr_default_np(&threads);
  pthread_attr_destroy(&threads);
  limit_memory(size_t{3} << 30U);
  Channel node{Descriptor(kNodeSocket)};
  node.limit_sending(kPatience);
  try {
    // Packets may be waiting, so libsrt gets the socket only in the sandbox.
    start_srt();
    enter_sandbox(kUdpSocket);
    Forwarder(node).serve();
  } catch (const Refusal& refusal) {
    node.send(Report(refusal.error()));
    _exit(1);
  }
}

}  // namespace duelcast::ingest::srt
