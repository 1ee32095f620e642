#include "common/feeds/feed_line.h"

#include <absl/strings/str_cat.h>

#include "common/battles/rules.h"
#include "common/battles/unlisted.h"
#include "common/feeds/devices.h"
#include "common/media/codec.h"
#include "common/media/tracks.h"
#include "contracts/model/deadlines.h"
#include "contracts/placement/homes.h"

namespace duelcast::stage {
namespace {

constexpr Duration kStartDeadline = 3s;
constexpr Duration kSequelRetry = 1s;
// Beyond both, a further chunk supersedes the oldest. That answer is a sign of life, so it must not come
// before a host has had the time to leave an edge that has lost the stage.
constexpr size_t kMaxUnsaved = 4;
constexpr Duration kUnsavedFor = 2s;
// Right clocks agree more closely than this.
constexpr Duration kClockSlack = 1s;
// A device may take this long from its dial to its first picture.
constexpr Duration kLongestWarmUp = 15s;
// An encoder brings no older backlog to a redial.
constexpr Duration kLongestBacklog = 60s;

std::string explain(Code code) {
  switch (code) {
    case Code::displaced:
      return "a newer connection of this host has taken over";
    case Code::ended:
      return "the battle has ended";
    case Code::overloaded:
      return "the battle's stage is overloaded";
    case Code::superseded:
      return "the chunk may be from the time in which the host was blanked";
    case Code::too_large:
      return "the host's video takes too long to decode, so it is left out for a while";
    case Code::needs_key:
      return "the chunk cannot follow the last: send one that begins with a keyframe";
    default:
      return "the host has no seat in this battle";
  }
}

bool has_seat_among(uint8_t seats, const Host& host) { return host.seat && (seats >> *host.seat & 1U) != 0; }

bool is_fed(const Battle& battle, const Host& host) { return has_seat_among(battle.on_air.feeding, host); }

// A mixer finds the damage of a chunk that cannot be read.
ChunkLink claimed_link(const Media& media, const Bytes& chunk) {
  try {
    return link_of(media, chunk.view());
  } catch (const Refusal&) {
    return {};
  }
}

bool is_voting(const Battle& battle) { return battle.phase == Phase::voting && battle.started(); }

}  // namespace

const Host& host_of(const Grant& grant, const Battle& battle) {
  const Host* host = find_host(battle, grant.host);
  if (host != nullptr && host->removed)
    throw Refusal(Code::forbidden, "the host was removed from this battle");
  if (!grant.opens(battle)) throw Refusal(Code::forbidden, "the token's room is not in this battle");
  if (host == nullptr)
    throw Refusal(Code::forbidden, absl::StrCat("the battle has no host '", grant.host, "'"));
  if (!grant.battle && host->spec.room != grant.room)
    throw Refusal(Code::forbidden, "the token's room is not this host's");
  return *host;
}

FeedLines::FeedLines(Node& node, Leaders& leaders)
    : node_(node),
      caller_(node, leaders, *this),
      chunks_saved_(node.metrics().counter("chunks_saved_total", "Hosts' chunks that a stage has taken")),
      chunks_refused_(node.metrics().counter("chunks_refused_total", "Hosts' chunks that were refused")),
      chunks_superseded_(
          node.metrics().counter("chunks_superseded_total", "Chunks that newer ones overtook")) {
  node.metrics().gauge("feeds", "Connected hosts", [this] { return lines_.size(); });
  node.metrics().gauge("chunks_unsaved", "Chunks that wait for a stage", [this] {
    size_t sum = 0;
    for (const auto& [id, line] : lines_) sum += line->unsaved_.size();
    return sum;
  });
}

bool FeedLines::dry() const {
  if (node_.hearing().deaf()) return true;
  if (!answers_.dry(node_.now(), deadline::kStageAnswer)) return false;
  size_t silent = 0;
  size_t others = 0;
  for (const auto& [number, cell] : node_.fleet().cells()) {
    if (cell.role == Role::stage && !node_.fleet().homes().is_abroad(node_.id(), number))
      ++(dry(number) ? silent : others);
  }
  return silent > 1 || others == 0;
}

bool FeedLines::dry(CellNumber cell) const {
  const auto found = cells_.find(cell);
  return node_.hearing().deaf() ||
         (found != cells_.end() && found->second.dry(node_.now(), deadline::kStageAnswer));
}

FeedLine* FeedLines::note_answer(uint64_t line) {
  answers_.came();
  const auto found = lines_.find(line);
  if (found == lines_.end()) return nullptr;
  cells_[found->second->battle().shard.cell].came();
  return found->second;
}

std::set<LogId> FeedLines::shards() const {
  std::set<LogId> shards;
  for (const auto& [id, line] : lines_) {
    if (!line->idle() && !line->over()) shards.insert(Routes::any_epoch(line->battle().shard));
  }
  return shards;
}

void FeedLines::withdraw(const BattleId& battle, const std::string& host, uint64_t connection) {
  if (caller_.exists(battle.shard))
    caller_.send(Ask{battle, 0, command::LeaveSeat{host, 0, command::LeaveSeat::How::gone, connection}});
}

void FeedLines::tell_of(const BattleId& battle, const std::string& host, const Devices& known) {
  if (caller_.exists(battle.shard)) caller_.send(Ask{battle, 0, command::OfferEncoder{host, {}, known}});
}

void FeedLines::resend(const LogId& shard) {
  for (const auto& [id, line] : lines_) {
    if (Routes::any_epoch(line->battle().shard) == shard) line->resend();
  }
}

bool FeedLines::needs(const LogId& shard) const {
  return std::ranges::any_of(
      lines_, [&](const auto& entry) { return Routes::any_epoch(entry.second->battle().shard) == shard; });
}

void FeedLines::receive(const Answer& answer) {
  if (FeedLine* line = note_answer(answer.request)) line->on_battle(answer);
}

void FeedLines::receive(const FeedNews& news) {
  if (FeedLine* line = note_answer(news.feed)) line->on_news(news);
}

void FeedLines::receive(const FeedRung& news) {
  if (const auto found = lines_.find(news.feed); found != lines_.end()) found->second->on_rung(news.rung);
}

void FeedLines::receive(const FeedSpare& news) {
  if (const auto found = lines_.find(news.feed); found != lines_.end())
    found->second->advice_.spare = news.spare_ms * 1ms;
}

void FeedLines::receive(const FeedIndex& news) {
  if (const auto found = lines_.find(news.feed); found != lines_.end())
    found->second->advice_.index = news.index;
}

void FeedLines::receive(const FeedModeration& news) {
  const auto found = lines_.find(news.feed);
  if (found == lines_.end() || !found->second->open()) return;
  FeedLine& line = *found->second;
  line.next_ = news.next;
  line.is_under_a_bar_ = news.blanked || news.muted;
  line.may_lack_news_ = false;
  line.learn(news.liftings);
  if (line.is_under_a_bar_) line.stop_copying();
  line.listener_.on_moderation(news.blanked, news.muted);
}

void FeedLines::receive(const FeedMixing& news) {
  const auto found = lines_.find(news.feed);
  if (found != lines_.end() && found->second->open()) found->second->listener_.on_mixing(news);
}

void FeedLines::receive(const FeedSequel& news) {
  if (const auto found = lines_.find(news.feed); found != lines_.end())
    found->second->copy_wanted_ = news.next;
}

// A copy of a feed for the battle that follows, which so has the host's picture before she has moved there.
class FeedLine::Sequel final : Listener {
 public:
  Sequel(FeedLine& of, const BattleId& next)
      : line(of.lines_, of.grant_, *this), battle(next), began(of.lines_.node_.now()) {
    line.original_ = &of;
    line.start(next, 0, 0);
  }

