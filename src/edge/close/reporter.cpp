#include "edge/close/reporter.h"

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

// An unanswered report is followed by another after a time that doubles within these.
constexpr Duration kLeastPatience = 150ms;
constexpr Duration kMostPatience = 600ms;
// An edge's sample has about so many names at most. It grows again when it is down to a quarter.
constexpr size_t kSampleNames = 64;
// A leader that is late must not get a large backlog again and again. So only this many items are repeated
// in every report, and more only this often.
constexpr size_t kFewItems = 2 * kSampleNames;
constexpr Duration kRepeatEvery = 1s;
// An audience that has doubled is expected to do so again within this time.
constexpr Duration kRush = 500ms;
// A crowd whose sample has been halved so often changes all the time, in a rush and at the last ping. Its
// reports then keep this far apart.
constexpr uint8_t kLargeCrowd = 4;
constexpr Duration kLargeCrowdGap = 100ms;

uint8_t halvings_to(size_t most, size_t names) { return std::bit_width(names > 0 ? (names - 1) / most : 0); }

}  // namespace

RosterReporter::RosterReporter(Node& node, Battles& battles, const BattleId& battle, Summarize summarize)
    : node_(node),
      battles_(battles),
      battle_(battle),
      numbered_(roster::is_numbered(battles.find(battle)->created_in)),
      summarize_(std::move(summarize)),
      patience_(kLeastPatience) {
  schedule();
}

void RosterReporter::note_audience(size_t names) {
  const uint8_t least = halvings_to(kSampleNames, names);
  if (!numbered_ || least <= sample_) return;
  sample_ = least;
  sample_report_ = next();
  rush_until_ = node_.now() + kRush;
  absl::erase_if(held_, [this](const auto& each) { return !lists(each.first, each.second); });
  absl::erase_if(unsaved_, [this](const auto& each) { return !lists(each.first, each.second.first); });
}

// The log must first have dropped the names that the sample has lost, since their entries are out of date.
bool RosterReporter::resample(size_t names) {
  note_audience(names);
  const uint8_t most = halvings_to(kSampleNames / 2, names);
  if (sample_ <= most || saved_ < sample_report_) return false;
  sample_ = most;
  return true;
}

roster::Number RosterReporter::restate(roster::Number number, Standing standing) {
  using enum Standing;
  if (!numbered_) return 0;
  if (!staying_.has(number)) {
    if (standing == withdrawn) return 0;
    if (standing == left && number != 0) return number;
    staying_.add(number = ++given_);
  }
  if (standing == (heard_.has(number) ? heard : open)) return number;
  standing == heard ? heard_.add(number) : heard_.remove(number);
  if (standing >= left) staying_.remove(number);
  unsaved_standings_[number] = {standing, next()};
  return standing == withdrawn ? 0 : number;
}

roster::Number RosterReporter::take_over(const roster::Pass& pass, roster::Number last) {
  restate(last, Standing::withdrawn);
  const roster::Number number = restate(0, Standing::open);
  if (number != 0) unsaved_moves_[number] = {pass, next()};
  return number;
}

void RosterReporter::void_heard() {
  heard_ = {};
  absl::erase_if(unsaved_standings_, [](const auto& each) { return each.second.first == Standing::heard; });
}

void RosterReporter::note_passless(roster::Number number, uint64_t visit) {
  unsaved_passless_[number] = {visit, next()};
}

void RosterReporter::note_http(roster::Number number, uint64_t visit) {
  unsaved_http_[number] = {visit, next()};
}

void RosterReporter::note(Duration within) {
  if (node_.now() + within >= due_) return;
  due_ = node_.now() + within;
  schedule();
}

void RosterReporter::note(roster::Name name, const roster::Entry& entry, Duration within) {
  if (!lists(name, entry)) return;
  only_answered_.erase(name);
  if (node_.now() < rush_until_ && entry.state == roster::Entry::State::here && entry.cleared == 0 &&
      !entry.has(roster::Entry::kSingled)) {
    held_[name] = entry;
    return note(within);
  }
  held_.erase(name);
  unsaved_[name] = {entry, next()};
  note(within);
}

