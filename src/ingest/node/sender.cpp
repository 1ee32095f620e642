#include "ingest/node/sender.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/media/feed_size.h"
#include "ingest/media/chunker.h"
#include "ingest/media/playout.h"

namespace duelcast::ingest {

// The thread that makes a sender's chunks for one battle, or for several that have the same media.
class Sender::Maker : public std::enable_shared_from_this<Maker> {
 public:
  // What one battle's stage asks of the chunks.
  struct Wishes {
    size_t rung = kRungs - 1;
    Duration spare{};
    // See Chunker::align.
    Index offset = 0;
    // It must get nothing that she sent before this.
    Time since = kLongAgo;
    // The chunks hold a still picture from before `since`, so the line would get none until she moves.
    std::function<void()> on_starved{};
  };

  explicit Maker(Surroundings& surroundings) : surroundings_(surroundings) {}
  Maker(const Maker&) = delete;
  Maker& operator=(const Maker&) = delete;
  ~Maker() {
    work_->thread.request_stop();
    surroundings_.discard(std::move(work_));
  }

  void start(const std::shared_ptr<LiveStream>& stream, const Media& media) {
    work_->thread = std::jthread([media, stream, &rung = work_->rung, &spare = work_->spare,
                                  &offset = work_->offset, weak = weak_from_this(), post = surroundings_.post,
                                  troubles = surroundings_.troubles](const std::stop_token& stop) {
      try {
        Playout playout(stream);
        Chunker chunker(playout, media, troubles);
        while (const auto chunk = chunker.next(feed_size_for(media, rung), stop)) {
          chunker.advise(spare.exchange(0us));
          chunker.align(offset);
          post([weak, chunk, number = chunker.number(), sent = playout.oldest_taken()] {
            if (const auto self = weak.lock()) self->deliver(number, *chunk, sent);
          });
        }
      } catch (const Refusal& refusal) {
        stream->end(refusal.error());
      } catch (const std::bad_alloc&) {
        stream->end({Code::overloaded, "there is no memory for the stream"});
      }
    });
  }

  // The chunks must be large and early enough for every battle.
  void follow_wishes() {
    work_->rung = std::ranges::max(std::views::values(lines), {}, &Wishes::rung).rung;
    work_->spare = std::ranges::min(std::views::values(lines), {}, &Wishes::spare).spare;
    // They can suit only one battle's counts of frames, and the later one is mostly a lobby.
    work_->offset = std::ranges::min(std::views::values(lines), {}, &Wishes::since).offset;
  }

  // All are open.
  std::map<stage::FeedLine*, Wishes> lines;

 private:
  struct Work {
    std::atomic<size_t> rung = kRungs - 1;
    std::atomic<Duration> spare{};
    std::atomic<Index> offset = 0;
    std::jthread thread;
  };

  void deliver(uint32_t number, const Bytes& chunk, Time sent) {
    constexpr Duration kStillAfter = 500ms;
    const Time now = steady_now();
    if (sent != picture_sent_) picture_changed_ = now;
    picture_sent_ = sent;
    // A starved line leaves the map.
    for (const auto& [line, wishes] : std::map(lines)) {
      if (sent >= wishes.since) {
        line->send(number, chunk);
      } else if (now >= picture_changed_ + kStillAfter) {
        wishes.on_starved();
      }
    }
  }

  Surroundings& surroundings_;
  Time picture_sent_ = kLongAgo;
  Time picture_changed_ = kLongAgo;
  std::shared_ptr<Work> work_ = std::make_shared<Work>();
};

// The sender's feed to one battle.
class Sender::Airing final : stage::FeedLine::Listener {
 public:
  explicit Airing(Sender& sender)
      : line(sender.surroundings_.lines, sender.grant_, *this),
        offered(sender.surroundings_.node.now()),
        sender_(sender) {}
  ~Airing() override { stop(); }

  stage::FeedLine line;
  const Time offered;

