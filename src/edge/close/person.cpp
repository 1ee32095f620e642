#include "edge/close/person.h"

namespace duelcast {

Visit* Person::find(uint64_t id) {
  auto* const found = std::ranges::find(visits, id, &Visit::id);
  return found != visits.end() ? found : nullptr;
}

Probing* Person::find(const Attendee& attendee) {
  auto* const found = std::ranges::find(sockets, &attendee, &Probing::attendee);
  return found != sockets.end() ? found : nullptr;
}

bool Person::can_list(uint64_t id) {
  return visits.size() < roster::Entry::kMostVisits || find(id) != nullptr;
}

Visit& Person::visit(uint64_t id, bool listed) {
  Visit* const known = find(id);
  return known != nullptr ? *known : visits.emplace_back(id, listed);
}

void Person::release(uint64_t id) {
  Visit* const visit = find(id);
  if (visit != nullptr && !visit->release() && !visit->listed()) visits.erase(visit);
}

void Person::recount(const roster::Visit& before, const Visit& visit, roster::Summary& summary) {
  using enum roster::Visit::State;
  const auto count = [&](const roster::Visit& run, int more) {
    if (!run.counted) return;
    summary.began += more;
    entry.runs += more;
    if (run.state != open) entry.cleared += more;
    if (run.state == left) summary.left += more;
    if (!run.cleared_for_now()) return;
    summary.signed_off += more;
    entry.signed_off += more;
  };
  count(before, -1);
  count(visit.run(), 1);
  entry.visits.clear();
  for (const Visit& each : visits) {
    if (each.listed()) entry.visits.push_back(each.run());
  }
}

// A socket that lingers unanswered does not hide a goodbye on a later one. The close does not wait for one
// who has signed out, since no other edge would take it for a voter.
roster::Entry::State Person::presence() const {
  using enum roster::Entry::State;
  if (signed_out()) return left;
  auto state = goodbye >= heard ? left : silent;
  for (const Probing& socket : sockets) {
    if (!socket.silent && state != answered) state = socket.answered ? answered : here;
  }
  return state;
}

bool Person::signed_out() const {
  const auto is_out = [](const Probing& socket) {
    return socket.only_watches && socket.attendee->signed_out();
  };
  return !sockets.empty() && std::ranges::all_of(sockets, is_out);
}

}  // namespace duelcast
