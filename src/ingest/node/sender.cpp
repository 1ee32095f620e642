#include "ingest/node/sender.h"

#include <spdlog/spdlog.h>

#include "common/feeds/devices.h"
#include "common/feeds/seats.h"

namespace duelcast::ingest {
namespace {

using How = command::LeaveSeat::How;

// Her desks answer within this time of her dial. What they tell later may be of a later device.
constexpr Duration kDesksAnswer = 2s;
constexpr Duration kOfferAgain = 500ms;
// Her other battles wait so long for one that is silent. A node that alone cannot reach it has let her go by
// then.
constexpr Duration kLongestDoubt = 5s;
// An encoder that still catches up after so long has timestamps that run fast.
constexpr Duration kLongestBacklog = 60s;

}  // namespace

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
  // It gets nothing that she has sent sooner, for the sake of another battle or of her break.
  Time barred_until = kLongAgo;
  // It has had a chunk since then.
  bool has_begun = false;
  // While the line may lack news: until when her other battles wait for that, and new ones.
  std::optional<Time> doubted_until;
  Time holds_offers_until;

 private:
  bool on_offer_answered(const SeatDevices& seat, const Battle& battle) override {
    return sender_.take_verdict(seat, battle);
  }

  void on_opened() override {
    if (line.media().codec != CodecKind::h264)
      return line.end({Code::unsupported, "a stream needs a battle whose codec is h264"});
    spdlog::info("host {} is on air in {}", sender_.grant_.host, to_string(line.battle()));
    // Its backlog is then from this battle's voting.
    has_begun = line.resumes();
    const Time opened = sender_.source_->now();
    output_ = sender_.output_for(line);
    output_->lines.emplace(&line, Output::Wishes{.terms = StreamTerms(line.media()),
                                                 .since = opened,
                                                 .on_starved = [this] { take_own_output(); }});
    output_->follow_wishes();
  }

  void hold_until(Time until) {
    barred_until = std::max(barred_until, until);
    Time& since = output_->lines.at(&line).since;
    since = std::max(since, until);
  }

  // A new one has no picture yet, so it airs her voice under a black one.
  void take_own_output() {
    const auto shared = std::exchange(output_, sender_.new_output(line.media()));
    output_->lines.insert(shared->lines.extract(&line));
    output_->follow_wishes();
  }

  void on_chunk_answered(uint32_t number, const Error& answer,
                         const stage::FeedLine::Advice& advice) override {
    Output::Wishes& wishes = output_->lines.at(&line);
    if (answer.code != Code::ok) output_->note_loss(number);
    wishes.spare = advice.spare;
    if (advice.index) wishes.offset = *advice.index - number;
    output_->follow_wishes();
  }

  void on_rung(size_t rung) override {
    output_->lines.at(&line).rung = rung;
    output_->follow_wishes();
  }

  void on_moderation(bool blanked, bool /*muted*/) override {
    output_->lines.at(&line).terms.note_blanked(blanked);
    sender_.apply_bars();
    output_->follow_wishes();
  }

  Time on_lifting(bool of_picture) override {
    const Time safe = sender_.source_->now() + kEncodingTime;
    sender_.note_bar(line);
    if (of_picture) output_->lines.at(&line).unblanked = safe;
    return safe;
  }

  // The chunk's answer comes next.
  void on_mixing(const stage::FeedMixing& mixing) override {
    output_->lines.at(&line).terms.note(mixing, sender_.source_->now());
  }

  void on_ended(const Error& why) override {
    // An encoder that is off the air there learns of the bar's end only by asking again.
    if (line.under_a_bar()) sender_.note_bar(line, output_ ? 0s : 2 * seats::kRepeat);
    stop();
    sender_.on_feed_ended(line, why);
  }

  void stop() {
    if (output_) output_->lines.erase(&line);
    output_.reset();
  }

  friend class Sender;

  Sender& sender_;
  std::shared_ptr<Output> output_;
};

Sender::Sender(Surroundings& surroundings, Grant grant, SenderProtocol protocol,
               std::unique_ptr<ChunkSource> source)
    : surroundings_(surroundings),
      grant_(std::move(grant)),
      protocol_(protocol),
      dial_{devices::id_of(grant_, protocol), surroundings.node.world().random() | 1U},
      connected_(surroundings.node.now()),
      source_(std::move(source)) {}

Sender::~Sender() = default;

