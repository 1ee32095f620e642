#include "check/witness.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "common/media/synthetic/frames.h"
#include "contracts/model/deadlines.h"

namespace duelcast::check {
namespace {

// A segment that comes this soon after its cut is on time. At 5%, a viewer who is just short of needing a
// bridge takes kRepayment to get there.
constexpr Duration kOnTime = 1s;
constexpr Duration kRepayment = 20 * (deadline::kOldestPicture - kOnTime);
// A rung below this has longer for the way back to live.
constexpr uint32_t kLowBitsPerS = 300'000;
// The time to read what a connection held back in a blackout, once it flows again.
constexpr Duration kFlush = 1s;
// A viewer whose own link puts its screen further behind may miss the close.
constexpr Duration kFurthestBehind = 4s;

Time countdown_end(const CutHeader& header, Time shown, Duration segment) {
  if (header.phase != Phase::voting || header.countdown == 0) return Time::min();
  return shown + segment * static_cast<int64_t>(header.countdown);
}

// Whether a layout is the one that was asked for, or one that the request left to the edge.
bool satisfies(Layout given, Layout asked) {
  const Layout wanted{asked.focus, static_cast<Size>(asked.size & ~protocol::kAutoSize)};
  if (given.focus != asked.focus && asked.focus != protocol::kOwnRoomFocus) return false;
  if (asked.size == wanted.size) return given.size == wanted.size;
  given.size &= ~protocol::kAutoSize;
  return given.landscape() == wanted.landscape() && given.rung() <= wanted.rung();
}

}  // namespace

void Witness::set_path(const Path* path, Duration round_trip) {
  link_.set_path(path);
  round_trip_ms_ = round_trip / 1ms;
  if (path != nullptr) packets_ = std::make_unique<Packets>();
}

void Witness::prefetch_parts(Prefetching::Reach reach) const {
  if (reach == Prefetching::Reach::near) meter_.prefetch_history();
  if (reach == Prefetching::Reach::far && last_vote_timely_) prefetch(timely_.back());
  if (battle_record_ == nullptr) return;
  const auto& indexes = battle_record_->indexes;
  if (reach == Prefetching::Reach::near) return prefetch(indexes);
  if (indexes.empty()) return;
  const std::vector<Copy>& copies = indexes.rbegin()->second.copies;
  prefetch(copies.data(), std::min<size_t>(copies.size() * sizeof(Copy), 256));
}

void Witness::violate(Promise promise, std::string example) {
  scores().violate(promise, std::move(example), 1, {battle_, recorder_.wall(read_at_), connection_.edge});
}

void Witness::note_voter_silent() {
  for (BattleRecord* battle : {battle_record_, other_record_}) {
    if (battle != nullptr) battle->close.voter_fell_silent = true;
  }
}

void Witness::vote_in_other(const BattleId& battle, Time now) {
  recorder_.use_edge(battle, connection_.edge, now);
  other_record_ = &recorder_.record().battles[battle];
  note_region(battle, *other_record_, now);
  if (may_be_silent(now)) note_voter_silent();
}

Sides Witness::sides_in(const BattleId& battle) const {
  return recorder_.record().regions.sides(sides_.viewer, battle);
}

void Witness::note_region(const BattleId& id, BattleRecord& battle, Time now) const {
  if (sides_in(id).abroad()) keep_earliest(battle.close.voters_abroad[sides_.viewer], recorder_.wall(now));
}

bool Witness::may_be_silent(Time now) const {
  return impaired_ || link_.path() != nullptr || link_.down_since(now);
}

void Witness::begin_interruption(Time now) {
  note_voter_silent();
  meter();
  if (!link_.down_since(now)) stalls_.push_back({now, link_.interrupted_until(Time{}, now)});
}

void Witness::set_stalled(Time now, bool stalled) {
  stalled ? begin_interruption(now) : meter();
  link_.set_stalled(now, stalled);
}

void Witness::hold(Time now, Time until) {
  begin_interruption(now);
  link_.hold(now, until);
}

void Witness::begin_dip(Time now, uint32_t bytes_per_s) {
  begin_interruption(now);
  link_.begin_dip(now, bytes_per_s);
}

void Witness::give_up_on_final(Time now) {
  if (std::exchange(awaits_final_, false) && timed(now - 5s, now) == 5s) {
    ++own_timings().final_on_screen.infinite;
    ++own_timings().final_after_close.infinite;
  }
}

void Witness::on_vote_skipped(Time now) {
  if (count_timed(now, now)) ++own_timings().vote_ack.infinite;
}

bool Witness::low_rung() const { return rate_.bits_per_s < kLowBitsPerS; }

// It lasts until the viewer is live again, which the way back to live bounds.
bool Witness::own_interruption(Time from) const {
  return link_.down_since(last_index_ ? std::min(from, last_live_) : from);
}

std::optional<Duration> Witness::timed(Time from, Time until) const {
  return impaired_ || own_interruption(from) ? std::nullopt
                                             : recorder_.timed_part(battle_, from, until, vantage());
}

std::optional<Duration> Witness::count_timed(Time from, Time until) {
  const auto wait = timed(from, until);
  if (!wait) scores().leave_out(impaired_ || own_interruption(from) ? Excuse::own_link : Excuse::outage);
  return wait;
}

std::optional<Witness::Blackout> Witness::last_blackout(Time now) const {
  const Fault* blackout = recorder_.last_blackout(battle_, now);
  if (blackout == nullptr) return std::nullopt;
  const Time ended = blackout->until > recorder_.wall(now) ? now : recorder_.time(blackout->until);
  const Duration length = ended - recorder_.time(blackout->from);
  return Blackout{ended, ended + vantage().way_back_limit(length)};
}

// As after a stall, a connection that lived through a blackout brings what it held back all at once.
bool Witness::blackout_backlog(Time now) const {
  const auto blackout = last_blackout(now);
  if (!blackout || connection_.since > blackout->ended || now > blackout->limit + kStragglerExtra)
    return false;
  return last_segment_ < blackout->ended || now <= resumed_ + kFlush;
}

// The stragglers' time is only for a viewer that is not back yet.
bool Witness::blackout_excuses(const client::Tap& tap, Time now) const {
  const auto blackout = last_blackout(now);
  return blackout && std::min(tap.at, last_live_) <= blackout->limit + kCrowdExtra &&
         tap.at <= blackout->limit + kStragglerExtra;
}

void Witness::on_join(Time now, const BattleId& battle, Layout layout, client::Intent intent) {
  if (connection_.served && connection_.lost == kNever) recorder_.use_edge(battle, connection_.edge, now);
  battle_ = battle;
  battle_record_ = &recorder_.record().battles[battle];
  sides_ = sides_in(battle);
  note_region(battle, *battle_record_, now);
  if (may_be_silent(now)) note_voter_silent();
  layout_ = layout;
  top_rung_asked_ = std::max<uint8_t>(top_rung_asked_, layout.rung());
  joining_ = intent;
  player_ = {};
  last_index_.reset();
  countdown_ends_ = Time::min();
  bridging_ = awaits_final_ = saw_last_ = screen_behind_ = false;
}

void Witness::on_joined(Time now, Layout layout, const Media& media) {
  if (!satisfies(layout, layout_)) {
    violate(Promise::gapless, to_string(battle_) + " was joined in another layout");
  }
  if (layout_.focus == protocol::kOwnRoomFocus) layout_.focus = layout.focus;
  recorder_.use_edge(battle_, connection_.edge, now);
  media_ = media;
  meter_.learn(media);
  rate_ = Rate::of(media, layout.rung());
  link_.ask(now, media, layout_);
}

void Witness::on_segment(Time now, const client::Arrival& segment) {
  if (!std::exchange(connection_.served, true) || !last_index_) {
    keep_earliest(battle_record_->close.edges[connection_.edge], recorder_.wall(now));
  }
  rate_ = Rate::of(*media_, segment.layout.rung());
  link_.carry(now, rate_.bits_per_s);
  if (const auto blackout = last_blackout(now); blackout && last_segment_ < blackout->ended) resumed_ = now;
  meter();
  if (!last_index_) {
    last_picture_ = last_live_ = on_time_at_ = now;
    recorder_.record().runs.add(recorder_.wall(now), 0, 1);
  }
  if (IndexRecord* index = recorder_.receive(now, battle_, *battle_record_, *media_, segment)) {
    age_ = now - recorder_.time(index->cut_from);
    least_age_ = last_index_ ? std::min(least_age_, age_) : age_;
    segment.layout.is_bridge() ? take_bridge(now, *index) : take_picture(now, segment, *index);
  }
  // Only a bridge or an unreadable segment leaves a switch open.
  check_switch(now, segment, now);
  if ((layout_.size & protocol::kAutoSize) != 0 && !link_.dipped(now) && timed(now, now)) {
    Timings& timings = own_timings();
    timings.auto_bits_asked += media_->rung_bits_per_s[layout_.rung()];
    timings.auto_bits_given += segment.layout.is_bridge() ? 0 : rate_.bits_per_s;
  }
  if (client_ != nullptr && client_->wanted_layout() == client_->layout()) top_rung_asked_ = layout_.rung();
  check_chain(segment);
  check_order(segment);
  last_segment_ = now;
}

// The edge may have carried out a switch that the viewer has given up since. That is a size change too.
void Witness::on_ignored(Time /*now*/, const client::Arrival& segment) {
  if (media_ && segment.layout.rung() <= top_rung_asked_)
    rate_ = std::max(rate_, Rate::of(*media_, segment.layout.rung()));
}

void Witness::take_picture(Time now, const client::Arrival& segment, IndexRecord& index) {
  const Time cut = now - age_;
  const bool late = age_ > kOnTime;
  const bool held_up = late && link_.held_up(cut, now);
  if (held_up) {
    scores().excuse(Promise::bar_fresh, Excuse::own_link);
  } else if (late && blackout_backlog(now)) {
    scores().excuse(Promise::bar_fresh, Excuse::blackout);
  } else if (recorder_.tally_is_out(battle_, now)) {
    scores().excuse(Promise::bar_fresh, Excuse::tally_out);
  } else {
    const Duration lost = late ? link_.held_twice(cut, now) : 0us;
    note_late_read(Promise::bar_fresh);
    if (lost > 0us) scores().excuse(Promise::bar_fresh, Excuse::lost_packets);
    if (const WallMs received = recorder_.wall(now - lost - unread_); received > index.fresh_at) {
      index.fresh_at = received;
      index.fresh_edge = connection_.edge;
    }
  }
  const Player::Showing showing = player_.play(now, media_->segment());
  time_segment(now, showing, index);
  time_join(now, Code::ok);
  time_taps_displayed_by(now);
  check_switch(now, segment, showing.at);

  // Only the backlog of a viewer's own stall makes the player wait longer.
  const Time shown = std::min(showing.at, now + deadline::kOldestPicture + Player::kBuffer);
  countdown_ends_ = late && !held_up && blackout_backlog(now)
                        ? Time::min()
                        : countdown_end(index.header, shown, media_->segment());
  screen_behind_ = shown - cut > kFurthestBehind && link_.troubled_since(std::min(on_time_at_, cut));
  if (now - recorder_.time(index.cut_by) <= deadline::kFreshBar) {
    check_way_back(now);
    last_live_ = now;
    on_time_at_ = age_ <= kOnTime ? cut : std::max(on_time_at_, cut - kRepayment);
  }
  last_picture_ = now;
  bridging_ = false;
}

void Witness::take_bridge(Time now, IndexRecord& index) {
  ++recorder_.record().bridges_received;
  keep_earliest(index.first_bridged, recorder_.wall(now));
  player_.pass_over();
  countdown_ends_ = std::min(countdown_ends_, countdown_end(index.header, now, media_->segment()));
  if (std::exchange(bridging_, true)) return;
  if (const Time since = on_time_at_ - kAfterFault; link_.troubled_since(since)) {
    return scores().excuse(Promise::gapless, link_.loses_packets() && !link_.down_since(since)
                                                 ? Excuse::lost_packets
                                                 : Excuse::own_link);
  }
  plead({.kind = Plea::Kind::bridge, .edge = connection_.edge}, on_time_at_, now);
}

void Witness::check_way_back(Time now) {
  const Time due = last_live_ + media_->segment();
  if (now <= due) return;
  const Plea wait{.kind = Plea::Kind::wait_for_picture,
                  .from = recorder_.wall(due),
                  .until = recorder_.wall(now),
                  .edge = connection_.edge,
                  .own_ms = static_cast<uint32_t>((link_.interrupted_until(due, now) - due) / 1ms),
                  .round_trip_ms = round_trip_ms_,
                  .low_rung = low_rung()};
  if (wait.excess(wait.from + wait.own_ms) > 0us) return plead(wait, due, now);
  if (wait.excess(wait.from) > 0us) scores().leave_out(Excuse::own_link);
}

void Witness::plead(Plea plea, Time from, Time until) {
  const bool wait = plea.kind == Plea::Kind::wait_for_picture;
  const auto round = [&](Time time, bool up) {
    return (recorder_.wall(time) / Plea::kStepMs + (up ? 1 : 0)) * Plea::kStepMs;
  };
  plea.from = round(from, wait);
  plea.until = round(until, !wait);
  plea.sides = sides_;
  if (wait) plea.last_wait = std::exchange(last_wait_, plea.until);
  plea.lost_edge = former_.served && former_.lost >= from - media_->segment() ? former_.edge : plea.edge;
  ++battle_record_->pleas[plea];
}

void Witness::check_order(const client::Arrival& segment) {
  const bool next = !last_index_ || (segment.index == *last_index_ + 1 && !saw_last_);
  const bool bridge = segment.layout.is_bridge() && last_index_;
  const Layout shown{bridge ? layout_.focus : segment.layout.focus, segment.layout.size};
  expect(Promise::gapless, next && satisfies(shown, layout_), [&] {
    const std::string name = describe(battle_, segment.index);
    if (!next) return fmt::format("{} came after segment {}", name, *last_index_);
    return fmt::format("{} has focus {} and size {}, not {} and {}", name, segment.layout.focus,
                       segment.layout.size, layout_.focus, layout_.size);
  });
  last_index_ = segment.index;
  saw_last_ = (segment.flags & CutHeader::kLast) != 0;
}

void Witness::check_chain(const client::Arrival& segment) {
  const auto before = std::exchange(chain_, {});
  if (!segment.chained) return;
  const bool has_links = media_->codec == CodecKind::synthetic;
  const synthetic::Link link = has_links ? synthetic::link_in(segment.bytes) : 0;
  chain_ = {segment.layout, has_links ? synthetic::link_to(segment.bytes) : 0};
  const bool playable = media_->starts_group(segment.index)
                            ? link == 0
                            : last_index_ && before == std::pair(segment.layout, link);
  if (!playable)
    violate(Promise::gapless, describe(battle_, segment.index) + " goes on from one that did not come");
  if (client_ != nullptr && !client_->takes_chains())
    violate(Promise::gapless, describe(battle_, segment.index) + " is chained, which its viewer cannot play");
}

void Witness::time_segment(Time now, Player::Showing showing, const IndexRecord& index) {
  const bool is_final = index.header.phase == Phase::result && std::exchange(awaits_final_, false);
  if (index.header.phase == Phase::voting) awaits_final_ = true;
  const auto wait = count_timed(last_picture_, now);
  if (!wait) return;
  Timings& timings = own_timings();
  const Duration stall = std::min(showing.stall, *wait + Player::kBuffer);
  timings.watched_us += (media_->segment() + stall).count();
  timings.stalled_us += stall.count();
  const WallMs shown = recorder_.wall(showing.at);
  const bool by_battle = !recorder_.record().regions.of_cells.empty() && !sides_.abroad();
  for (const uint32_t captured : index.live_frames) {
    const std::chrono::milliseconds delay(static_cast<int32_t>(shown - captured));
    timings.camera_to_screen.add(delay);
    if (by_battle) battle_record_->camera_to_screen.add(delay);
  }
  if (is_final) battle_record_->finals_shown.add(shown, sides_.viewer, 1);
}

void Witness::time_join(Time now, Code code) {
  const auto intent = std::exchange(joining_, {});
  const auto wait = intent ? count_timed(intent->scheduled, now) : std::nullopt;
  if (!wait) return;
  // A join that the battle's end or the viewer's leaving overtook has waited until then.
  const bool refused = code != Code::ok && code != Code::ended;
  const auto add = [&](Histogram& waits) { refused ? void(++waits.infinite) : waits.add(*wait); };
  add(own_timings().join);
  if ((intent->marks & kAfterEnd) != 0) add(own_timings().join_after_end);
}

void Witness::on_final(Time now, const protocol::Final& final) {
  auto& finals = battle_record_->finals;
  if ((final.flags & CutHeader::kLost) == 0 && std::ranges::count(finals, final.counts) == 0)
    finals.push_back(final.counts);
  if (std::exchange(awaits_final_, false))
    battle_record_->finals_shown.add(recorder_.wall(now), sides_.viewer, 1);
}

void Witness::on_run_ended(Time now, Code code, std::optional<BattleId> /*next*/) {
  const bool over = code == Code::ok || code == Code::ended || code == Code::taken_down;
  time_join(now, over ? Code::ended : code);
  time_taps_displayed_by(kNever);
  switching_.reset();
  countdown_ends_ = Time::min();
  meter();
  if (!last_index_) return;
  Timings& timings = own_timings();
  recorder_.record().runs.add(recorder_.wall(now), 1, 1);
  const bool cut_short = code == Code::ended && !saw_last_;
  const bool own = own_interruption(last_picture_);
  if (!over && link_.interrupted_until(last_segment_, now) - last_segment_ > deadline::kInterruption) {
    scores().excuse(Promise::gapless, Excuse::own_link);
  } else if (cut_short && (own || recorder_.in_outage(battle_, now, now, sides_))) {
    scores().leave_out(own ? Excuse::own_link : Excuse::outage);
    ++battle_record_->cut_short[recorder_.wall(now)];
  } else if (!over || cut_short) {
    ++timings.broken_runs;
    if (code == Code::out_of_window) {
      violate(Promise::gapless, describe(battle_, *last_index_ + 1) + " never came");
    }
  }
  if (code == Code::ok && !saw_last_) {
    check_way_back(now);
    const Duration stall = std::min(player_.stall_at(now), timed(last_picture_, now).value_or(0us));
    timings.watched_us += stall.count();
    timings.stalled_us += stall.count();
  }
  last_index_.reset();
}

void Witness::on_connection_lost(Time now, const Error& /*error*/) {
  meter();
  note_voter_silent();
  link_.lose_connection();
  if (connection_.lost != kNever) return;
  connection_.lost = now;
  if (connection_.served) former_ = connection_;
}

void Witness::on_tap(Time now, const client::Tap& tap) {
  newest_tap_ = tap.number;
  top_rung_asked_ = std::max<uint8_t>(top_rung_asked_, tap.layout.rung());
  if (media_) link_.ask(now, *media_, tap.layout);
}

void Witness::on_switched(Time now, const client::Tap& tap, Code code) {
  check_answer(now, tap, code);
  if (code == Code::ok) {
    switching_ = tap;
    return;
  }
  if (tap.number == newest_tap_) {
    if (media_) link_.ask(now, *media_, layout_);
    if (code == Code::superseded) {
      violate(Promise::switching, "a tap was superseded, but no other followed it");
    }
  }
  time_tap({tap, code, now, now});
}

void Witness::check_answer(Time now, const client::Tap& tap, Code code) {
  const bool from_edge = connection_.lost == kNever && connection_.heard == now;
  const Duration wait = now - tap.at - (from_edge ? unread_ : 0us);
  if (from_edge) note_late_read(Promise::switching);
  const bool given_up =
      !from_edge && (code == Code::timeout || (code == Code::superseded && wait >= deadline::kTapAtClient));
  // The Ready that drew a viewer to its second connection may be all that it has heard there.
  const bool moved = connection_.lost == second_heard_ && client_ != nullptr && client_->connected();
  const Connection present = moved ? Connection{client_->edge(), second_heard_, second_heard_} : connection_;
  // An edge that the viewer reached by its own deadline had the time to answer.
  const bool had_time = present.lost >= now && present.since <= tap.at + deadline::kTapAtEdge;
  const Connection& blamed = had_time ? present : former_.served ? former_ : connection_;
  // A failure counts if nothing has come since, whether the connection was kept or not.
  const Time since = std::min(tap.at, std::max(blamed.heard, last_segment_));

  const bool late = wait > deadline::kSwitch;
  const bool own_delay = late && now - link_.interrupted_until(tap.at, now) <= deadline::kSwitch;
  const bool own_failure = given_up && link_.interrupted_until(since, now) > since;
  if ((late || given_up) && blackout_excuses(tap, now))
    return scores().excuse(Promise::switching, Excuse::blackout);
  if (own_delay || own_failure) {
    scores().excuse(Promise::switching, link_.down_since(since) ? Excuse::own_link : Excuse::lost_packets);
  }
  expect(Promise::switching, !late || own_delay, [&] {
    return fmt::format("a tap in {} was answered after {:.3f} s", to_string(battle_), to_seconds(wait));
  });
  if (given_up && !own_failure) plead({.kind = Plea::Kind::tap_given_up, .edge = blamed.edge}, since, now);
}

void Witness::check_switch(Time now, const client::Arrival& segment, Time displayed) {
  const auto tap = std::exchange(switching_, {});
  if (!tap) return;
  layout_ = tap->layout;
  if (satisfies(segment.layout, layout_)) {
    answered_.push_back({*tap, Code::ok, now, displayed});
    return;
  }
  violate(Promise::switching, describe(battle_, segment.index) + " is not in the layout switched to");
  time_tap({*tap, Code::unknown_layout, now, now});
}

void Witness::time_taps_displayed_by(Time by) {
  std::erase_if(answered_, [&](const TimedTap& answered) {
    if (answered.displayed <= by) time_tap(answered);
    return answered.displayed <= by;
  });
}

void Witness::time_tap(const TimedTap& answered) {
  Timings& timings = own_timings();
  if (impaired_) return timings.impaired.add(answered);
  const Time scheduled = answered.tap.intent.scheduled;
  if (timed(scheduled, answered.displayed) != answered.displayed - scheduled)
    return timings.in_outage.add(answered);
  if (diverted_) return diverted_(answered);
  timings.add_tap(answered, {});
}

void Witness::on_vote(Time now, const client::Cast& cast) {
  recorder_.vote_sent(cast);
  if (voter_ == 0) voter_ = mix64(cast.vote.id.high, cast.vote.id.low);
  const bool shows_time = now < countdown_ends_ || (client_ != nullptr && client_->countdown(now) > 0us);
  const bool timely = cast.battle == battle_ && shows_time;
  const client::EdgeNumber edge = connection_.edge;
  const bool goes_on = std::exchange(last_vote_timely_, timely) && timely_.back().battle == battle_.nonce &&
                       timely_.back().edge == edge && timely_.back().screen_behind == screen_behind_;
  if (timely && !goes_on) timely_.push_back({battle_.nonce, now, now, edge, screen_behind_});
  if (cast.battle != battle_) vote_in_other(cast.battle, now);
  if (timely) timely_.back().until = now;
}

Standing Witness::standing(const client::Cast& cast) const {
  const Time tapped = cast.first_sent;
  const auto series = std::ranges::find_if(timely_, [&](const TimelyVotes& votes) {
    return votes.battle == cast.battle.nonce && votes.from <= tapped && tapped <= votes.until;
  });
  const bool timely = series != timely_.end();
  return {.timed = !impaired_ && !link_.down_since(tapped),
          .timely = timely,
          .link_failed = link_failure_after(tapped),
          .screen_behind = timely && series->screen_behind,
          .lossy = link_.loses_packets(),
          .round_trip_ms = round_trip_ms_,
          .edge = timely ? series->edge : connection_.edge,
          .edges = client_ == nullptr ? nullptr : client_->edges(),
          .voter = voter_,
          .vantage = Vantage{sides_in(cast.battle), round_trip_ms_, low_rung()}};
}

Time Witness::link_failure_after(Time from) const {
  if (!link_.down_since(from)) return kNever;
  const auto stall = std::ranges::lower_bound(stalls_, from, {}, &Stall::began);
  return stall != stalls_.end() && stall->sound_since < from ? stall->began : from;
}

void Witness::on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) {
  // A duplicate, or a vote that was sent again elsewhere, has passed no `on_vote` there.
  if (cast.battle != battle_) vote_in_other(cast.battle, now);
  recorder_.vote_answered(now, cast, answer, standing(cast));
}