void RosterReporter::note_answer(roster::Name name, const roster::Entry& entry, Duration within) {
  if (!lists(name, entry)) return;
  const bool log_has_rest =
      only_answered_.contains(name) || !(unsaved_.contains(name) || held_.contains(name));
  note(name, entry, within);
  if (!numbered_ || !log_has_rest || !entry.is_plain() || held_.contains(name)) return;
  if (entry.visits[0].state == roster::Visit::State::signed_off) {
    unsaved_.erase(name);
  } else {
    only_answered_.insert(name);
  }
}

void RosterReporter::await(uint64_t number, Saved saved) {
  if (number <= saved_) return saved(true);
  waits_.push_back({number, node_.now() + deadline::kHandBackRelayed, std::move(saved)});
  if (waits_.size() == 1 && sample_ >= kLargeCrowd) schedule();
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
  const auto is_saved = [this](const auto& each) { return each.second.second <= saved_; };
  absl::erase_if(unsaved_, [&](const auto& each) { return is_saved(each) || !keeps(each.first); });
  absl::erase_if(unsaved_standings_, is_saved);
  absl::erase_if(unsaved_moves_, is_saved);
  absl::erase_if(unsaved_passless_, is_saved);
  absl::erase_if(unsaved_http_, is_saved);
  const bool answered = saved_ >= usual_.last;
  if (answered) patience_ = std::clamp(2 * (node_.now() - sent_at_), kLeastPatience, kMostPatience);
  unanswered_since_ = answered ? kNever : sent_at_;
  schedule();
  end_waits(true);
}

std::optional<roster::Report> RosterReporter::overdue() {
  if (unanswered_since_ > node_.now() - deadline::kCallEvery) return std::nullopt;
  return make(with_marks_);
}

roster::Report RosterReporter::make(Way& way) {
  const Time now = node_.now();
  if (now >= rush_until_) {
    for (auto& [name, entry] : std::exchange(held_, {})) unsaved_[name] = {std::move(entry), next()};
  }
  roster::Report report{battle_, node_.id(), life_, ++made_, {stamp_of(now).count()}, summarize_()};
  const bool few =
      unsaved_.size() + unsaved_moves_.size() + unsaved_passless_.size() + unsaved_http_.size() <= kFewItems;
  const bool repeats = !numbered_ || few || now >= way.repeated + kRepeatEvery;
  report.after = repeats ? saved_ : std::max(saved_, way.last);
  way = {made_, report.after == saved_ ? now : way.repeated};
  report.saved = saved_;
  report.sample = sample_;
  const auto copy = [after = report.after](const auto& unsaved, auto& items) {
    for (const auto& [key, item] : unsaved) {
      if (item.second > after) items.emplace_back(key, item.first);
    }
  };
  copy(unsaved_, report.entries);
  roster::Numbers& numbers = report.numbers;
  copy(unsaved_moves_, numbers.moves);
  copy(unsaved_passless_, numbers.passless);
  copy(unsaved_http_, numbers.http);
  numbers.given = given_;
  const std::array sets{&numbers.reopened, &numbers.heard, &numbers.left, &numbers.withdrawn};
  for (const auto& [number, standing] : unsaved_standings_)
    sets.at(static_cast<size_t>(standing.first))->add(number);
  return report;
}

void RosterReporter::send() {
  if (saved_ < usual_.last) patience_ = std::min(2 * patience_, kMostPatience);
  due_ = kNever;
  battles_.tell(make(usual_));
  sent_at_ = node_.now();
  unanswered_since_ = std::min(unanswered_since_, sent_at_);
  schedule();
}

void RosterReporter::schedule() {
  if (saved_ < usual_.last) return send_.set(sent_at_ + patience_);
  const bool paced = sample_ >= kLargeCrowd && (waits_.empty() || node_.now() < rush_until_);
  const Time due = std::min({due_, sent_at_ + roster::kReportEvery, held_.empty() ? kNever : rush_until_});
  send_.set(paced ? std::max(due, sent_at_ + kLargeCrowdGap) : due);
}

}  // namespace duelcast
