#include "stage/announcer.h"

#include <spdlog/spdlog.h>

namespace duelcast::stage {
namespace {

constexpr size_t kMaxInFlight = 16;
constexpr Duration kFirstBackoff = 1s;
constexpr Duration kMaxBackoff = 5min;

}  // namespace

Announcer::Announcer(Term& term)
    : term_(term),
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
  if (!term_.services.notifier || !backoffs_.emplace(serial, kFirstBackoff).second) return;
  due_.emplace(term_.node.now(), serial);
  timer_.set_soon();
}

void Announcer::send_due() {
  const auto& unnotified = term_.state.books().unnotified;
  while (!due_.empty() && in_flight_ < kMaxInFlight) {
    const auto [when, serial] = *due_.begin();
    if (when > term_.node.now()) return timer_.set(when);
    due_.erase(due_.begin());
    if (const auto found = unnotified.find(serial); found != unnotified.end()) {
      send(serial, found->second);
    } else {
      backoffs_.erase(serial);
    }
  }
}

void Announcer::send(uint64_t serial, const BattleId& id) {
  ++in_flight_;
  const auto done = term_.guard([this, serial](bool delivered) { finish(serial, delivered); });
  if (const Staged* staged = term_.state.find(serial)) return term_.services.notifier(staged->battle, done);
  Archive& archive = term_.services.archive;
  const bool complete = archive.stored(term_.shard) >= term_.state.books().retired;
  archive.find(id, term_.guard([this, id, done, complete](const Result<BattlePtr>& found) {
    if (found && *found) return term_.services.notifier(**found, done);
    // The result is no longer kept.
    if (found && complete) on_given_up(id);
    done(found && complete);
  }));
}

// A delivered final stays in hand for one more wait, so that it is not sent again before the log has the
// news.
void Announcer::finish(uint64_t serial, bool delivered) {
  --in_flight_;
  Duration& backoff = backoffs_.at(serial);
  due_.emplace(term_.node.now() + backoff, serial);
  backoff = std::min(2 * backoff, kMaxBackoff);
  if (delivered) {
    term_.propose_later(step::Notified{serial});
  } else {
    ++failures_;
  }
  timer_.set_soon();
}

}  // namespace duelcast::stage
