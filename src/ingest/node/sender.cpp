#include "ingest/node/sender.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "ingest/media/source.h"

namespace duelcast::ingest {
namespace {

constexpr Duration kSilentAfter = 2s;
// By then the last picture of a device that has gone has left its tile.
constexpr Duration kGoneAfter = 4s;
// In this time a device that is live finds a new battle.
constexpr Duration kRedialsWait = 2500ms;

}  // namespace

// Stands for an encoder in the transcoder, which makes a sender's chunks for one battle, or for several that
// have the same media.
class Sender::Maker {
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

  Maker(Sender& sender, const Media& media) : number(++sender.makers_), transcoder_(*sender.transcoder_) {
    transcoder_.order(transcoding::Start{number, media});
  }
  Maker(const Maker&) = delete;
  Maker& operator=(const Maker&) = delete;
  ~Maker() { transcoder_.order(transcoding::Stop{number}); }

  // The chunks must be large and early enough for every battle.
  void follow_wishes() {
    const size_t rung = std::ranges::max(std::views::values(lines), {}, &Wishes::rung).rung;
    const Duration spare = std::ranges::min(std::views::values(lines), {}, &Wishes::spare).spare;
    // They can suit only one battle's counts of frames, and the later one is mostly a lobby.
    const Index offset = std::ranges::min(std::views::values(lines), {}, &Wishes::since).offset;
    const transcoding::Advice advice{number, static_cast<uint8_t>(rung), spare.count(), offset};
    if (advice != advised_) transcoder_.order(advice);
    advised_ = advice;
  }

  void deliver(const transcoding::Made& made) {
    constexpr Duration kStillAfter = 500ms;
    const Time now = steady_now();
    const Time sent = began_ + Duration(std::min<uint64_t>(made.oldest_us, (now - began_).count()));
    // A spare time counts for one chunk.
    advised_.spare_us = 0;
    if (sent != picture_sent_) picture_changed_ = now;
    picture_sent_ = sent;
    // A starved line leaves the map.
    for (const auto& [line, wishes] : std::map(lines)) {
      if (sent >= wishes.since) {
        if (made.chunk.size() <= line->media().max_chunk_bytes()) line->send(made.number, made.chunk);
      } else if (now >= picture_changed_ + kStillAfter) {
        wishes.on_starved();
      }
    }
  }

  const uint64_t number;
  // All are open.
  std::map<stage::FeedLine*, Wishes> lines;

 private:
  Transcoder& transcoder_;
  const Time began_ = steady_now();
  transcoding::Advice advised_{number};
  Time picture_sent_ = kLongAgo;
  Time picture_changed_ = kLongAgo;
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
    const auto shared = std::exchange(maker_, std::make_shared<Maker>(sender_, line.media()));
    maker_->lines.insert(shared->lines.extract(&line));
    maker_->follow_wishes();
  }