 private:
  void on_opened() override {
    if (line.media().codec != CodecKind::h264)
      return line.end({Code::unsupported, "a stream needs a battle whose codec is h264"});
    spdlog::info("host {} is on air in {}", sender_.grant_.host, to_string(line.battle()));
    const Time opened = steady_now();
    maker_ = sender_.maker_for(line);
    maker_->lines[&line] = {.since = opened, .on_starved = [this] { take_own_maker(); }};
    maker_->follow_wishes();
  }

  // A new one has no picture yet, so it airs her voice under a black one.
  void take_own_maker() {
    const auto shared = std::exchange(maker_, std::make_shared<Maker>(sender_.surroundings_));
    maker_->lines.insert(shared->lines.extract(&line));
    maker_->follow_wishes();
    maker_->start(sender_.stream_, line.media());
  }

  void on_chunk_answered(uint32_t number, const Error& /*answer*/,
                         const stage::FeedLine::Advice& advice) override {
    Maker::Wishes& wishes = maker_->lines.at(&line);
    wishes.spare = advice.spare;
    if (advice.index) wishes.offset = *advice.index - number;
    maker_->follow_wishes();
  }

  void on_rung(size_t rung) override {
    maker_->lines.at(&line).rung = rung;
    maker_->follow_wishes();
  }

  void on_ended(const Error& why) override {
    stop();
    sender_.on_feed_ended(line, why);
  }

  void stop() {
    if (maker_) maker_->lines.erase(&line);
    maker_.reset();
  }

  friend class Sender;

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
  for (const auto& airing : airings_) since_ = std::max(since_, airing->line.since());
  std::erase_if(airings_, [](const auto& airing) { return airing->line.over(); });
  const bool fed =
      std::ranges::any_of(airings_, [&](const auto& airing) { return airing->line.battle() == battle; });
  if (fed || !has_picture_ || displaced_ || ending_) return;
  const auto airing = airings_.emplace_back(std::make_shared<Airing>(*this));
  airing->line.start(battle, since_, (surroundings_.node.now() - connected_) / 1ms);
}

// Any number of lobbies may wait for her, so beyond the first few battles a lobby shares the newest encoder.
std::shared_ptr<Sender::Maker> Sender::maker_for(const stage::FeedLine& line) {
  constexpr size_t kOwnEncoders = 3;
  std::set<const Maker*> makers;
  std::shared_ptr<Maker> newest;
  for (const auto& airing : airings_) {
    if (!airing->maker_) continue;
    makers.insert(airing->maker_.get());
    if (airing->line.media() == line.media()) newest = airing->maker_;
  }
  if (newest && makers.size() >= kOwnEncoders && !line.opened_while_voting()) return newest;
  auto maker = std::make_shared<Maker>(surroundings_);
  maker->start(stream_, line.media());
  return maker;
}

// Otherwise she may be seated again, there or elsewhere.
void Sender::on_feed_ended(const stage::FeedLine& line, const Error& why) {
  const bool has_no_other_battle =
      grant_.battle && (line.barred() || why.code == Code::ended || why.code == Code::unsupported);
  if (why.code == Code::displaced && !displaced_ && !ending_) {
    displaced_ = why;
    give_way_if_displaced();
  }
  if (displaced_ && !on_air()) end(*displaced_);
  if (has_no_other_battle) end(why);
}

void Sender::give_way_if_displaced() {
  if (!displaced_) return;
  for (const auto& airing : airings_) airing->line.give_way();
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

bool Sender::has_battle_to_finish(Time then) const {
  return std::ranges::any_of(airings_, [then](const auto& airing) {
    return airing->line.open() && (airing->offered <= then || airing->line.opened_while_voting());
  });
}

std::vector<BattleId> Sender::battles() const {
  std::vector<BattleId> battles;
  for (const auto& airing : airings_) {
    if (!airing->line.over()) battles.push_back(airing->line.battle());
  }
  return battles;
}

bool Sender::feeds(const BattleId& battle) const {
  return std::ranges::any_of(
      airings_, [&](const auto& airing) { return airing->line.open() && airing->line.battle() == battle; });
}

}  // namespace duelcast::ingest