void Sender::on_first_picture() {
  if (std::exchange(has_picture_, true)) return;
  // An encoder that she has never used is her choice, so she has left all that came before it.
  if (devices::find(known_, dial_.encoder) == nullptr) {
    is_new_ = true;
    Devices news = earlier_;
    for (KnownEncoder& other : news.encoders) other.left = true;
    news.encoders.push_back({dial_.encoder, protocol_, grant_.battle.has_value()});
    devices::merge(known_, news);
  }
  devices::find(known_, dial_.encoder)->expires = grant_.expires;
  surroundings_.on_change(*this);
}

void Sender::on_chunk(uint64_t output, const ChunkSource::Chunk& chunk) {
  transcoded_share_.note(chunk.hindrance == Hindrance::none);
  apply_bars();
  for (const auto& airing : airings_) {
    const bool is_for_it = airing->output_ && airing->output_->number == output;
    if (!is_for_it) continue;
    // It may be from her break, or from under a bar in a battle that this connection has never seen.
    airing->has_begun |= chunk.is_dated || surroundings_.node.now() > connected_ + kLongestBacklog;
    airing->has_begun &= chunk.sent >= airing->barred_until;
    if (!chunk.is_dated && !airing->has_begun) airing->hold_until(chunk.sent + 1us);
    if (chunk.sent >= airing->barred_until) continue;
    airing->line.drop_chunks();
    airing->line.keep_seat();
  }
  const auto found = std::ranges::find_if(
      airings_, [&](const auto& airing) { return airing->output_ && airing->output_->number == output; });
  // The copy keeps an output whose last line leaves it meanwhile.
  if (found != airings_.end()) std::shared_ptr((*found)->output_)->deliver(chunk);
}

void Sender::note_bar(const stage::FeedLine& line, Duration may_last) {
  if (bars_.empty()) read_battles();
  bars_.note(line, source_->now() + may_last + kEncodingTime);
}

// A battle that it has lost touch with may have barred her, or taken her off the air.
void Sender::note_doubts() {
  Node& node = surroundings_.node;
  const auto open_lines =
      std::ranges::count_if(airings_, [](const auto& airing) { return airing->line.open(); });
  const bool is_in_touch = std::ranges::any_of(
      airings_, [](const auto& airing) { return airing->line.open() && !airing->line.is_cut_off(); });
  for (const auto& airing : airings_) {
    std::optional<Time>& until = airing->doubted_until;
    if (!airing->line.may_lack_news()) {
      until.reset();
      continue;
    }
    if (!until || node.hearing().deaf()) airing->holds_offers_until = node.now() + kLongestDoubt;
    // The wait rests while her other battles are out of touch too, and never begins again.
    if (!until || (node.now() < *until && !is_in_touch && open_lines > 1)) until = node.now() + kLongestDoubt;
    if (node.now() < *until) note_bar(airing->line);
  }
}

void Sender::apply_bars() {
  note_doubts();
  for (const auto& airing : airings_) {
    if (!airing->line.over() && airing->line.under_a_bar()) note_bar(airing->line);
  }
  for (const auto& airing : airings_) {
    if (airing->output_) airing->hold_until(bars_.until(airing->line, surroundings_.node.now()));
  }
}

// Only a reading tells which of them are lobbies.
void Sender::read_battles() {
  for (const auto& airing : airings_) {
    if (airing->line.open() && !airing->line.seen_started()) airing->line.read_battle();
  }
}

void Sender::learn(const Devices& known) {
  if (surroundings_.node.now() < connected_ + kDesksAnswer) devices::merge(earlier_, known);
  const bool was_left = is_left();
  devices::merge(known_, known);
  devices::trim(known_, dial_.encoder);
  // A redial seems new only until her desks have answered.
  was_chosen_ |= is_new_ && !grant_.battle && !is_left();
  if (was_left || !is_left()) return;
  if (!was_chosen_)
    spdlog::info("host {} had left this encoder, so it stays off the air until she picks it", grant_.host);
  give_way();
}

bool Sender::take_verdict(const SeatDevices& seat, const Battle& battle) {
  learn(grant_.battle ? seat.known : devices::for_other_battles(seat.known));
  const bool is_spare = devices::standing(seat, dial_, battle) == devices::Standing::spare;
  if (!std::exchange(is_spare_, is_spare) && is_spare)
    spdlog::info("host {} sends on another connection with this token, so this one is its spare",
                 grant_.host);
  const bool is_live = seat.holder == dial_ && !is_left();
  was_chosen_ |= is_live;
  return is_live;
}

bool Sender::is_left() const { return devices::has_left(known_, dial_); }