  void on_chunk_answered(uint32_t number, const Error& /*answer*/,
                         const stage::FeedLine::Advice& advice) override {
    sender_.take_as_chosen();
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
  surroundings_.discard(std::move(transcoder_));
}

void Sender::start(std::shared_ptr<Pipe> pipe, const char* format) {
  pipe_ = std::move(pipe);
  const auto listener = [post = surroundings_.post, weak = weak_from_this()](transcoding::Report report) {
    post([weak, report = std::move(report)] {
      if (const auto self = weak.lock(); self && !self->ending_)
        std::visit([&](const auto& each) { self->take(each); }, report);
    });
  };
  try {
    transcoder_ = std::make_shared<Transcoder>(pipe_, format, listener);
    pulse();
  } catch (const std::system_error& error) {
    end({Code::overloaded, std::string("this ingest node cannot take the stream: ") + error.what()});
  }
}

void Sender::pulse() {
  constexpr Duration kEvery = 250ms;
  // Pulses are counted and not timed, so that a pause of the whole machine ends no stream.
  constexpr int kMostUnanswered = 10s / kEvery;
  pulse_.set_in(kEvery);
  ++unanswered_pulses_;
  if (unanswered_pulses_ > kMostUnanswered) return transcoder_->stop();
  pipe_->check_on_sender();
  transcoder_->order(transcoding::Pulse{(steady_now() - pipe_->answered()).count()});
}

void Sender::take(const transcoding::FirstPicture& /*news*/) {
  if (has_picture_) return;
  has_picture_ = true;
  surroundings_.on_change(*this);
}

void Sender::take(const transcoding::Made& made) {
  const auto found = std::ranges::find_if(
      airings_, [&](const auto& airing) { return airing->maker_ && airing->maker_->number == made.encoder; });
  // The copy keeps a maker whose last line leaves it meanwhile.
  if (found != airings_.end()) std::shared_ptr((*found)->maker_)->deliver(made);
}

void Sender::take(const transcoding::Counts& counts) {
  if (!transcoder_->is_reader_stuck()) unanswered_pulses_ = 0;
  surroundings_.troubles.losses += counts.losses;
  surroundings_.troubles.sound_gaps += counts.sound_gaps;
  surroundings_.troubles.frames_left_out += counts.frames_left_out;
}

void Sender::offer(const BattleId& battle) {
  for (const auto& airing : airings_) since_ = std::max(since_, airing->line.since());
  std::erase_if(airings_, [](const auto& airing) { return airing->line.over(); });
  const bool fed =
      std::ranges::any_of(airings_, [&](const auto& airing) { return airing->line.battle() == battle; });
  if (fed || !has_picture_ || displaced_ || ending_) return;
  const Time now = surroundings_.node.now();
  if (redialled_ && now < first_offers_.try_emplace(battle, now).first->second + kRedialsWait) return;
  if (too_new_to_yield()) return;
  const auto airing = airings_.emplace_back(std::make_shared<Airing>(*this));
  if (redialled_) airing->line.yield_to_others();
  airing->line.start(battle, since_, (now - connected_) / 1ms);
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
  if (newest && makers.size() >= kOwnEncoders && !line.seen_voting()) return newest;
  return std::make_shared<Maker>(*this, line.media());
}

// Otherwise she may be seated again, there or elsewhere.
void Sender::on_feed_ended(const stage::FeedLine& line, const Error& why) {
  const bool has_no_other_battle =
      grant_.battle && (line.barred() || why.code == Code::ended || why.code == Code::unsupported);
  if (why.code == Code::displaced && !displaced_ && !ending_) {
    displaced_ = why;
    give_way_if_displaced();
  }
  if (displaced_ && !redialled_ && !on_air()) end(*displaced_);
  if (has_no_other_battle) end(why);
}

void Sender::note_redial() {
  if (!redialled_)
    spdlog::info("host {} had left this encoder, so it yields to any other device", grant_.host);
  redialled_ = true;
}

Duration Sender::silence() const { return steady_now() - std::max(transcoder_->heard(), pipe_->answered()); }

bool Sender::sends() const { return has_picture_ && silence() < kSilentAfter; }

bool Sender::fell_silent_by(Time then) const {
  constexpr Duration kUnderWay = 500ms;
  return !sends() && surroundings_.node.now() - silence() < then + kUnderWay;
}

bool Sender::too_new_to_yield() const {
  return redialled_ && surroundings_.node.now() < connected_ + kGoneAfter;
}

void Sender::displace() {
  displaced_ = {Code::displaced, "a newer connection of this host has taken over"};
  for (const auto& airing : airings_) airing->line.end(*displaced_);
  if (!redialled_) end(*displaced_);
}

bool Sender::check_no_voting_but_in(const std::vector<BattleId>& excepted) {
  constexpr Duration kReadingHolds = 1500ms;
  bool none = true;
  for (const auto& airing : airings_) {
    stage::FeedLine& line = airing->line;
    if (line.over() || std::ranges::count(excepted, line.battle()) > 0) continue;
    if (line.open()) line.read_battle();
    none &= line.seen_not_voting() > surroundings_.node.now() - kReadingHolds;
  }
  return none;
}

void Sender::give_way_if_displaced() {
  if (!displaced_) return;
  for (const auto& airing : airings_) airing->line.give_way();
}

void Sender::ask_to_move() const { pipe_->ask_to_move(); }

void Sender::end(const Error& why) {
  if (ending_) return;
  ending_ = why;
  pipe_->close(why);
  for (const auto& airing : airings_) airing->line.end(why);
  surroundings_.on_change(*this);
}

bool Sender::on_air() const {
  return std::ranges::any_of(airings_, [](const auto& airing) { return airing->line.open(); });
}

bool Sender::has_battle_to_finish(Time then) const {
  return std::ranges::any_of(airings_, [then](const auto& airing) {
    return airing->line.open() && (airing->offered <= then || airing->line.seen_voting());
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
