#include "stage/commands/announcer.h"

#include <spdlog/spdlog.h>

namespace duelcast::stage {
namespace {

// It counts posts in place of bytes. Every shard of the fleet may always have one open.
constexpr Window::Limits kWindow{.least_bytes = 1, .most_bytes = 16, .most_messages = 16, .queue = 1s};
constexpr Duration kFirstBackoff = 1s;
// A final waits so long after its sixth failure, by when each member of its cell has tried.
constexpr Duration kStuckBackoff = 32s;
constexpr Duration kMaxBackoff = 5min;

}  // namespace

Announcer::Announcer(Term& term, const Uses& uses)
    : term_(term),
      uses_(uses),
      window_(kWindow),
      failures_(
          term.node.metrics().counter("stage_webhook_failures_total", "Finals that must be sent again")),
      given_up_(
          term.node.metrics().counter("stage_webhooks_given_up_total", "Finals that will never be sent")),
      timer_(term.node, [this] { send_due(); }) {
  for (const auto& [serial, id] : term.state.books().unnotified) add(serial);
}

void Announcer::on_change(const Staged& staged) {
  if (term_.state.books().unnotified.contains(staged.serial())) add(staged.serial());
}

void Announcer::on_given_up(const BattleId& battle) {
  ++given_up_;
  spdlog::error("the platform has not taken the final of {}, and it is sent no more", to_string(battle));
}

void Announcer::add(uint64_t serial) {
  if (!uses_.notifier || !backoffs_.emplace(serial, kFirstBackoff).second) return;
  due_.emplace(term_.node.now(), serial);
  timer_.set_soon();
}

void Announcer::send_due() {
  const auto& unnotified = term_.state.books().unnotified;
  while (!due_.empty() && window_.open()) {
    const auto [when, serial] = *due_.begin();
    if (when > term_.node.now()) return timer_.set(when);
    due_.erase(due_.begin());
    if (const auto found = unnotified.find(serial); found != unnotified.end()) {
      send(serial, found->second);
    } else {
      backoffs_.erase(serial);
      stuck_.erase(serial);
    }
  }
}

void Announcer::send(uint64_t serial, const BattleId& id) {
  const Window::Ticket ticket = window_.send(term_.node.now(), 1);
  const auto done =
      term_.guard([this, serial, ticket](bool delivered) { finish(serial, ticket, delivered); });
  if (const Staged* staged = term_.state.find(serial)) return uses_.notifier(staged->battle, done);
  uses_.archive.find(id, term_.guard([this, id, done](const Result<BattlePtr>& found) {
    if (found && *found) return uses_.notifier(**found, done);
    // Before format 5, a result could be dropped while it waited.
    if (found) on_given_up(id);
    done(found.has_value());
  }));
}

// A delivered final stays in hand for one more wait, so that it is not sent again before the log has the
// news.
void Announcer::finish(uint64_t serial, const Window::Ticket& ticket, bool delivered) {
  Duration& backoff = backoffs_.at(serial);
  due_.emplace(term_.node.now() + backoff, serial);
  if (!delivered && backoff >= kStuckBackoff) stuck_.insert(serial);
  backoff = std::min(2 * backoff, kMaxBackoff);
  if (delivered) {
    stuck_.erase(serial);
    window_.answered(term_.node.now(), ticket);
    term_.propose_later(step::Notified{.serial = serial, .taken_ms = uses_.archive.board().latest_time()});
  } else {
    window_.failed(term_.node.now(), ticket);
    ++failures_;
  }
  timer_.set_soon();
}

}  // namespace duelcast::stage