// Less is within what clocks may differ by anyway.
void Witness::note_late_read(Promise promise) {
  if (unread_ > between(0, kSkewMs)) scores().excuse(promise, Excuse::read_late);
}

void Witness::note_silence(Time now) {
  if (!last_index_ || connection_.since == kNever) return;
  if (connection_.lost == kNever && now - connection_.heard <= media_->segment() + deadline::kHoldAfter)
    return;
  battle_record_->close.silences[connection_.edge].add(recorder_.wall(connection_.heard),
                                                       recorder_.wall(now));
}

void Witness::on_bytes(Time now, size_t bytes) {
  take_bytes(now, bytes);
  note_silence(now);
  if (connection_.lost != kNever || connection_.since == kNever) {
    connection_ = {client_ == nullptr ? 0 : client_->edge(), now};
  }
  connection_.heard = now;
}

// A message is metered once it has been handled, because a segment may change the rate in force.
void Witness::take_bytes(Time now, size_t bytes) {
  meter();
  read_at_ = now;
  recorder_.record().bytes_received += bytes;
  unmetered_bytes_ = bytes;
  unread_ = recorder_.unread_for(now);
  if (packets_) std::ranges::copy(link_.path()->pieces(bytes), std::back_inserter(packets_->unmetered));
}

void Witness::meter() {
  if (unmetered_bytes_ == 0) return;
  const uint32_t bytes = std::exchange(unmetered_bytes_, 0);
  const Rate rate = std::max(std::exchange(metered_rate_, rate_), rate_);
  const std::vector<Piece> pieces = packets_ ? std::exchange(packets_->unmetered, {}) : std::vector<Piece>();
  // No bitrate is in force before a viewer's first join.
  if (!media_) return;
  if (link_.backlog(read_at_ - unread_)) return scores().excuse(Promise::bitrate, Excuse::own_link);
  if (blackout_backlog(read_at_ - unread_)) return scores().excuse(Promise::bitrate, Excuse::blackout);
  note_late_read(Promise::bitrate);
  using Windows = Meter::Windows;
  const bool lossy = link_.loses_packets();
  const bool queued = !pieces.empty() && link_.counts_from(pieces.back()) != pieces.back().at;
  if (queued) scores().excuse(Promise::bitrate, Excuse::own_link);
  auto excess = meter_.add(queued ? pieces.back().entered : read_at_, bytes, rate,
                           lossy ? Windows::long_ones : Windows::all, queued ? 0us : unread_);
  for (const Piece& piece : pieces) {
    const auto burst = packets_->meter.add(link_.counts_from(piece), piece.bytes, rate, Windows::short_ones);
    if (burst && lossy) excess = burst;
  }
  expect(Promise::bitrate, !excess, [&] {
    return fmt::format("in {}, {}{}", to_string(battle_), *excess, impaired_ ? ", on a bad link" : "");
  });
}

}  // namespace duelcast::check
