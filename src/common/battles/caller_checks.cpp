#include "common/battles/caller_checks.h"

namespace duelcast {
namespace {

// The kernel does not announce that a probe was answered.
constexpr Duration kFirstLook = 200us;

}  // namespace

void CallerChecks::check(Probe probe, Time deadline, Done done) {
  ++last_;
  Check& check = checks_.try_emplace(last_, *this, last_).first->second;
  check.probe = std::move(probe);
  check.done = std::move(done);
  check.began = node_.now();
  check.deadline = deadline;
  look(last_, true);
}

void CallerChecks::look(uint64_t number, bool anew) {
  Check& check = checks_.at(number);
  const Time now = node_.now();
  const Presence presence = now >= check.deadline ? Presence::gone
                            : check.probe         ? check.probe(anew)
                                                  : Presence::waiting;
  if (presence == Presence::unsure) return check.timer.set(now + kFirstLook + (now - check.began) / 4);
  const auto over = checks_.extract(number);
  if (presence == Presence::waiting) return check.done(std::nullopt);
  check.done(
      Error{Code::unavailable,
            "the caller was not seen to wait: keep the connection open both ways, and make one call at a "
            "time for each host"});
}

}  // namespace duelcast
