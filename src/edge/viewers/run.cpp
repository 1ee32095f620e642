#include "edge/viewers/run.h"

#include "common/battles/rules.h"

namespace duelcast {
namespace {

// Of an ended battle. That covers a result of the default length.
constexpr Duration kShortRest = 15s;

Newcomer newcomer_for(Time now, const Outlet& outlet, const protocol::Join& join, bool watching) {
  if (outlet.turned_out()) return Newcomer::fresh;
  if (watching) return Newcomer::staying;
  if (!join.next_index) return Newcomer::fresh;
  return outlet.invited(now) ? Newcomer::invited : Newcomer::resuming;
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

Run::Run(Audience& audience, Outlet& outlet, Timer& wake, const protocol::Join& join, bool watching,
         const WaitingLine::Ticket* ticket)
    : audience_(audience),
      outlet_(outlet),
      wake_(wake),
      join_(join),
      joined_at_(audience.node().now()),
      next_(join.next_index),
      needed_at_(joined_at_ + deadline::kPlayerBuffer),
      turn_(audience.node().world().random()),
      newcomer_(newcomer_for(joined_at_, outlet, join, watching)),
      referred_to_(ticket != nullptr ? ticket->referred_to() : std::nullopt),
      waited_(ticket != nullptr) {}

Duration Run::behind(Time now) const {
  if (!started_ || over_) return 0us;
  return now - std::min(now, current_.stream()->cut_at(*next_ - 1));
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
  if (const Code code = admit(layout); code != Code::ok) {
    // It would wait for room in vain, and only RunEnded names the next battle.
    if (code == Code::overloaded && this->battle().phase == Phase::ended) return end_joined(layout);
    const bool stranger = newcomer_ == Newcomer::fresh && !outlet_.turned_out() && !waited_;
    in_line_ = code == Code::overloaded && (!stranger || audience_.line.takes_strangers());
    join_.layout = layout;
    return end_in(layout, code);
  }

  place_.take(grant.token);
  outlet_.set_turned_out(false);
  size_.ask(join_.layout);
  linked_ = next_ && join_.chains && join_.chain == layout && media().has_chains();
  follow(linked_ ? layout.chain() : layout,
         can_shrink(layout, is_auto(join_.layout)) ? Need::enlarging : need_to_go_on());
  if (join_.last_segment_age_ms != protocol::kNoLastSegment && !resumes_in_stride())
    outlet_.pacer().resume(joined_at_, joined_at_ - join_.last_segment_age_ms * 1ms);
}

// This connection has brought the viewer's last segment, and on time, so its pacer knows all that counts.
bool Run::resumes_in_stride() const {
  const Duration age = join_.last_segment_age_ms * 1ms;
  const Time latest = outlet_.pacer().last_picture() + outlet_.transit().round_trip() + deadline::kHoldAfter;
  return outlet_.pacer().started() && joined_at_ - age <= latest &&
         age <= media().segment() + deadline::kHoldAfter;
}

void Run::go_on(uint16_t request) {
  join_.request = request;
  owes_joined_ = true;
}

std::optional<WaitingLine::Wish> Run::wish() const {
  if (!in_line_) return std::nullopt;
  if (started_) return WaitingLine::Wish{bits_per_s(current_.layout())};
  return WaitingLine::Wish{bits_per_s(join_.layout), newcomer_};
}

void Run::give_to(const Grant& grant) {
  token_ = grant.token;
  person_ = grant.person;
  of_spectator_ = grant.only_watches;
  host_ = grant.host.empty() ? nullptr : std::make_unique<const std::string>(grant.host);
}

void Run::offer_to(const Grant& grant) {
  if (battle_ && grant.opens(battle())) give_to(grant);
}

void Run::withhold(bool withheld) {
  withheld_ = withheld;
  if (!started_) wake_.set_soon();
}

Code Run::admit(Layout layout) const {
  if (battle().taken_down) return Code::taken_down;
  if (battle().phase == Phase::ended && (!next_ || !battle().newest || *next_ > *battle().newest))
    return Code::ended;
  if (!offers(battle(), layout)) return Code::unknown_layout;
  if (audience_.draining()) return Code::draining;
  // A run that has little left takes no place for long.
  if (battle().phase == Phase::ended && media().segment() * (*battle().newest - *next_) <= kShortRest)
    return Code::ok;
  return audience_.admission.admit(bits_per_s(layout), newcomer_) ? Code::ok : Code::overloaded;
}

// Only RunEnded names the next battle, so a viewer that resumes behind the last segment is joined first.
void Run::end_in(Layout layout, Code code) {
  if (code == Code::ended && next_ && battle().newest) {
    if (*next_ <= *battle().newest) return end(Code::out_of_window);
    if (*next_ == *battle().newest + 1 && !started_) return end_joined(layout);
  }
  end(code);
}

void Run::end_joined(Layout layout) {
  started_ = true;
  const protocol::Terms terms =
      terms_for(audience_.node().now(), outlet_.transit(), outlet_.steering(), media().segment(),
                media().segment_budget(layout.rung()), Risk::none, false);
  outlet_.queue(terms);
  outlet_.stated(terms);
  outlet_.queue(joined(layout));
  end(Code::ended);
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

void Run::prefetch_parts(Prefetching::Reach reach) const {
  const delivery::Stream* stream = current_.stream();
  if (!battle_ || stream == nullptr) return;
  if (reach == Prefetching::Reach::near) {
    prefetch(*stream);
    prefetch(*battle_);
  } else {
    stream->prefetch_newest();
    prefetch(battle());
    prefetch(battle_->meter.get(), sizeof *battle_->meter);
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
    if (outlet_.transit().overlapping()) {
      outlet_.look(now);
      note_miss(now);
    }
    await_region(now);
    const Time bridges_due = ask_for_bridges(now);
    wake = send_due(now);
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
  if (withheld_ && !started_) return kNever;
  if (!next_) return current_.stream()->current() ? try_picture(now, index) : kNever;
  const Time too_old = too_old_at(index);
  if (now >= too_old) return try_bridge(now, index);
  // A viewer who has waited that long for a picture that seems young may have waited out a pause of this VM.
  const bool starved = !started_ && join_.last_segment_age_ms != protocol::kNoLastSegment &&
                       join_.last_segment_age_ms * 1ms > deadline::kOldestPicture + media().segment();
  if (starved && current_.stream()->is_unconfirmed(index, joined_at_)) return too_old;
  return std::min(try_picture(now, index), too_old);
}

void Run::end(Code code, bool by_viewer) {
  if (std::exchange(over_, true)) return;
  if (log_) log_->end = by_viewer ? "left" : name_of(code);
  answer_tap(started_ ? Code::ended : Code::not_watching);
  constexpr uint8_t kSilenceS = WaitingLine::kSilence / 1s;
  if (!started_) {
    audience_.counters.refused_joins += by_viewer ? 0 : 1;
    turned_away_ = code == Code::overloaded;
    const std::string edge = !turned_away_  ? ""
                             : referred_to_ ? audience_.url_of(*referred_to_)
                                            : audience_.edge_with_room(join_.battle);
    outlet_.queue(protocol::JoinRefused{join_.request, code, edge, in_line_, kSilenceS});
  } else if (!by_viewer) {
    const bool meant = code == Code::ended || code == Code::taken_down || code == Code::forbidden;
    audience_.counters.broken_runs += meant ? 0 : 1;
    // Clients go to the next battle whenever it is named.
    const bool over = code == Code::ended || code == Code::taken_down || battle().phase == Phase::ended;
    in_line_ = outlet_.turned_out();
    outlet_.queue(protocol::RunEnded{code, over ? battle().next : std::nullopt, in_line_, kSilenceS});
  }
}

}  // namespace duelcast