void Sender::offer(const BattleId& battle) {
  const Node& node = surroundings_.node;
  for (const auto& airing : airings_) since_ = std::max(since_, airing->line.since());
  std::erase_if(airings_, [](const auto& airing) { return airing->line.over(); });
  if (ending_ || std::ranges::count(battles(), battle) > 0) return;
  note_doubts();
  const bool is_sure = node.now() >= offers_from_ && std::ranges::none_of(airings_, [&](const auto& airing) {
                         return airing->doubted_until && node.now() < airing->holds_offers_until;
                       });
  const bool may_air = has_picture_ && source_->silence() < devices::kSilence && is_sure;
  if ((!may_air && !grant_.battle) || !is_time_to_offer(battle)) return;
  stage::FeedLine& line = airings_.emplace_back(std::make_shared<Airing>(*this))->line;
  // A token for one battle must not outlast that.
  if (!may_air) return line.look_at(battle);
  line.offer_as(dial_, known_);
  line.start(battle, since_, (node.now() - connected_) / 1ms);
}

// A spare lets its twin get to each new battle first.
bool Sender::is_time_to_offer(const BattleId& battle) {
  const Time now = surroundings_.node.now();
  std::erase_if(next_offers_, [now](const auto& each) { return each.second < now - 5 * seats::kRepeat; });
  Time& next = next_offers_.try_emplace(battle, is_spare_ ? now + devices::kSilence : now).first->second;
  if (now < next) return false;
  if (has_picture_) next = now + kOfferAgain;
  return true;
}

// Any number of lobbies may wait for her, so beyond the first few battles a lobby shares the newest encoder.
std::shared_ptr<Output> Sender::output_for(const stage::FeedLine& line) {
  constexpr size_t kOwnEncoders = 3;
  std::set<const Output*> outputs;
  std::shared_ptr<Output> newest;
  for (const auto& airing : airings_) {
    if (!airing->output_) continue;
    outputs.insert(airing->output_.get());
    if (airing->line.media() == line.media()) newest = airing->output_;
  }
  if (newest && outputs.size() >= kOwnEncoders && !line.seen_voting()) return newest;
  return new_output(line.media());
}

std::shared_ptr<Output> Sender::new_output(const Media& media) {
  return std::make_shared<Output>(*source_, ++outputs_, media, grant_.host, surroundings_.counts);
}

// Otherwise she may be seated again, there or elsewhere.
void Sender::on_feed_ended(const stage::FeedLine& line, const Error& why) {
  if (ending_) return;
  if (why.code == Code::displaced && line.since() != 0) {
    // It has dialled another node, as it was asked to.
    is_spare_ |= moving_;
    if (!is_left()) offers_from_ = surroundings_.node.now() + kDesksAnswer;
    give_way();
  }
  if (grant_.battle && (line.barred() || why.code == Code::ended || why.code == Code::unsupported))
    return end(why);
  end_if_replaced();
}

void Sender::give_way() {
  const KnownEncoder* own = devices::find(known_, dial_.encoder);
  const uint64_t newest = devices::newest(known_);
  const bool knows_when = own != nullptr && own->since != 0 && newest > own->since;
  for (const auto& airing : airings_) airing->line.give_way(knows_when ? newest : UINT64_MAX);
}

void Sender::look_after() {
  apply_bars();
  bars_.forget(source_->now() - 2 * seats::kRepeat);
  if (!bars_.empty()) read_battles();
  if (is_left()) give_way();
  for (const auto& airing : airings_) {
    if (moving_) airing->line.leave(How::soon);
  }
  end_if_replaced();
}

// The encoder then tells her what has happened. If it dials again it stays connected, as it would only dial
// once more.
void Sender::end_if_replaced() {
  if (was_chosen_ && stands_by() && !on_air())
    end({Code::displaced, "a newer connection of this host has taken over"});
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

void Sender::ask_to_move() {
  moving_ = true;
  source_->ask_to_move();
  look_after();
}

void Sender::end(const Error& why) {
  if (ending_) return;
  ending_ = why;
  source_->close(why);
  for (const auto& airing : airings_) {
    airing->line.leave(How::gone);
    airing->line.end(why);
  }
  for (const auto& [battle, next] : next_offers_)
    surroundings_.lines.withdraw(battle, grant_.host, dial_.connection);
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

bool Sender::airs_in(const BattleId& battle) {
  apply_bars();
  return std::ranges::any_of(airings_, [&](const auto& airing) {
    return airing->line.open() && airing->line.battle() == battle && airing->barred_until < source_->now();
  });
}

}  // namespace duelcast::ingest
