// When a run's next segment goes, and what follows from that.
#include "edge/viewers/run.h"
#include "edge/viewers/segment_version.h"

namespace duelcast {
namespace {

// A viewer that has not got a segment in this time seems gone. A live one has raced other edges long before.
constexpr Duration kGoneAfter = 3s;
// Of a bar's time, this is kept back for the ways between nodes, and for a client's clock.
constexpr Duration kClocksDiffer = 100ms;
// Renewed slots lie within this time after the cut.
constexpr Duration kSlotSpread = 200ms;

}  // namespace

// Missed cuts leave every slot behind. A crowd would then get each segment at once, for good, and so fill its
// machine's link after every cut. Only a player that has stalled can take a later slot.
void Run::renew_slot(Time now, Index index) {
  if (!started_ || now <= needed_at_ || !audience_.crowded()) return;
  const Time cut = current_.stream()->cut_at(index);
  if (cut == kNever || slot_ >= cut) return;
  slot_ = outlet_.beat().slot_near(cut + std::min(kSlotSpread, media().segment() / 2) * turn_ / UINT8_MAX);
}

Time Run::due_at(size_t bytes) const {
  if (paired_) return outlet_.gathering() ? slot_ : slot_ + pair_wait();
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
  std::string prefix = answers_before(from, segment);
  const size_t bytes = prefix.size() + frame.size();
  if (due = allowed_at(from, bytes + bytes_behind(index, from, bytes)); due > now) return next_send_ = due;

  // The first packet's bytes load during the look's system call.
  prefetch(frame.data(), std::min<size_t>(frame.size(), 1500));
  outlet_.look(now);
  if (const auto fate = outlet_.steering().take_fate(now))
    audience_.overload.note_fate(fate->sent, fate->packets, fate->resends);
  const protocol::Terms terms = terms_at(now, from.layout().rung());
  const std::string restated = outlet_.restate(terms);
  prefix.insert(0, outlet_.receipts().frame() + restated);
  if (!outlet_.gathering() && !outlet_.transit().has_room(prefix.size() + frame.size(), outlet_.pacer()))
    return next_send_ = hold_up(now);
  if (due = allowed_at(from, prefix.size() + frame.size()); due > now) return next_send_ = due;
  displaced_ = !place_.reclaim();
  if (displaced_) return kNever;

  if (!restated.empty()) outlet_.stated(terms);
  send(now, index, segment, from, prefix);
  return now;
}

// Those that the next segment from there bears out.
std::string Run::answers_before(const Feed& from, const delivery::Stored& segment) const {
  std::string frames;
  if (owes_joined_ && !withheld_) frames += protocol::framed(joined(current_.layout()));
  if (owes_date_ && &from != &bridge_) {
    const Time join_sent = joined_at_ - outlet_.transit().round_trip() / 2;
    const Duration left = segment.cut_at + deadline::kFreshBar - kClocksDiffer - join_sent;
    frames += protocol::framed(protocol::Fresh{static_cast<uint64_t>(std::max(left, 0us) / 1ms)});
  }
  if (&from == &target_ && tap_) frames += protocol::framed(protocol::Switched{tap_->number, Code::ok});
  return frames;
}

Time Run::allowed_at(const Feed& from, size_t bytes) const {
  Pacer pacer = outlet_.pacer();
  pacer.set_rendition(media(), from.layout().rung());
  if (&from == &bridge_ && !outlet_.gathering()) return pacer.bridge_time();
  return started_ ? outlet_.transit().allowed_at(bytes, pacer) : pacer.picture_time(bytes);
}

// The path has no room for the next segment. Returns when to look again.
Time Run::hold_up(Time now) {
  held_up_since_ = std::min(held_up_since_, now);
  note_miss(now);
  if (now - outlet_.transit().awaited_since() > kGoneAfter) place_.lend();
  return now + media().segment() / kLooksInPeriod;
}

void Run::send(Time now, Index index, const delivery::Stored& segment, Feed& from, std::string_view prefix) {
  const bool picture = &from != &bridge_;
  const bool switching = &from == &target_;
  const bool last = segment.last;
  if (const auto lost = outlet_.steering().fresh_loss_share()) audience_.overload.note_loss(now, *lost);
  if (picture && started_ && !paired_) note_wait(due_at(segment.frame.bytes.size()) - segment.arrived);
  next_ = index + 1;
  owes_joined_ &= withheld_;
  owes_date_ &= !picture;
  linked_ = from.chained() && holds_chained(segment);
  // Following afresh also makes a joining viewer a running one.
  if (switching || !started_) follow((picture ? from : current_).stream()->rendition().layout, Need::running);
  outlet_.receipts().sent();
  outlet_.send_segment(now, prefix, segment.frame, picture, [this] { return audience_.node().now(); });
  if (picture && !outlet_.pacer().deep()) outlet_.pacer().allow_for(audience_.overload.signs().lateness);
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
    needed_at_ = now + deadline::kPlayerBuffer;
  }
  // A run that began on an old segment catches up too.
  if (behind > 1) slot_ = std::min(slot_, now - period * (behind - 1));
  // After a bridge the slot must not lie ahead, or each picture could grow too old while it waits for it.
  if (picture || slot_ + period <= now) slot_ += period - drift_.gain(period);
}

void Run::sent_picture(Time now, bool switching) {
  Audience::Counters& counters = audience_.counters;
  const Duration period = media().segment();
  audience_.overload.note_picture(period);
  bridge_.close();
  if (switching) target_.close();
  if (switching && tap_) {
    ++(now - tap_->made <= period + deadline::kJitter ? counters.switches : counters.slow_switches);
    size_.ask(tap_->layout);
    tap_.reset();
  }
  if (now > needed_at_) {
    ++counters.late_segments;
    needed_at_ = now + deadline::kPlayerBuffer;
  }
  // A player runs 5% fast while it holds more than its buffer.
  needed_at_ += needed_at_ - now > deadline::kPlayerBuffer ? period * 100 / 105 : period;

  outlet_.transit().expect_picture(media(), *next_, !size_.settled(current_.layout()));

  const Duration held_up = now - std::min(now, std::exchange(held_up_since_, kNever));
  if (size_.automatic() == nullptr) return;
  size_.automatic()->sent(switching ? 0us : held_up, period);
  resize();
}

}  // namespace duelcast
