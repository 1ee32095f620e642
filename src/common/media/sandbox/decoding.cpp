#include "common/media/sandbox/decoding.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/wire.h"
#include "common/media/h264/chunk.h"
#include "common/media/sandbox/desk.h"
#include "common/media/sandbox/sandbox.h"
#include "common/media/sound/host_track.h"

namespace duelcast::decoding {
namespace {

// The node's end of a decoder. Nothing that it gives is trusted.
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
    if (word != Word::crashed && word != Word::killed) return word == Word::done ? word : Word::gone;
    desk.say(Word::restart);
    return word;
  }

  const Desk desk;

 private:
  Decoder(const Descriptor& memory, std::pair<Descriptor, Descriptor> sockets)
      : desk(memory, std::move(sockets.first)),
        process_(spawn_without_secrets(kCommand, memory, sockets.second)) {}

  pid_t process_;
};

class Decoders {
 public:
  void add(std::unique_ptr<Decoder> decoder) {
    const std::scoped_lock lock(mutex_);
    if (decoder) idle_.push_back(std::move(decoder));
  }

  std::unique_ptr<Decoder> take() {
    if (const std::scoped_lock lock(mutex_); !idle_.empty()) {
      auto warmest = std::move(idle_.back());
      idle_.pop_back();
      return warmest;
    }
    return std::make_unique<Decoder>();
  }

  std::atomic<bool> used = false;

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<Decoder>> idle_;
};

// It is never destroyed, since threads may still mix at the exit. Decoders end when their sockets close.
Decoders& decoders() {
  static auto* const all = new Decoders;
  return *all;
}

// A decoder that one thread has to itself.
class Lease {
 public:
  Lease() = default;
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  ~Lease() { decoders().add(std::move(decoder_)); }

  // Every mixer must make the same bytes, so only the crash of a fresh process is blamed on the input.
  Outcome run(const Job& job) {
    const std::string message = wire::encode(job);
    const Word first = attempt(message);
    Word word = first == Word::done ? first : attempt(message);
    // That first word may have been the last of a dead decoder, so no fresh process has had the job yet.
    if (word == Word::gone && first != Word::gone) word = attempt(message);
    if (word == Word::crashed) throw Refusal(Code::malformed, "it crashes the decoder");
    if (word != Word::done)
      throw std::runtime_error("the decoder's process has hung, was killed, or cannot use seccomp");
    const std::string answer = desk().message();
    auto outcome = wire::decode<Outcome>(std::string_view(answer));
    if (!outcome.damage.empty()) throw Refusal(Code::malformed, made_plain(outcome.damage));
    return outcome;
  }

  const Desk& desk() const { return decoder_->desk; }

 private:
  Word attempt(std::string_view job) {
    static std::atomic<uint64_t> failures = 0;
    if (!decoder_) decoder_ = std::make_unique<Decoder>();
    const Word word = decoder_->try_job(job);
    if (word == Word::done) return word;
    if (word == Word::gone) decoder_.reset();
    if (const uint64_t count = ++failures; std::has_single_bit(count))
      spdlog::warn("a decoder has crashed, hung or been killed ({} so far)", count);
    return word;
  }

  std::unique_ptr<Decoder> decoder_ = decoders().take();
};

}  // namespace

void use_decoders(size_t count) {
  decoders().used = true;
  try {
    for (; count > 0; --count) decoders().add(std::make_unique<Decoder>());
  } catch (const std::system_error& failure) {
    spdlog::warn("{}", failure.what());
  }
}

void pictures_of(const Media& media, std::string_view chunk, size_t shown, bool held,
                 const std::function<void(const h264::Picture&)>& take) {
  if (!decoders().used) return h264::decode_chunk(media, chunk, shown, held, take);
  Lease lease;
  const auto sizes =
      lease.run({held ? Job::Kind::held_picture : Job::Kind::pictures, media, shown, chunk}).pictures;
  if (sizes.empty() || sizes.size() > shown)
    throw Refusal(Code::malformed, "it gives the wrong number of pictures");
  size_t offset = 0;
  for (const auto& [width, height] : sizes) take(lease.desk().picture_at(offset, width, height).copy());
}

sound::Samples sound_of(const Media& media, std::string_view track) {
  if (!decoders().used) return sound::decode_host_track(media, track);
  const std::string bytes = Lease().run({Job::Kind::sound, media, 0, track}).sound;
  sound::Samples samples(sound::span_size(media));
  bytes.copy(reinterpret_cast<char*>(samples.data()), samples.size() * sizeof samples[0]);
  return samples;
}

}  // namespace duelcast::decoding
