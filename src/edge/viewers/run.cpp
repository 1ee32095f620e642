#include "edge/viewers/run.h"

#include "common/battles/rules.h"
#include "edge/viewers/segment_version.h"

namespace duelcast {
namespace {

using deadline::kPlayerBuffer;
using delivery::Need;
using Occasion = SizeChoice::Occasion;

// The bridges for so much time are fetched ahead, which hides the way to the mixer.
constexpr Duration kBridgedAhead = 4s;
// On a new link from another region, later ones would queue behind pictures.
constexpr Duration kBridgedAheadAbroad = 16s;
// A picture that a lag has held up may wait so long for its turn.
constexpr Duration kLateTurn = 500ms;
// Segments in flight are looked at this often in a period, when the next one depends on them.
constexpr int kLooksInPeriod = 8;
// A viewer that has not got a segment in this time seems gone. A live one has raced other edges long before.
constexpr Duration kGoneAfter = 3s;
// Renewed slots lie within this time after the cut.
constexpr Duration kSlotSpread = 200ms;

// While a battle's region is out of reach, its viewers are kept for so long, since no edge nearby could do
// better. Those who can reach another region then still have the time to bring their votes there.
constexpr Duration kStaysInRegion = deadline::kLongestStop / 2;

bool is_foreign(const Node& node, const BattleId& battle) {
  return node.fleet().homes().is_abroad(node.id(), battle.shard.cell);
}

// Whether trouble with the battle must lie in another region, or on the way there.
bool is_beyond_relays(const Node& node, const BattleId& battle) {
  return is_foreign(node, battle) && std::ranges::all_of(node.fleet().own_relays(node.id()),
                                                         [&](NodeId relay) { return node.healthy(relay); });
}

bool is_chained(const delivery::Stored& segment) {
  return duelcast::is_chained(protocol::frame_payload(segment.frame.bytes).view());
}

}  // namespace

void Run::Feed::on_change() {
  // A run that knows when it sends next needs no news, unless it is about a switch or a chain.
  if (run_.next_send_ == kNever || this == &run_.target_ || this == &run_.chain_ || run_.chain_is_due())
    run_.wake_.set_soon();
}

Index Run::Feed::oldest_wanted() const {
  const auto& head = stream()->head();
  if (!run_.next_ || !head || this == &run_.bridge_) return run_.next_.value_or(delivery::kNoIndex);
  const auto showable = static_cast<Index>(deadline::kOldestPicture / head->period());
  return std::max(*run_.next_, head->newest - std::min(head->newest, showable));
}

Run::Run(Audience& audience, Outlet& outlet, Timer& wake, const protocol::Join& join, bool watching)
    : audience_(audience),
      outlet_(outlet),
      wake_(wake),
      join_(join),
      joined_at_(audience.node().now()),
      next_(join.next_index),
      needed_at_(joined_at_ + kPlayerBuffer),
      turn_(audience.node().world().random()),
      newcomer_(watching          ? Newcomer::staying
                : join.next_index ? Newcomer::resuming
                                  : Newcomer::fresh) {}

Duration Run::hold_after() const {
  return started_ ? media().segment() + deadline::kHoldAfter : kPlayerBuffer;
}

Duration Run::behind(Time now) const {
  if (!started_ || over_) return 0us;
  return now - std::min(now, current_.stream()->cut_at(*next_ - 1));
}

bool Run::stranded(Time now) const {
  return awaits_news_since_ <= now - deadline::kUpstreamPatience ||
         (current_.stream() != nullptr && current_.stream()->refusal() == Code::unavailable &&
          (now >= needed_at_ + kStaysInRegion || !started_ ||
           !is_beyond_relays(audience_.node(), join_.battle)));
}

void Run::open(const Result<Battles::Held>& battle, const Grant& grant) {
  if (over_) return;
  wake_.set_soon();
  log_ = RunLog::open(audience_.node(), join_.battle, grant, next_.has_value());
  if (!battle) return end(battle.error().code);
  battle_ = *battle;
  offer_to(grant);
  Layout layout = choose(Occasion::join, join_.layout);
  if (layout.focus == protocol::kOwnRoomFocus)
    layout.focus = default_focus(this->battle(), grant, layout.size);
  if (next_ && admit(layout) == Code::overloaded) Place::lend_old(audience_.places, grant.token);
  if (const Code code = admit(layout); code != Code::ok) return end_in(layout, code);

  place_.take(grant.token);
  size_.ask(join_.layout);
  linked_ = next_ && join_.chains && join_.chain == layout && media().has_chains();
  follow(linked_ ? layout.chain() : layout,
         can_shrink(layout, is_auto(join_.layout)) ? Need::enlarging : need_to_go_on());
  if (join_.last_segment_age_ms != protocol::kNoLastSegment)
    outlet_.pacer().resume(joined_at_, joined_at_ - join_.last_segment_age_ms * 1ms);
}

void Run::give_to(const Grant& grant) {
  token_ = grant.token;
  person_ = grant.person;
  host_ = grant.host.empty() ? nullptr : std::make_unique<const std::string>(grant.host);
}

void Run::offer_to(const Grant& grant) {
  if (battle_ && grant.opens(battle())) give_to(grant);
}

void Run::withhold(bool withheld) {
  withheld_ = withheld;
  wake_.set_soon();
}

// For a run that resumes. Waiting for the picture's head, and then for the bridge's, would add two trips to
// the mixer. A head that is slow to come shows how long each takes. Returns when to look again.
Time Run::ask_for_bridges(Time now) {
  if (started_ || !next_ || bridge_.stream() != nullptr ||
      join_.last_segment_age_ms == protocol::kNoLastSegment)
    return kNever;
  const Duration waited = current_.stream()->head() ? 0us : now - joined_at_;
  const Duration behind = join_.last_segment_age_ms * 1ms - media().segment() + 2 * waited;
  if (behind <= deadline::kOldestPicture)
    return current_.stream()->head() ? kNever : now + (deadline::kOldestPicture - behind) / 2 + Beat::kTick;
  fetch_bridges(now, std::min(behind, kBridgedAhead));
  return kNever;
}

// In a lag, a picture that a stall holds up will come too old, and its bridge would then take as long again.
// Returns when to look again.
Time Run::expect_bridges(Time now) {
  if (!started_ || over_ || bridge_.stream() != nullptr || next_send_ != kNever || cut_at(*next_) != kNever ||
      current_.stream()->bridges_ahead() == 0)
    return kNever;
  const Time due = needed_at_ - kPlayerBuffer + deadline::kUpstreamPatience;
  if (now < due) return due;
  fetch_bridges(now, 0us);
  return kNever;
}

// Before any head has shown that they are needed.
void Run::fetch_bridges(Time now, Duration span) {
  if (bridge_.stream() == nullptr) open_bridges(now, *next_);
  const auto missed = static_cast<Index>(span / media().segment());
  for (Index ahead = 0; ahead <= missed; ++ahead) bridge_.stream()->get(*next_ + ahead);
}

void Run::open_bridges(Time now, Index from) {
  bridge_.open(audience_.streams, {join_.battle, {kBridgeFocus, current_.layout().size}},
               {Need::running, false, from}, current_.stream());
  bridging_since_ = now;
}

Code Run::admit(Layout layout) const {
  if (battle().taken_down) return Code::taken_down;
  if (battle().phase == Phase::ended && (!next_ || !battle().newest || *next_ > *battle().newest))
    return Code::ended;
  if (!offers(battle(), layout)) return Code::unknown_layout;
  if (audience_.draining()) return Code::draining;
  return audience_.admit(bits_per_s(layout), newcomer_) ? Code::ok : Code::overloaded;
}

// Only RunEnded names the next battle, so a viewer that resumes behind the last segment is joined first.
void Run::end_in(Layout layout, Code code) {
  if (code == Code::ended && next_ && battle().newest) {
    if (*next_ <= *battle().newest) return end(Code::out_of_window);
    if (*next_ == *battle().newest + 1 && !std::exchange(started_, true)) {
      const protocol::Terms terms =
          terms_for(audience_.node().now(), outlet_.transit(), outlet_.steering(), media().segment(),
                    media().segment_budget(layout.rung()), Risk::none, false);
      outlet_.queue(terms);
      outlet_.stated(terms);
      outlet_.queue(protocol::Joined{join_.request, layout, media()});
    }
  }
  end(code);
}

bool Run::can_shrink(Layout layout, bool automatic) const {
  return automatic && layout != smallest_like(battle(), layout);
}

void Run::follow(Layout layout, Need need) {
  current_.open(audience_.streams, {join_.battle, layout},
                {need, false, next_.value_or(0), {1, !can_shrink(layout, size_.automatic() != nullptr)}});
  group_to_enter_ = join_.chains && media().has_chains() && !layout.chained() ? media().group() : 0;
  outlet_.pacer().set_rendition(media(), layout.rung());
  place_.set_bits_per_s(bits_per_s(layout));
}

Layout Run::choose(Occasion occasion, Layout asked) const {
  const size_t rung = current_.stream() != nullptr ? current_.layout().rung() : 0;
  return size_.choose(audience_.node().now(), occasion, battle(), asked, rung, outlet_.transit());
}

void Run::tap(const protocol::Switch& request) {
  answer_tap(Code::superseded);
  const Time now = audience_.node().now();
  Duration held_up = request.sent_ms ? outlet_.transit().clock().wait_of(now, *request.sent_ms) : 0us;
  // Its viewer would have given it up, so more likely its clock has stood still.
  if (held_up > deadline::kTapAtClient) held_up = 0us;
  const Time made = now - request.age_ms * 1ms - held_up;
  const Duration unread = outlet_.socket().flight().since_input;
  audience_.pressure().note_unread(unread);
  tap_ = {request.tap, request.layout, made, kNever};
  leave_time_to_refuse(unread - held_up);
}

// The path or this edge may turn slower while a tap is open.
void Run::leave_time_to_refuse(Duration unread) {
  const Duration ways = outlet_.transit().round_trip() + audience_.pressure().own_delay(unread);
  tap_->refuse_at = std::min(tap_->refuse_at, tap_->made + deadline::kTapAtEdge - ways);
}

bool Run::tap_fits_a_move(Time now) const {
  constexpr int kRoundTripsOfAMove = 5;
  return tap_ && started_ &&
         now + kRoundTripsOfAMove * outlet_.transit().round_trip() + deadline::kTransit <
             tap_->made + deadline::kTapAtEdge;
}

void Run::vouch_for_tap(uint16_t number, Code code) {
  if (!tap_ || tap_->number != number) return;
  wake_.set_soon();
  tap_->vouched = true;
  // A run that has not begun is about to be refused itself.
  if (code != Code::ok && battle_) answer_tap(code);
}

// Starts on a layout to change to, unless the edge has no bandwidth for it.
bool Run::aim_at(Layout layout, Need need) {
  const uint32_t bits = bits_per_s(layout);
  if (bits > place_.bits_per_s() && !audience_.has_room(0, bits - place_.bits_per_s(), Newcomer::fresh))
    return false;
  target_.open(audience_.streams, {join_.battle, layout},
               {need, false, next_.value_or(0), {1, !can_shrink(layout, !tap_ || is_auto(tap_->layout))}});
  return true;
}

// The open tap's segment has to arrive in time too. It takes longer than the deadline allows for in TCP's
// slow start, and on a path that has just been slow.
Time Run::refuse_at() const {
  const Transit& path = outlet_.transit();
  if (!battle_ || current_.stream() == nullptr) return tap_->refuse_at;
  if (!started_)
    return tap_->refuse_at - path.round_trip() * path.slow_start(media().segment_budget(
                                                     is_auto(tap_->layout) ? 0 : tap_->layout.rung()));
  const size_t rung =
      std::min(current_.layout().rung(), (target_.stream() != nullptr ? target_ : current_).layout().rung());
  const Duration way = path.pace().delay_of(media().segment_budget(rung)).value_or(0us);
  // A narrow link takes that long for every picture, and leaves nothing of the allowance for jitter.
  const Duration usual = path.pace().usual(media().segment_budget(rung));
  const Duration narrow = usual > deadline::kTransit ? usual - deadline::kTransit + deadline::kJitter : 0us;
  return tap_->refuse_at - std::max(narrow, std::clamp(way - deadline::kTransit, 0us, deadline::kTransit));
}

// Opens the target of a new tap, and gives up a target that is refused or too late.
void Run::settle_target(Time now) {
  if (tap_ && now >= refuse_at()) return answer_tap(Code::timeout);
  if (tap_ && tap_->vouched && target_.stream() == nullptr) {
    const Layout layout = choose(tap_->smallest ? Occasion::refusal : Occasion::tap, tap_->layout);
    if (!offers(battle(), layout)) return answer_tap(Code::unknown_layout);
    if (!aim_at(layout, Need::switching)) return answer_tap(Code::overloaded);
  }
  if (target_.stream() == nullptr) return;
  const Code code = target_.stream()->refusal();
  if (code == Code::overloaded && tap_ && !target_.interest().fixed) {
    tap_->smallest = true;
    target_.close();
    return settle_target(now);
  }
  if (code == Code::overloaded && !tap_ && target_.layout().rung() > current_.layout().rung())
    size_.automatic()->refused(now, target_.layout().rung());
  // With no upstream in reach, the tap stays open. If the edge proves to be starved, it goes with the viewer.
  if (code != Code::ok && code != Code::unavailable)
    answer_tap(code == Code::taken_down ? Code::ended : code);
}

// Once a mixer has taken the target on, the old layout is made again only if the target's segment is late.
Time Run::rests_until() const {
  const bool leaving = started_ && target_.stream() != nullptr && target_.stream()->current();
  return leaving ? needed_at_ - kPlayerBuffer + deadline::kLateUpstream : Time();
}

// While the battle's region is out of reach, the first bridges are asked for with each try. Waiting for a
// head would cost a round trip, on a link that is new and slow.
void Run::await_region(Time now) {
  if (!started_ || current_.stream()->refusal() != Code::unavailable ||
      !is_foreign(audience_.node(), join_.battle))
    return;
  fetch_bridges(now, kBridgedAhead);
  bridging_since_ = now;
}

// The newest cut is the last of its group. However far the viewer is behind, the mixer then has a period to
// hear that the next segment is wanted chained, and not plain.
bool Run::chain_is_due() const {
  if (group_to_enter_ == 0) return false;
  const auto& head = current_.stream()->head();
  return head && !head->last && (head->newest + 1) % group_to_enter_ == 0 &&
         outlet_.transit().suits_chains(outlet_.pacer());
}

// No segment waits for a chain. If that is late or refused, the run stays plain for another group.
void Run::enter_chain() {
  if (tap_ || target_.stream() != nullptr || bridge_.stream() != nullptr) return chain_.close();
  if (chain_.stream() == nullptr) {
    if (!chain_is_due()) return;
    chain_from_ = current_.stream()->head()->newest + 1;
    chain_.open(audience_.streams, {join_.battle, current_.layout().chain()},
                {Need::switching, false, chain_from_, {1, current_.interest().fixed}});
  }
  if (*next_ > chain_from_) return chain_.close();
  if (*next_ < chain_from_ || !chain_.stream()->current()) return;
  current_.set_interest({1, current_.interest().fixed, /*resting=*/true});
  follow(current_.layout().chain(), Need::running);
  chain_.close();
}

// Leaves a chain that goes on from a segment which this viewer has not had.
void Run::mind_chain() {
  if (group_to_enter_ != 0) return enter_chain();
  if (linked_ || !current_.chained() || media().starts_group(*next_)) return;
  const delivery::Stream& stream = *current_.stream();
  const delivery::Stored* segment = stream.find(*next_);
  if (segment == nullptr && stream.head() && stream.head()->newest > *next_)
    segment = stream.find(stream.head()->newest);
  if (segment != nullptr && is_chained(*segment)) follow(current_.layout(), Need::running);
}

void Run::answer_tap(Code code) {
  target_.close();
  if (!tap_) return;
  if (code != Code::superseded && code != Code::ended) ++audience_.counters.refused_switches;
  outlet_.queue(protocol::Switched{tap_->number, code});
  // There is no time to wait for a timer, which on a slow edge is late again.
  if (const Time now = audience_.node().now(); now >= refuse_at()) outlet_.flush(now);
  tap_.reset();
}

bool Run::take(Time now, const protocol::Report& report) {
  const Transit& path = outlet_.transit();
  const bool waited = held_up_since_ != kNever && path.awaits_report();
  const bool known = path.pace().last_bytes() > 0;
  outlet_.take(now, report, [this] { return audience_.may_probe(); });
  if (!started_ || size_.automatic() == nullptr) return waited;
  if (path.pace().too_slow(media().segment_budget(current_.layout().rung()))) step_down(now);
  if (!known) resize();
  return waited || target_.stream() != nullptr;
}

// While the next segment waits for the path.
void Run::heed_path(Time now) {
  if (outlet_.transit().unacknowledged()) outlet_.look(now);
  const Time allowed = allowed_at(current_, media().segment_budget(current_.layout().rung()));
  if (size_.automatic()->wants_lower(std::max(now, allowed) - held_up_since_)) step_down(now);
}

// It may go further down than an earlier step, once the late picture has shown the path's speed.
void Run::step_down(Time now) {
  if (current_.layout().rung() == 0 || (tap_ && (!is_auto(tap_->layout) || target_.stream() == nullptr)))
    return;
  const Layout lower = choose(Occasion::strain, tap_ ? tap_->layout : size_.asked(current_.layout().focus));
  const size_t aim = (target_.stream() != nullptr ? target_ : current_).layout().rung();
  if (aim >= current_.layout().rung()) size_.automatic()->stepped_down(now);
  if (lower.rung() < aim && lower != current_.layout()) aim_at(lower, Need::switching);
}

void Run::resize() {
  const Layout layout = current_.layout();
  if (tap_ || target_.stream() != nullptr || size_.settled(layout)) return;
  const Layout best = choose(Occasion::picture, size_.asked(layout.focus));
  // A move down frees more than it takes, so it may use the mixers' last room.
  if (best != layout) aim_at(best, best.size > layout.size ? Need::enlarging : Need::running);
}

// Why the run cannot go on at this index, or Code::ok.
Code Run::obstacle(Index index) const {
  if (battle().taken_down) return Code::taken_down;
  if (const Host* host = host_ ? stage::find_host(battle(), *host_) : nullptr;
      host != nullptr && host->removed)
    return Code::forbidden;
  const delivery::Stream& pictures = *current_.stream();
  const Code picture_refusal = pictures.refusal(index);
  // Where its chunks are gone, its cut may not be. A run that may begin anywhere waits for the next.
  if (picture_refusal == Code::out_of_window && bridge_.stream() == nullptr) return Code::ok;
  const bool bridging =
      bridge_.stream() != nullptr && (picture_refusal == Code::ok || is_transient(picture_refusal) ||
                                      picture_refusal == Code::out_of_window);
  const delivery::Stream& stream = bridging ? *bridge_.stream() : pictures;
  const auto kept = static_cast<Index>(deadline::kCutsKept / media().segment());
  if (stream.head() && stream.head()->newest > index && stream.head()->newest - index > kept)
    return Code::out_of_window;
  const Code code = stream.find(index) != nullptr && next_ ? Code::ok : stream.refusal(index);
  return waits_out_trouble() && is_transient(code) ? Code::ok : code;
}

const delivery::Stored* Run::picture_of(Index index) const {
  const delivery::Stored* wanted = target_.stream() != nullptr ? target_.stream()->find(index) : nullptr;
  return wanted != nullptr ? wanted : current_.stream()->find(index);
}

// Only a picture that has come late may be older than usual, so a run catches up as soon as a lag is over.
// The messages that begin a run delay its second picture, which must not grow too old for that.
Duration Run::oldest_picture(Duration age_on_arrival) const {
  const Duration in_lag = std::min(age_on_arrival + kLateTurn, current_.stream()->oldest_picture());
  return std::max({deadline::kOldestPicture, in_lag, oldest_on_long_path()}) -
         (started_ ? 0us : Beat::kMoment);
}

// Until a path's pace is known, each picture waits for news of the last. On a long path that puts a run
// behind with no fault, so it keeps its pictures for as long as they arrive with a fresh bar.
Duration Run::oldest_on_long_path() const {
  const Transit& path = outlet_.transit();
  if (!started_ || path.round_trip() <= deadline::kTransit) return 0us;
  const Duration way =
      path.round_trip() / 2 +
      path.pace().delay_of(media().segment_budget(current_.layout().rung())).value_or(deadline::kFreshBar);
  return std::min(deadline::kOldestPicture + 2 * (path.round_trip() - deadline::kTransit),
                  deadline::kFreshBar - deadline::kJitter - way);
}

// A stream on a new link may date a cut too early, which must not cost a picture that is in hand.
Time Run::cut_at(Index index) const {
  if (const delivery::Stored* picture = current_.stream()->find(index); picture != nullptr && started_)
    return picture->cut_at;
  Time cut = kNever;
  for (const Feed* feed : {&current_, &bridge_, &target_}) {
    if (feed->stream() != nullptr) cut = std::min(cut, feed->stream()->cut_at(index));
  }
  return cut;
}

// From when an index goes as a bridge. A run that has begun to bridge goes on for as long as it may.
Time Run::too_old_at(Index index) const {
  const delivery::Stream& pictures = *current_.stream();
  if (pictures.refusal(index) == Code::out_of_window && pictures.find(index) == nullptr) return Time();
  const Time cut = cut_at(index);
  if (cut == kNever) return kNever;
  if (bridge_.stream() != nullptr) return cut + deadline::kYoungestBridge;
  const delivery::Stored* picture = picture_of(index);
  return cut + oldest_picture(picture != nullptr ? picture->arrived - cut : 0us);
}

void Run::prefetch_parts(Prefetching::Reach reach) const {
  const delivery::Stream* stream = current_.stream();
  if (!battle_ || stream == nullptr) return;
  if (reach == Prefetching::Reach::near) {
    prefetch(*stream);
    prefetch(*battle_);
  } else {
    stream->prefetch_newest();
    prefetch(battle());
  }
}

Time Run::step(Time now) {
  next_send_ = kNever;
  if (tap_) leave_time_to_refuse(0us);
  Time wake = kNever;
  if (battle_ && !over_) {
    if (!waits_out_trouble()) in_outage_ = audience_.starved_like_the_others();
    if (started_ && held_up_since_ != kNever && size_.automatic() != nullptr) heed_path(now);
    settle_target(now);
    if (outlet_.transit().overlapping()) outlet_.look(now);
    await_region(now);
    const Time bridges_due = ask_for_bridges(now);
    do wake = advance(now);
    while (wake == now && !over_);
    wake = std::min({wake, bridges_due, expect_bridges(now)});
    const Time rest = rests_until();
    const bool resting = now < rest || (chain_.stream() != nullptr && chain_.stream()->current());
    current_.set_interest({1, !can_shrink(current_.layout(), size_.automatic() != nullptr), resting});
    if (now < rest) wake = std::min(wake, rest);
    if (outlet_.transit().overlapping()) wake = std::min(wake, now + media().segment() / kLooksInPeriod);
  }
  const Time give_up_at = battle_ && waits_out_trouble() ? kNever : joined_at_ + deadline::kTapAtEdge;
  if (now >= give_up_at) {
    // The viewer now rests, and might reach no other edge in time for its tap.
    answer_tap(Code::timeout);
    end(Code::timeout);
  }
  if (over_) return kNever;
  wake = std::min(wake, give_up_at);
  if (tap_ && !battle_ && now >= tap_->refuse_at) answer_tap(Code::timeout);
  return tap_ ? std::min(wake, refuse_at()) : wake;
}

// Sends one segment and returns `now`, or returns when to try again. That is kNever to wait for news.
Time Run::advance(Time now) {
  if (current_.stream()->refusal() == Code::overloaded &&
      can_shrink(current_.layout(), size_.automatic() != nullptr)) {
    bridge_.close();
    chain_.close();
    follow(choose(Occasion::refusal, size_.asked(current_.layout().focus)), need_to_go_on());
  }
  if (started_) mind_chain();
  const auto& head = current_.stream()->head();
  const Index index = next_.value_or(head ? head->newest : delivery::kNoIndex);
  if (const Code code = obstacle(index); code != Code::ok) {
    // The news of the end names the next battle, and may come by another way than the last segment.
    if (code == Code::ended && next_ && battle().phase != Phase::ended) {
      awaits_news_since_ = std::min(awaits_news_since_, now);
      return now + Beat::kTick;
    }
    end_in(current_.layout(), code);
    return kNever;
  }
  if (withheld_) return kNever;
  if (!next_) return current_.stream()->current() ? try_picture(now, index) : kNever;
  const Time too_old = too_old_at(index);
  if (now >= too_old) return try_bridge(now, index);
  return std::min(try_picture(now, index), too_old);
}

// Until when a segment in the old layout waits for the tap's: as long as the player can. The old one often
// comes first, so a player with little in its buffer would never switch, did it not wait a moment anyway, and
// longer at the last chance. It never waits until it would have to go as a bridge.
Time Run::wait_for_target(Index index, const delivery::Stored& old) const {
  // On a path that is too slow, the old one would arrive later still.
  if (!tap_ && held_up_since_ != kNever && target_.layout().rung() < current_.layout().rung())
    return too_old_at(index) - Beat::kMoment;
  const bool last_chance = tap_ && old.arrived + media().segment() + deadline::kJitter > refuse_at();
  const Time patience = std::max(needed_at_ - kPlayerBuffer + deadline::kJitter,
                                 old.arrived + (last_chance ? deadline::kJitter : Beat::kMoment));
  return std::min(patience, too_old_at(index) - Beat::kMoment);
}

// Missed cuts leave every slot behind. A crowd would then get each segment at once, for good, and so fill its
// machine's link after every cut. Only a player that has stalled can take a later slot.
void Run::renew_slot(Time now, Index index) {
  if (!started_ || now <= needed_at_ || !audience_.crowded()) return;
  const Time cut = current_.stream()->cut_at(index);
  if (cut == kNever || slot_ >= cut) return;
  slot_ = outlet_.beat().slot_near(cut + std::min(kSlotSpread, media().segment() / 2) * turn_ / UINT8_MAX);
}

Time Run::due_at(size_t bytes) const {
  if (!started_ || !outlet_.transit().follows_player()) return slot_;
  const Layout form = join_.chains ? current_.layout().chain() : current_.layout();
  return outlet_.transit().due_at(slot_, bytes, media().segment_budget(form, 0));
}

Time Run::try_picture(Time now, Index index) {
  renew_slot(now, index);
  if (const delivery::Stored* wanted = target_.stream() != nullptr ? target_.stream()->get(index) : nullptr)
    return try_send(now, index, *wanted, target_, due_at(wanted->frame.bytes.size()));
  const delivery::Stored* segment =
      now < rests_until() ? current_.stream()->find(index) : current_.stream()->get(index);
  // Before its slot a run needs no news of the segment, which saves it a wake-up in every period.
  const Time due = due_at(segment != nullptr ? segment->frame.bytes.size()
                                             : media().segment_budget(current_.layout(), index));
  if (segment == nullptr) return started_ && due > now ? next_send_ = due : kNever;
  return try_send(
      now, index, *segment, current_,
      tap_ || target_.stream() != nullptr ? std::max(due, wait_for_target(index, *segment)) : due);
}

Time Run::try_bridge(Time now, Index index) {
  if (bridge_.stream() == nullptr) {
    open_bridges(now, index);
    return now;
  }
  // On a slow way to the mixer, pictures grow too old while a bridge is fetched. The time spent so far bounds
  // that way.
  const Duration spent = now - bridging_since_;
  const Time horizon = now + spent;
  // The gap grows while the run waits for the mixer. A viewer that does not read is no reason to fetch more.
  const Duration grown = bridge_.stream()->find(index) == nullptr ? std::min(spent, kBridgedAhead) : 0us;
  const Duration span = is_foreign(audience_.node(), join_.battle) ? kBridgedAheadAbroad : kBridgedAhead;
  const auto most = static_cast<Index>((span + grown) / media().segment());
  for (Index ahead = index; ahead <= index + most && horizon >= too_old_at(ahead); ++ahead)
    bridge_.stream()->get(ahead);
  // In a lag, each next picture would grow too old while the run waits for the bridge before it.
  const delivery::Stream& known = *(bridge_.stream()->head() ? bridge_ : current_).stream();
  if (const Index early = known.bridges_ahead(); early > 0) {
    for (Index ahead = index; ahead <= std::min(index + most, known.head()->newest + early); ++ahead)
      bridge_.stream()->get(ahead);
  }
  // From another region it would take a round trip to see that the chain is of no use.
  if (started_ && current_.chained() && is_foreign(audience_.node(), join_.battle))
    follow(current_.layout(), Need::running);
  // A peer's clock may have made a picture seem old. It has been read again by the time that the bridge
  // comes.
  const delivery::Stored* bridge = bridge_.stream()->get(index);
  const Time due = bridge != nullptr ? bridge->cut_at + deadline::kYoungestBridge : kNever;
  const delivery::Stored* picture = picture_of(index);
  // The chain that it has just left may have been the only stream that knew this cut.
  if (too_old_at(index) == kNever) return kNever;
  const Time cut = too_old_at(index) - deadline::kYoungestBridge;
  const Time shown_until = cut + oldest_picture((picture != nullptr ? picture->arrived : now) - cut);
  // No bridge leads to a younger picture than the newest.
  const bool newest = cut_at(index + 1) == kNever;
  if (newest && now < shown_until) return std::min(shown_until, try_picture(now, index));
  // A run that waited for each bridge to be old enough would find each next picture too old.
  if (due > now && now < shown_until && picture != nullptr) return std::min(due, try_picture(now, index));
  return bridge != nullptr ? try_send(now, index, *bridge, bridge_, due) : kNever;
}

// Sends the segment and returns `now`, or returns when to try again.
Time Run::try_send(Time now, Index index, const delivery::Stored& segment, Feed& from, Time due) {
  // The change that this edge has missed may be the host's removal.
  if (host_ && version_of(protocol::frame_payload(segment.frame.bytes)) > battle().version) {
    awaits_news_since_ = std::min(awaits_news_since_, now);
    return now + Beat::kTick;
  }
  awaits_news_since_ = kNever;
  // The answers of the run before must go first.
  if (!started_ && outlet_.has_messages()) return now + Beat::kTick;
  // On a long path, so must the refusal of a tap that has followed the Join.
  if (!started_ && outlet_.transit().round_trip() * outlet_.transit().slow_start(segment.frame.bytes.size()) >
                       deadline::kJitter)
    due = std::max(due, joined_at_ + Beat::kMoment);
  // A viewer who resumes repeats its open tap just behind the Join. A segment in between would cost a period.
  if (!started_ && join_.next_index && !tap_) due = std::max(due, joined_at_ + Beat::kTick);
  if (due > now) return next_send_ = due;
  const Bytes& frame = segment.frame.bytes;
  std::string prefix = answers_before(from);
  if (due = allowed_at(from, prefix.size() + frame.size()); due > now) return next_send_ = due;

  // The first packet's bytes load during the look's system call.
  prefetch(frame.data(), std::min<size_t>(frame.size(), 1500));
  outlet_.look(now);
  const protocol::Terms terms = terms_at(now, from.layout().rung());
  const std::string restated = outlet_.restate(terms);
  prefix.insert(0, outlet_.receipts().frame() + restated);
  if (!outlet_.transit().has_room(prefix.size() + frame.size(), outlet_.pacer()))
    return next_send_ = hold_up(now);
  if (due = allowed_at(from, prefix.size() + frame.size()); due > now) return next_send_ = due;
  displaced_ = !place_.reclaim();
  if (displaced_) return kNever;

  if (!restated.empty()) outlet_.stated(terms);
  send(now, index, segment, from, prefix);
  return now;
}

// Those that the next segment from there bears out.
std::string Run::answers_before(const Feed& from) const {
  std::string frames;
  if (!started_) frames += protocol::framed(protocol::Joined{join_.request, current_.layout(), media()});
  if (&from == &target_ && tap_) frames += protocol::framed(protocol::Switched{tap_->number, Code::ok});
  return frames;
}

Time Run::allowed_at(const Feed& from, size_t bytes) const {
  Pacer pacer = outlet_.pacer();
  pacer.set_rendition(media(), from.layout().rung());
  if (&from == &bridge_) return pacer.bridge_time();
  return started_ ? outlet_.transit().allowed_at(bytes, pacer) : pacer.picture_time(bytes);
}

// Viewers pool their votes for a while, and then stop one after another, lest the overload return.
bool Run::pooled(Time now) const {
  const Pressure& pressure = audience_.pressure();
  return now - std::max(pressure.overloaded_at(outlet_.steering().lost_at()), pressure.needed_time_at()) <
         kTroubleRemembered * (UINT8_MAX + turn_) / UINT8_MAX;
}

// Pooled answers wait at once, while the viewer learns of the terms only with its next segment.
bool Run::sends_soon(Time now) const {
  return next_send_ <= now + outlet_.ride_along(started_ && pooled(now) ? hold_after() : 0us);
}

protocol::Terms Run::terms_at(Time now, size_t rung) const {
  const Pressure& pressure = audience_.pressure();
  const Duration since = now - pressure.overloaded_at(outlet_.steering().lost_at());
  Risk risk = rung > current_.layout().rung() ? Risk::larger_size : Risk::none;
  if (pressure.step() != Pressure::none || since < 2 * kTroubleRemembered) risk = Risk::pressure;
  protocol::Terms terms = terms_for(now, outlet_.transit(), outlet_.steering(), media().segment(),
                                    media().segment_budget(rung), risk, pooled(now));
  if (asks_for_reports_) std::tie(terms.report_every, terms.report_waits) = std::pair(1, false);
  return terms;
}

// The path has no room for the next segment. Returns when to look again.
Time Run::hold_up(Time now) {
  held_up_since_ = std::min(held_up_since_, now);
  if (now - outlet_.transit().awaited_since() > kGoneAfter) place_.lend();
  return now + media().segment() / kLooksInPeriod;
}

void Run::send(Time now, Index index, const delivery::Stored& segment, Feed& from, std::string_view prefix) {
  const bool picture = &from != &bridge_;
  const bool switching = &from == &target_;
  const bool last = segment.last;
  if (const auto lost = outlet_.steering().fresh_loss_share())
    audience_.pressure().jams().note_loss(now, *lost);
  if (picture && started_) note_wait(due_at(segment.frame.bytes.size()) - segment.arrived);
  next_ = index + 1;
  linked_ = from.chained() && is_chained(segment);
  // Following afresh also makes a joining viewer a running one.
  if (switching || !started_) follow((picture ? from : current_).stream()->rendition().layout, Need::running);
  outlet_.receipts().sent();
  outlet_.send_segment(now, prefix, segment.frame, picture, [this] { return audience_.node().now(); });
  ++(picture ? audience_.counters.segments : audience_.counters.bridges);
  meter(index, picture, segment.frame.bytes.size());
  move_slot(now, index, picture);
  if (!std::exchange(started_, true)) ++audience_.counters.joins;
  if (picture) size_.allow(segment.sizes);
  if (picture) sent_picture(now, switching);
  if (last && battle().phase == Phase::ended) end(Code::ended);
}

// Each of a battle's runs holds the battle.
void Run::note_wait(Duration waited) {
  const Duration period = media().segment();
  // A troubled path may turn slower, and its pictures must then go sooner.
  if (outlet_.transit().follows_player()) waited -= deadline::kJitter / 2;
  if (!drift_.note(waited, period)) return;
  const Duration spread = SlotDrift::spread(period, battle_.use_count(), audience_.runs());
  drift_.aim(slot_, outlet_.beat(), spread, spread * turn_ / UINT8_MAX);
}

void Run::meter(Index index, bool picture, size_t bytes) {
  auto& [usage, viewings] = *battle_->meter;
  usage.viewer_ms += picture ? media().segment_ms : 0;
  usage.bytes += bytes;
  if (picture) viewings.add(index, 1);
  if (!log_) return;
  ++(picture ? log_->segments : log_->bridges);
  log_->bytes += bytes;
}

// Once this index has been sent.
void Run::move_slot(Time now, Index index, bool picture) {
  const Duration period = media().segment();
  const auto& head = current_.stream()->head();
  const auto behind = static_cast<int64_t>(head && head->newest > index ? head->newest - index : 0);
  if (!started_) {
    slot_ = outlet_.beat().slot_near(now) - period * behind;
    needed_at_ = now + kPlayerBuffer;
  }
  // A run that began on an old segment catches up too.
  if (behind > 1) slot_ = std::min(slot_, now - period * (behind - 1));
  // After a bridge the slot must not lie ahead, or each picture could grow too old while it waits for it.
  if (picture || slot_ + period <= now) slot_ += period - drift_.gain(period);
}

void Run::sent_picture(Time now, bool switching) {
  Audience::Counters& counters = audience_.counters;
  const Duration period = media().segment();
  bridge_.close();
  if (switching) target_.close();
  if (switching && tap_) {
    ++(now - tap_->made <= period + deadline::kJitter ? counters.switches : counters.slow_switches);
    size_.ask(tap_->layout);
    tap_.reset();
  }
  if (now > needed_at_) {
    ++counters.late_segments;
    needed_at_ = now + kPlayerBuffer;
  }
  // A player runs 5% fast while it holds more than its buffer.
  needed_at_ += needed_at_ - now > kPlayerBuffer ? period * 100 / 105 : period;

  const Duration held_up = now - std::min(now, std::exchange(held_up_since_, kNever));
  if (size_.automatic() == nullptr) return;
  size_.automatic()->sent(switching ? 0us : held_up, period);
  resize();
}

void Run::end(Code code, bool by_viewer) {
  if (std::exchange(over_, true)) return;
  if (log_) log_->end = by_viewer ? "left" : name_of(code);
  answer_tap(started_ ? Code::ended : Code::not_watching);
  if (!started_) {
    audience_.counters.refused_joins += by_viewer ? 0 : 1;
    turned_away_ = code == Code::overloaded;
    const std::string edge = code == Code::overloaded ? audience_.edge_with_room(join_.battle) : "";
    outlet_.queue(protocol::JoinRefused{join_.request, code, edge});
  } else if (!by_viewer) {
    const bool meant = code == Code::ended || code == Code::taken_down || code == Code::forbidden;
    audience_.counters.broken_runs += meant ? 0 : 1;
    // Clients go to the next battle whenever it is named.
    const bool over = code == Code::ended || code == Code::taken_down || battle().phase == Phase::ended;
    outlet_.queue(protocol::RunEnded{code, over ? battle().next : std::nullopt});
  }
}

}  // namespace duelcast
