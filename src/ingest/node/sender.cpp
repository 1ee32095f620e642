#include "ingest/node/sender.h"

#include <spdlog/spdlog.h>

#include "common/media/feed_size.h"
#include "ingest/media/chunker.h"
#include "ingest/media/playout.h"

namespace duelcast::ingest {
namespace {

// A battle, and the next one while the first shows its result. Each costs an encoder.
constexpr size_t kMostAirings = 3;

}  // namespace

// The sender's feed to one battle, with the thread that makes its chunks.
class Sender::Airing final : stage::FeedLine::Listener, public std::enable_shared_from_this<Airing> {
 public:
  explicit Airing(Sender& sender) : line(sender.surroundings_.lines, sender.grant_, *this), sender_(sender) {}
  ~Airing() override { stop(); }

  stage::FeedLine line;

 private:
  struct Maker {
    std::atomic<size_t> rung = kRungs - 1;
    std::atomic<Duration> spare{};
    std::jthread thread;
  };

  void on_opened() override {
    const Media media = line.media();
    if (media.codec != CodecKind::h264)
      return line.end({Code::unsupported, "a stream needs a battle whose codec is h264"});
    sender_.since_ = std::max(sender_.since_, line.since());
    spdlog::info("host {} is on air in {}", sender_.grant_.host, to_string(line.battle()));
    maker_ = std::make_shared<Maker>();
    maker_->thread =
        std::jthread([media, &rung = maker_->rung, &spare = maker_->spare, stream = sender_.stream_,
                      weak = weak_from_this(), post = sender_.surroundings_.post,
                      troubles = sender_.surroundings_.troubles](const std::stop_token& stop) {
          try {
            Playout playout(stream);
            Chunker chunker(playout, media, troubles);
            while (const auto chunk = chunker.next(feed_size_for(media, rung), stop)) {
              chunker.advise(spare.exchange(0us));
              post([weak, chunk] {
                if (const auto self = weak.lock(); self && self->line.open()) self->line.send(0, *chunk);
              });
            }
          } catch (const Refusal& refusal) {
            stream->end(refusal.error());
          } catch (const std::bad_alloc&) {
            stream->end({Code::overloaded, "there is no memory for the stream"});
          }
        });
  }

  void on_chunk_answered(uint32_t /*number*/, const Error& /*answer*/, Duration spare) override {
    maker_->spare = spare;
  }
  void on_rung(size_t rung) override { maker_->rung = rung; }

  void on_ended(const Error& why) override {
    stop();
    sender_.on_feed_ended(why);
  }

  void stop() {
    if (!maker_) return;
    maker_->thread.request_stop();
    sender_.surroundings_.discard(std::move(maker_));
  }

  Sender& sender_;
  std::shared_ptr<Maker> maker_;
};

Sender::Sender(Surroundings& surroundings, Grant grant)
    : surroundings_(surroundings), grant_(std::move(grant)), connected_(surroundings.node.now()) {}

Sender::~Sender() {
  airings_.clear();
  surroundings_.discard(std::move(stream_));
}

void Sender::start(std::shared_ptr<Pipe> pipe, const char* format) {
  pipe_ = pipe;
  auto demuxer = std::make_unique<Demuxer>(std::move(pipe), format);
  const auto on_node = [post = surroundings_.post, weak = weak_from_this()](auto work) {
    post([weak, work] {
      if (const auto self = weak.lock(); self && !self->ending_) work(*self);
    });
  };
  const auto on_first_picture = [on_node] {
    on_node([](Sender& self) {
      self.has_picture_ = true;
      self.surroundings_.on_change(self);
    });
  };
  const auto on_end = [on_node](const Error& why) { on_node([why](Sender& self) { self.end(why); }); };
  stream_ = std::make_shared<LiveStream>(
      std::move(demuxer), LiveStream::Options{true, on_first_picture, on_end, surroundings_.troubles});
  stream_->start();
}

void Sender::offer(const BattleId& battle) {
  std::erase_if(airings_, [](const auto& airing) { return airing->line.over(); });
  const bool fed =
      std::ranges::any_of(airings_, [&](const auto& airing) { return airing->line.battle() == battle; });
  if (fed || !has_picture_ || ending_ || airings_.size() == kMostAirings) return;
  const auto airing = airings_.emplace_back(std::make_shared<Airing>(*this));
  airing->line.start(battle, since_, (surroundings_.node.now() - connected_) / 1ms);
}

// Otherwise she may be seated again, there or elsewhere.
void Sender::on_feed_ended(const Error& why) {
  const bool has_no_other_battle =
      grant_.battle && (why.code == Code::ended || why.code == Code::unsupported);
  if (why.code == Code::displaced || has_no_other_battle) end(why);
}

void Sender::ask_to_move() const {
  if (const auto pipe = pipe_.lock()) pipe->ask_to_move();
}

void Sender::end(const Error& why) {
  if (ending_) return;
  ending_ = why;
  stream_->end(why);
  for (const auto& airing : airings_) airing->line.end(why);
  surroundings_.on_change(*this);
}

bool Sender::on_air() const {
  return std::ranges::any_of(airings_, [](const auto& airing) { return airing->line.open(); });
}

bool Sender::feeds(const BattleId& battle) const {
  return std::ranges::any_of(
      airings_, [&](const auto& airing) { return airing->line.open() && airing->line.battle() == battle; });
}

}  // namespace duelcast::ingest
