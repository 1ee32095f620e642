#include "stage/state/chronicle.h"

namespace duelcast::stage {
namespace {

using Kind = History::Kind;

constexpr size_t kMostEvents = 4096;
// They are most of a stored result.
constexpr size_t kMostScores = 64;
// Missed cuts hold the countdown too, and count as a stop from this length on.
constexpr Duration kLeastStop = 1s;

struct Description {
  using Found = std::optional<std::pair<Kind, std::string>>;

  static Found as(Kind kind, std::string subject = {}) { return std::pair(kind, std::move(subject)); }
  static std::string name(const std::optional<BattleId>& id) { return id ? to_string(*id) : ""; }

  Found operator()(const command::Create& /*call*/) const { return {}; }
  Found operator()(const command::Read& /*call*/) const { return {}; }
  Found operator()(const command::Reserve& /*call*/) const { return {}; }
  Found operator()(const command::OfferEncoder& /*call*/) const { return {}; }
  Found operator()(const command::PickEncoder& /*call*/) const { return {}; }
  Found operator()(const command::LeaveSeat& /*call*/) const { return {}; }
  Found operator()(const command::Start& /*call*/) const { return as(Kind::started); }
  Found operator()(const command::SeatHost& call) const { return as(Kind::seated, call.host.id); }
  Found operator()(const command::UnseatHost& call) const {
    return as(call.remove ? Kind::removed : Kind::unseated, call.host);
  }
  Found operator()(const command::BlankHost& call) const {
    return as(call.blanked ? Kind::blanked : Kind::unblanked, call.host);
  }
  Found operator()(const command::MuteHost& call) const {
    return as(call.muted ? Kind::muted : Kind::unmuted, call.host);
  }
  Found operator()(const command::Ban& /*call*/) const { return as(Kind::banned); }
  Found operator()(const command::NameNext& call) const { return as(Kind::next, name(call.next)); }
  Found operator()(const command::Extend& call) const { return as(Kind::extended, call.extension.name); }
  Found operator()(const command::ShowBanner& call) const { return as(Kind::banner, call.text); }
  Found operator()(const command::SignOff& /*call*/) const { return as(Kind::signed_off); }
  Found operator()(const command::Close& call) const { return as(Kind::closed, call.forfeit); }
  Found operator()(const command::End& call) const { return as(Kind::end, name(call.next)); }
  Found operator()(const command::TakeDown& /*call*/) const { return as(Kind::taken_down); }
};

History::Moment moment_of(const Battle& battle, WallMs now) {
  return {now - std::min(now, battle.created_ms), battle.newest.value_or(0)};
}

void add_score(History& history, History::Score score) {
  std::vector<History::Score>& scores = history.scores;
  if (!scores.empty() &&
      scores.back().when.after_ms / history.step_ms >= score.when.after_ms / history.step_ms)
    scores.pop_back();
  scores.push_back(std::move(score));
}

// A stop for missed cuts shows only at the next cut. So the last event, which is that stop, goes back to the
// cut before, and ahead of the calls that were served meanwhile, unless one of them started the clock.
void move_stop_back(std::vector<History::Event>& events) {
  --events.back().when.index;
  for (size_t place = events.size() - 1; place > 0; --place) {
    History::Event& stop = events[place];
    History::Event& before = events[place - 1];
    if (before.when.index < stop.when.index || before.when.after_ms <= stop.when.after_ms) return;
    if (before.kind == Kind::started || before.kind == Kind::overtime) {
      stop.when = before.when;
      return;
    }
    std::swap(stop, before);
  }
}

}  // namespace

void Chronicle::note(Format format, const Battle& battle, WallMs now, Kind kind, std::string subject) {
  std::vector<History::Event>& events = history.events;
  // A full list still takes the first of each kind, so that it has the close.
  if (events.size() >= kMostEvents &&
      (format < 10 || std::ranges::count(events, kind, &History::Event::kind) > 0))
    return void(++history.omitted);
  events.push_back({moment_of(battle, now), kind, std::move(subject)});
}

void Chronicle::note_command(Format format, const Battle& battle, WallMs now,
                             const command::Command& command) {
  // Such a ban holds though its call has failed. Its subject tells it from the repeat that completes it.
  const auto* ban = std::get_if<command::Ban>(&command);
  if (format >= 10 && ban != nullptr && ban->here_only)
    return note(format, battle, now, Kind::banned, "here");
  if (auto found = std::visit(Description{}, command))
    note(format, battle, now, found->first, std::move(found->second));
}

void Chronicle::note_cut(Format format, const Battle& battle, const CutHeader& header, Duration gap) {
  const auto set_stopped = [&](bool now_stopped, WallMs when) {
    if (stopped != now_stopped)
      note(format, battle, when, now_stopped ? Kind::clock_stopped : Kind::clock_resumed);
    stopped = now_stopped;
  };
  if (header.phase == Phase::voting && !header.has(CutHeader::kLobby)) {
    const size_t listed = history.events.size();
    if (gap > battle.spec.media.segment() + kLeastStop) set_stopped(true, cut_ms);
    if (format >= 10 && history.events.size() > listed) move_stop_back(history.events);
    set_stopped(header.has(CutHeader::kClockStopped), header.cut_ms);
  }
  cut_ms = header.cut_ms;
  if (!history.scores.empty() && history.scores.back().counts == header.counts) return;
  add_score(history, {moment_of(battle, cut_ms), header.counts});
  while (history.scores.size() > kMostScores) {
    history.step_ms *= 2;
    for (History::Score& score : std::exchange(history.scores, {})) add_score(history, std::move(score));
  }
}

}  // namespace duelcast::stage
