#include "edge/close/reporter.h"

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

// An unanswered report is followed by another after a time that doubles within these.
constexpr Duration kLeastPatience = 150ms;
constexpr Duration kMostPatience = 600ms;

}  // namespace

RosterReporter::RosterReporter(Node& node, Battles& battles, const BattleId& battle, Summarize summarize)
    : node_(node),
      battles_(battles),
      battle_(battle),
      summarize_(std::move(summarize)),
      patience_(kLeastPatience) {
  schedule();
}

void RosterReporter::note(Duration within) {
  if (node_.now() + within >= due_) return;
  due_ = node_.now() + within;
  schedule();
}

void RosterReporter::note(roster::Name name, const roster::Entry& entry, Duration within) {
  if (!keeps(name)) return;
  unsaved_[name] = {entry, next()};
  note(within);
}

void RosterReporter::note(roster::Spectator::Place place, const roster::Spectator& spectator) {
  unsaved_spectators_[place] = {spectator, next()};
}

void RosterReporter::await(uint64_t number, Saved saved) {
  if (number <= saved_) return saved(true);
  waits_.push_back({number, node_.now() + deadline::kHandBackRelayed, std::move(saved)});
}

void RosterReporter::end_waits(bool voting) {
  std::deque<Wait> ended;
  for (Wait& wait : std::exchange(waits_, {}))
    (!voting || wait.number <= saved_ || node_.now() >= wait.until ? ended : waits_)
        .push_back(std::move(wait));
  for (const Wait& wait : ended) wait.saved(!voting || wait.number <= saved_);
}

void RosterReporter::take(const roster::Reported& reported) {
  if (reported.life != life_ || reported.number <= saved_) return;
  saved_ = reported.number;
  // A name that was dropped stays so, though a close or a restore begins the roster anew.
  halvings_ = std::max(halvings_, reported.halvings);
  absl::erase_if(unsaved_,
                 [this](const auto& each) { return each.second.second <= saved_ || !keeps(each.first); });
  absl::erase_if(unsaved_spectators_, [this](const auto& each) { return each.second.second <= saved_; });
  if (saved_ >= sent_) patience_ = std::clamp(2 * (node_.now() - sent_at_), kLeastPatience, kMostPatience);
  unanswered_since_ = saved_ >= sent_ ? kNever : sent_at_;
  schedule();
  end_waits(true);
}

std::optional<roster::Report> RosterReporter::overdue() {
  if (unanswered_since_ > node_.now() - deadline::kCallEvery) return std::nullopt;
  return make();
}

roster::Report RosterReporter::make() {
  roster::Report report{battle_, node_.id(), life_, ++made_, {stamp_of(node_.now()).count()}, summarize_()};
  report.entries.reserve(unsaved_.size());
  for (const auto& [name, unsaved] : unsaved_) report.entries.emplace_back(name, unsaved.first);
  for (const auto& [place, unsaved] : unsaved_spectators_)
    report.spectators.emplace_back(place, unsaved.first);
  return report;
}

void RosterReporter::send() {
  if (saved_ < sent_) patience_ = std::min(2 * patience_, kMostPatience);
  due_ = kNever;
  battles_.tell(make());
  sent_ = made_;
  sent_at_ = node_.now();
  unanswered_since_ = std::min(unanswered_since_, sent_at_);
  schedule();
}

void RosterReporter::schedule() {
  send_.set(saved_ < sent_ ? sent_at_ + patience_ : std::min(due_, sent_at_ + roster::kReportEvery));
}

}  // namespace duelcast
