#include "common/battles/usage_reporter.h"

#include <ranges>

namespace duelcast {
namespace {

constexpr Duration kRepeatUsageAfter = 1s;
// A stage that has been silent for so long may be gone for good.
constexpr Duration kGiveUpUsageAfter = 1h;
// A silent stage must not keep a stopping edge from its restart.
constexpr Duration kLastUsageWait = 500ms;
constexpr Duration kRepeatLastUsageAfter = kLastUsageWait / 5;

}  // namespace

UsageReporter::UsageReporter(Node& node, BattleSource& source) : Part(node), source_(source) {
  node.on<stage::UsageReplies>([this](NodeId /*from*/, stage::UsageReplies replies) {
    for (auto& item : replies.items) take(std::move(item));
  });
}

std::shared_ptr<UsageReporter::Meter> UsageReporter::meter_for(const BattleId& id) {
  return accounts_.try_emplace(id, Account{.made = node_.now()}).first->second.meter;
}

void UsageReporter::report_all(const std::function<bool(const BattleId&)>& has_ended) {
  for (const BattleId& id : std::views::keys(accounts_)) report(id, has_ended(id));
}

void UsageReporter::report(const BattleId& id, bool at_once) {
  Account& account = accounts_.at(id);
  const Time now = node_.now();
  if (account.open) {
    if (now < account.sent + (leaving_ == kNever ? kRepeatUsageAfter : kRepeatLastUsageAfter)) return;
    account.sent = now;
    return source_.tell(*account.open);
  }
  // All battles' reports fall due together, so that they share messages.
  const auto turn_of = [](Time time) { return time.time_since_epoch() / stage::Used::kEvery; };
  if (account.meter->usage.bytes == 0) {
    account.made = now;
    return;
  }
  if (turn_of(now) == turn_of(account.made) && !at_once) return;
  if (life_ == 0) life_ = node_.world().random() | 1U;
  auto [usage, viewings] = std::exchange(*account.meter, {});
  stage::Used report{.battle = id,
                     .span_ms = {static_cast<uint64_t>((now - account.made) / 1ms)},
                     .usage = usage,
                     .life = life_,
                     .number = ++last_number_,
                     .viewings = std::move(viewings)};
  account.made = account.sent = now;
  source_.tell(report);
  account.open = std::move(report);
}

bool UsageReporter::owes(const BattleId& id) const {
  const Account& account = accounts_.at(id);
  return (account.open || account.meter->usage.bytes > 0) && node_.now() < account.made + kGiveUpUsageAfter;
}

// Two relays with different fleet files can take each other for their parent.
void UsageReporter::pass_on(NodeId from, stage::Used report) {
  if (std::ranges::count(report.way, from) > 0) return;
  report.way.push_back(from);
  source_.tell(report);
}

void UsageReporter::take(stage::UsageTaken taken) {
  if (!taken.way.empty()) return roster::send_back(replies_, std::move(taken));
  const auto found = accounts_.find(taken.battle);
  if (found == accounts_.end() || taken.life != life_) return;
  std::optional<stage::Used>& open = found->second.open;
  if (open && open->number == taken.number) open.reset();
  if (leaving_ != kNever) report(taken.battle, true);
}

void UsageReporter::on_leave() {
  leaving_ = std::min(leaving_, node_.now());
  for (const BattleId& id : std::views::keys(accounts_)) report(id, true);
  if (!drained()) repeat_last_.set_in(kRepeatLastUsageAfter);
}

bool UsageReporter::drained() const {
  return leaving_ == kNever || node_.now() >= leaving_ + kLastUsageWait ||
         std::ranges::none_of(accounts_, [](const auto& entry) { return entry.second.open.has_value(); });
}

}  // namespace duelcast