  // The chunk was checked against the first battle.
  void send(const FeedLine& of, Unsaved chunk) {
    if (!line.open() || line.media() != of.media()) return;
    // Synthetic frames name their host.
    if (line.media().codec == CodecKind::h264 || line.host() == of.host())
      line.send(chunk.number, std::move(chunk.chunk), chunk.captured);
  }

  FeedLine line;
  BattleId battle;
  Time began;

 private:
  void on_opened() override {}
  void on_chunk_answered(uint32_t /*number*/, const Error& answer, const Advice& /*advice*/) override {
    if (answer.code == Code::needs_key && line.original_->open())
      line.original_->listener_.on_sequel_needs_key();
  }
  void on_rung(size_t /*rung*/) override {}
  Time on_lifting(bool of_picture) override {
    return line.original_->open() ? line.original_->listener_.on_lifting(of_picture) : kNever;
  }
  void on_ended(const Error& /*why*/) override {}
};

void FeedLine::copy_to(const BattleId& next, Unsaved chunk) {
  // A battle that has refused the copy may yet be created, or seat her.
  if (!sequel_ || sequel_->battle != next ||
      (sequel_->line.over() && lines_.node_.now() >= sequel_->began + kSequelRetry))
    sequel_ = std::make_unique<Sequel>(*this, next);
  if (liftings_before(chunk.captured) == liftings_) sequel_->send(*this, std::move(chunk));
}

void FeedLine::stop_copying() {
  if (sequel_) std::exchange(sequel_, nullptr)->line.leave(command::LeaveSeat::How::stopped);
}

void FeedLine::learn(const Liftings& liftings) {
  const Liftings last = std::exchange(liftings_, liftings);
  if (last == liftings || media_.codec != CodecKind::h264) return;
  const bool of_picture = last.picture != liftings.picture;
  lifted_.sound = listener_.on_lifting(of_picture);
  if (of_picture) lifted_.picture = lifted_.sound;
}

Liftings FeedLine::liftings_before(const Captured& captured) const {
  return {captured.sound >= lifted_.sound ? liftings_.sound : 0,
          captured.picture >= lifted_.picture ? liftings_.picture : 0};
}

FeedLine::FeedLine(FeedLines& lines, Grant grant, Listener& listener)
    : lines_(lines),
      listener_(listener),
      grant_(std::move(grant)),
      source_{.feed = {lines.node_.id(), lines.node_.world().random()}},
      deadline_(lines.node_, [this] {
        end({Code::unavailable, "no leader of the battle's stage answered in time"});
      }) {
  lines_.lines_.emplace(id(), this);
}

FeedLine::~FeedLine() { lines_.lines_.erase(id()); }

void FeedLine::start(const BattleId& battle, uint64_t since, uint64_t waited_ms) {
  if (grant_.battle && grant_.battle != battle)
    return end({Code::forbidden, "the token is for another battle"});
  if (!lines_.caller_.exists(battle.shard)) return end(unlisted(lines_.node_.fleet(), battle.shard));
  source_.battle = battle;
  asked_since_ = since;
  waited_ms_ = waited_ms;
  state_ = State::reading;
  deadline_.set_in(kStartDeadline);
  resend();
}

void FeedLine::look_at(const BattleId& battle) {
  only_looks_ = true;
  start(battle, 0, 0);
}

void FeedLine::send(uint32_t number, Bytes chunk, Captured captured) {
  if (std::min(captured.sound, captured.picture) < arrived_)
    return listener_.on_chunk_answered(number, {Code::superseded, "the chunk may be from the last battle"},
                                       {});
  if (unsaved_.size() >= std::max<size_t>(kMaxUnsaved, kUnsavedFor / media().segment()))
    supersede(unsaved_.begin());
  const ChunkLink link = claimed_link(media_, chunk);
  // The stage refuses it for the gap.
  if (std::exchange(last_number_, number) + 1 != number && link.follows) ++last_sequence_;
  unsaved_.push_back({number, ++last_sequence_, std::move(chunk), link, captured});
  // Chunks would pile up on a link that is stuck, and the newest would then wait behind those.
  if (!unanswered()) send_chunks();
}

void FeedLine::leave(command::LeaveSeat::How how) {
  if (sequel_) sequel_->line.leave(how);
  if (!open() && state_ != State::opening) return;
  lines_.caller_.send(Ask{battle(), id(), command::LeaveSeat{grant_.host, id(), how}});
}

void FeedLine::end(const Error& why) {
  if (std::exchange(state_, State::over) == State::over) return;
  // Only at the battle's end does her copy's last frame bridge a move.
  if (sequel_ && (why.code == Code::forbidden || why.code == Code::displaced))
    sequel_->line.leave(command::LeaveSeat::How::stopped);
  unsaved_.clear();
  deadline_.cancel();
  listener_.on_ended(why);
}

void FeedLine::read_battle() {
  lines_.caller_.send(
      Ask{battle(), id(), command::Read{.devices_of = source_.feed.choice != 0 ? grant_.host : ""}});
}

void FeedLine::keep_seat() {
  if (open() && offer_) lines_.caller_.send(Ask{battle(), id(), *offer_});
}

void FeedLine::drop_chunks() {
  while (!unsaved_.empty()) supersede(unsaved_.begin());
}

void FeedLine::give_way(uint64_t turned_away) {
  if (!open()) return;
  turned_away_ = std::min(turned_away, turned_away_.value_or(UINT64_MAX));
  read_battle();
}

bool FeedLine::check_unanswered() {
  if (asked_ != kNever) await_answer();
  return unanswered();
}

void FeedLine::await_answer() {
  asked_ = std::min(asked_, lines_.node_.now());
  // The loss of another region leaves this node as fit as before for the battles of its own.
  if (lines_.node_.fleet().homes().is_abroad(lines_.node_.id(), battle().shard.cell)) return;
  lines_.answers_.awaited(lines_.node_.now());
  lines_.cells_[battle().shard.cell].awaited(lines_.node_.now());
}

bool FeedLine::unanswered() const {
  return asked_ <=
         lines_.node_.now() - deadline::kStageAnswer - lines_.node_.hearing().distance(battle().shard.cell);
}

void FeedLine::supersede(const std::deque<Unsaved>::iterator& chunk) {
  ++lines_.chunks_superseded_;
  superseded_sequence_ = chunk->sequence;
  listener_.on_chunk_answered(chunk->number, {Code::superseded, "newer chunks overtook this one"}, {});
  unsaved_.erase(chunk);
}

bool FeedLine::is_needed_by_next(const std::deque<Unsaved>::iterator& chunk) const {
  return chunk[1].link.follows && !(chunk->link.follows && chunk->sequence == superseded_sequence_ + 1);
}

// Of those that leave together, the stage would keep only the newest and those that they need.
void FeedLine::send_chunks() {
  const auto unsent = [this] {
    return std::ranges::upper_bound(unsaved_, sent_sequence_, {}, &Unsaved::sequence);
  };
  while (std::cmp_greater(unsaved_.end() - unsent(), kWaitingChunks) && !is_needed_by_next(unsent()))
    supersede(unsent());
  for (const Unsaved& unsaved : unsaved_) {
    if (unsaved.sequence <= sent_sequence_) continue;
    lines_.caller_.send(step::AddChunk{source_,
                                       sent_sequence_ = unsaved.sequence,
                                       unsaved.chunk,
                                       {},
                                       unsaved.link,
                                       liftings_before(unsaved.captured)});
    await_answer();
  }
}

void FeedLine::resend() {
  may_lack_news_ = open();
  if (state_ == State::reading) read_battle();
  if (state_ == State::offering) lines_.caller_.send(Ask{battle(), id(), *offer_});
  if (state_ == State::opening || open()) lines_.caller_.send(source_);
  if (!idle() && !open() && !over()) await_answer();
  sent_sequence_ = 0;
  send_chunks();
}

void FeedLine::on_battle(const Answer& answer) {
  const bool not_voting = answer.battle && !is_voting(*answer.battle);
  seen_not_voting_ = not_voting ? lines_.node_.now() : kLongAgo;
  seen_started_ |= answer.battle && answer.battle->started();
  seen_voting_ |= answer.battle && !not_voting;
  if (turned_away_ && answer.battle &&
      (not_voting || std::max(answer.battle->created_ms, answer.battle->started_ms) > *turned_away_))
    end({Code::displaced, explain(Code::displaced)});
  if (state_ != State::reading && state_ != State::offering) return;
  asked_ = kNever;
  if (!answer.battle) return end(answer.error);
  try {
    admit(answer);
  } catch (const Refusal& refusal) {
    end(refusal.error());
  }
}

void FeedLine::on_news(const FeedNews& news) {
  const Advice advice = std::exchange(advice_, {});
  const std::optional<BattleId> next = std::exchange(copy_wanted_, std::nullopt);
  asked_ = kNever;
  // It can come on a new session before the line has been told that the old one broke.
  may_lack_news_ |= open() && !lines_.reaches(battle().shard);
  if (news.sequence == 0 && news.code != Code::ok) return end({news.code, explain(news.code)});
  if (state_ == State::opening) {
    state_ = State::open;
    deadline_.cancel();
    listener_.on_opened();
    if (open()) learn(std::exchange(liftings_, {}));
    if (open() && may_bring_a_bar_) arrived_ = listener_.on_lifting(true);
  }
  const auto found = std::ranges::find(unsaved_, news.sequence, &Unsaved::sequence);
  if (found == unsaved_.end()) return;
  const bool saved = news.code == Code::ok;
  ++(saved ? lines_.chunks_saved_ : lines_.chunks_refused_);
  listener_.on_chunk_answered(found->number, {news.code, saved ? "" : explain(news.code)}, advice);
  if (next && listener_.wants_sequel()) copy_to(*next, *found);
  if (saved && !next) stop_copying();
  unsaved_.erase(found);
  send_chunks();
}

void FeedLine::on_rung(size_t rung) {
  if (open() && rung < kRungs && std::exchange(rung_, rung) != rung) listener_.on_rung(rung);
}

// Tickets follow the stage's clock in ms.
uint64_t FeedLine::since_at(uint64_t ticket) const {
  // A copy ranks just below the device's own feeds, and so above those of a device that she has left.
  if (original_ != nullptr)
    return original_->since() <= ticket ? std::max<uint64_t>(original_->since() - 1, 1) : 1;
  // One from another shard may lie ahead, and must not outrank a device that goes live later.
  if (asked_since_ != 0) return std::min(asked_since_, ticket);
  return ticket - std::min(waited_ms_, ticket - 1);
}

// Tickets that are ahead of the clock all but stand still until it has caught up. Even a short wait would
// then rank a new device below one that has long gone.
bool FeedLine::may_ignore_wait(const Battle& battle, const Host& host, uint64_t ticket) const {
  const bool may_be_fed = host.blanked || is_fed(battle, host);
  return !may_be_fed && std::cmp_less(waited_ms_, kLongestWarmUp / 1ms) &&
         ticket > lines_.node_.world().wall_ms() + kClockSlack / 1ms;
}

// An app that comes from another battle may hold what she captured under a bar there. It cannot if that
// battle still copies her feed to this one.
bool FeedLine::may_bring_a_bar(const Battle& battle, const Host& host, uint64_t ticket) const {
  if (offer_ || asked_since_ == 0 || battle.spec.media.codec != CodecKind::h264) return false;
  const bool has_been_here = host.since == since_at(ticket);
  const bool is_copied = is_fed(battle, host) && (host.since + 1 == asked_since_ || host.since == 1);
  return !has_been_here && !is_copied;
}

void FeedLine::admit(const Answer& answer) {
  const Battle& battle = *answer.battle;
  const uint64_t ticket = answer.ticket;
  const Host* named = find_host(battle, grant_.host);
  barred_ = battle.phase == Phase::ended || (named != nullptr && named->removed);
  const Host& host = host_of(grant_, battle);
  // A dial that the app makes by itself is no new choice.
  for (const SeatDevices::Choice& choice : answer.devices.choices) {
    if (choice.name == source_.feed.choice) asked_since_ = std::max(asked_since_, choice.since);
  }
  const bool is_sending = is_fed(battle, host) || has_seat_among(answer.sending_unseen, host);
  // She is live in the next battle on another device, so this one leaves the first battle too.
  if (original_ != nullptr && original_->since() < host.since && is_sending) {
    original_->end({Code::displaced, explain(Code::displaced)});
    throw Refusal(Code::displaced, explain(Code::displaced));
  }
  if (battle.phase == Phase::ended) {
    // A stored result comes without a ticket. `ended` sends an app on to the next battle.
    const uint64_t now = std::max({ticket, lines_.node_.world().wall_ms(), host.since});
    const bool was_left = !offer_ && !only_looks_ && since_at(now) < host.since;
    const Code code = was_left ? Code::displaced : Code::ended;
    throw Refusal(code, explain(code));
  }
  next_ = battle.next;
  is_under_a_bar_ = host.blanked || host.muted;
  if (only_looks_) throw Refusal(Code::superseded, "the battle has only been read");
  if (find_codec(battle.spec.media) == nullptr) {
    throw Refusal(Code::unavailable, "this node does not have the battle's codec");
  }
  if (state_ == State::offering) return take_offers_answer(answer);
  if (may_ignore_wait(battle, host, ticket)) waited_ms_ = 0;
  may_bring_a_bar_ = may_bring_a_bar(battle, host, ticket);
  if (!offer_) return open_as(battle, host, ticket, since_at(ticket));
  if (!host.seat) throw Refusal(Code::forbidden, explain(Code::forbidden));
  const KnownEncoder* own = devices::find(offer_->known, offer_->dial.encoder);
  const bool has_long_run =
      battle.started() && ticket > std::max(battle.created_ms, battle.started_ms) + kLongestBacklog / 1ms;
  resumes_ = has_long_run && own != nullptr && own->since != 0 && host.since >= own->since;
  // It is dated by the reading, so an offer that comes late outranks no device that has gone live meanwhile.
  offer_->since = since_at(ticket);
  offer_->just_dialled = std::cmp_less(waited_ms_, kLongestWarmUp / 1ms);
  state_ = State::offering;
  resend();
}

void FeedLine::take_offers_answer(const Answer& answer) {
  const Battle& battle = *answer.battle;
  const Host& host = *find_host(battle, grant_.host);
  if (!host.seat) throw Refusal(Code::forbidden, explain(Code::forbidden));
  // It answers a repeat of the reading.
  if (answer.devices.offers.empty()) return await_answer();
  if (!listener_.on_offer_answered(answer.devices, battle))
    throw Refusal(Code::superseded, "another device of this host has her seat");
  source_.feed.of_encoder = true;
  open_as(battle, host, answer.ticket, host.since);
}

void FeedLine::open_as(const Battle& battle, const Host& host, uint64_t ticket, uint64_t since) {
  source_.host = &host - battle.hosts.data();
  source_.feed.ticket = ticket;
  source_.feed.since = since;
  media_ = battle.spec.media;
  liftings_ = host.liftings;
  state_ = State::opening;
  resend();
}

}  // namespace duelcast::stage
