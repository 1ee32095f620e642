#include "common/media/sandbox/lease.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>

#include "base/wire.h"
#include "common/media/sandbox/decoding.h"
#include "common/media/sandbox/pace.h"
#include "common/media/sandbox/sandbox.h"

namespace duelcast::decoding {

class Decoder {
 public:
  // Throws std::system_error.
  Decoder() : Decoder(Desk::new_memory(), socket_pair()) {}
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;
  ~Decoder() {
    kill(process_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(process_, nullptr, 0));
  }

  // After `gone` the decoder is of no more use.
  Word try_job(std::string_view job) const {
    // Waits are counted and not timed, so that a pause of the whole machine ends no decoder.
    constexpr Duration kWait = 250ms;
    constexpr int kMostWaits = 10s / kWait;
    desk.put_message(job);
    desk.say(Word::job);
    for (int waits = 1; !desk.has_word_within(kWait); ++waits) {
      if (waits == kMostWaits) return Word::gone;
    }
    const Word word = desk.hear();
    if (word != Word::crashed && word != Word::slow && word != Word::killed)
      return word == Word::done ? word : Word::gone;
    desk.say(Word::restart);
    return word;
  }

  const Desk desk;
  // By slot: what its pictures share.
  std::array<std::weak_ptr<void>, kSlots> readers;

 private:
  Decoder(const Descriptor& memory, std::pair<Descriptor, Descriptor> sockets)
      : desk(memory, std::move(sockets.first)),
        process_(spawn_without_secrets(kCommand, memory, sockets.second)) {}

  pid_t process_;
};

namespace {

class Pool {
 public:
  void keep_ready(size_t count) {
    ready_ = count;
    try {
      for (; count > 0; --count) add_fresh();
    } catch (const std::system_error& failure) {
      spdlog::warn("{}", failure.what());
    }
  }
  bool is_used() const { return ready_ > 0; }

  // A decoder takes about 50 ms to start, so the next is started before it is needed.
  std::unique_ptr<Decoder> take() {
    while (true) {
      if (const std::scoped_lock lock(mutex_); idle_.size() >= (ready_ + 1) / 2) {
        auto warmest = std::move(idle_.back());
        idle_.pop_back();
        return warmest;
      }
      add_fresh();
    }
  }

  // An idle one keeps the memory of its pictures, so not all are kept.
  void give_back(std::unique_ptr<Decoder> decoder) {
    std::unique_ptr<Decoder> coldest;
    const std::scoped_lock lock(mutex_);
    idle_.push_back(std::move(decoder));
    if (idle_.size() <= 4 * ready_) return;
    coldest = std::move(idle_.front());
    idle_.pop_front();
  }

  std::atomic<size_t> threads = SIZE_MAX;
  DecodingLoad load;

 private:
  void add_fresh() {
    auto fresh = std::make_unique<Decoder>();
    const std::scoped_lock lock(mutex_);
    idle_.push_front(std::move(fresh));
  }

  std::atomic<size_t> ready_ = 0;
  std::mutex mutex_;
  // The warmest last.
  std::deque<std::unique_ptr<Decoder>> idle_;
};

// It is never destroyed, since threads may still mix at the exit. Decoders end when their sockets close.
Pool& pool() {
  static auto* const only = new Pool;
  return *only;
}

}  // namespace

void use_decoders(size_t count, size_t threads) {
  pool().threads = threads;
  pool().keep_ready(count);
}

bool are_busy_after(Duration cost) {
  const Time now(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
  return 2 * pool().load.add(now, cost) > static_cast<double>(pool().threads);
}

bool uses_decoders() { return pool().is_used(); }

Lease::Lease() : decoder_(pool().take()) {}

Lease::~Lease() {
  if (decoder_) pool().give_back(std::move(decoder_));
}

void Lease::persist(const std::function<Word()>& attempt) {
  const Word first = attempt();
  Word word = first == Word::done || first == Word::slow ? first : attempt();
  // That first word may have been the last of a dead decoder, so no fresh process has had the job yet.
  if (word == Word::gone && first != Word::gone) word = attempt();
  if (word == Word::slow) throw TooSlow();
  if (word == Word::crashed) throw Refusal(Code::malformed, "it crashes the decoder");
  if (word != Word::done)
    throw std::runtime_error("the decoder's process does not answer, was killed, or cannot use seccomp");
}

Word Lease::try_job(Job job, const Spent& spent) {
  static std::atomic<uint64_t> failures = 0;
  if (!decoder_) decoder_ = std::make_unique<Decoder>();
  for (size_t slot = 0; slot < kSlots; ++slot) {
    if (!decoder_->readers[slot].expired()) job.lent.push_back(slot);
  }
  const Word word = decoder_->try_job(wire::encode(job));
  if (word == Word::slow && spent) spent(Pace::most_for_a_chunk(job.media));
  if (word == Word::done && spent) {
    const std::string answer = decoder_->desk.message();
    spent(1us * wire::decode<decltype(Outcome::cost_us)>(std::string_view(answer)));
  }
  if (word == Word::done) return word;
  if (word == Word::gone) decoder_.reset();
  if (const uint64_t count = ++failures; std::has_single_bit(count))
    spdlog::warn("a decoder has crashed, hung or been killed ({} so far)", count);
  return word;
}

Outcome Lease::run(const Job& job, const Spent& spent) {
  persist([&] { return try_job(job, spent); });
  return outcome();
}

Outcome Lease::outcome() const {
  const std::string answer = decoder_->desk.message();
  auto outcome = wire::decode<Outcome>(std::string_view(answer));
  if (!outcome.damage.empty()) throw Refusal(Code::malformed, made_plain(outcome.damage));
  return outcome;
}

h264::Clip Lease::pictures(const Outcome& outcome) {
  if (outcome.pictures.empty() || outcome.pictures.size() > kSlots)
    throw Refusal(Code::malformed, "it gives the wrong number of pictures");
  h264::Clip clip;
  for (const Placed& placed : outcome.pictures) {
    h264::Picture& picture = clip.emplace_back(decoder_->desk.picture_at(placed));
    std::weak_ptr<void>& readers = decoder_->readers[placed.slot];
    std::shared_ptr<void> shared = readers.lock();
    if (!shared) readers = shared = std::make_shared<std::shared_ptr<void>>(picture.owner);
    picture.owner = std::move(shared);
  }
  return clip;
}

}  // namespace duelcast::decoding
