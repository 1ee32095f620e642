#include "edge/viewers/audience.h"

#include <algorithm>

#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

// In a Goodbye, whose bytes count against the bitrate cap.
constexpr size_t kEdgesNamed = 2;
// Viewers leave over this long, so that the other edges meet no herd.
constexpr Duration kLeavingSpread = 2s;
constexpr int64_t kLeastProbesPerS = 5;
constexpr int64_t kRunsForProbePerS = 100;
constexpr Duration kWelcomeEvery = 50ms;
// A refusal has to fit the small messages' burst at the lowest bitrate.
constexpr size_t kLongestNamedUrl = 80;

}  // namespace

Audience::Counters::Counters(Metrics& metrics)
    : segments(metrics.counter("segments_sent_total", "Segments sent to viewers")),
      bridges(metrics.counter("bridges_sent_total", "Bridge segments sent in place of a late picture")),
      late_segments(
          metrics.counter("segments_late_total", "Segments sent after a 300 ms buffer would have run out")),
      joins(metrics.counter(R"(joins_total{outcome="joined"})", "Joins and resumes")),
      refused_joins(metrics.counter(R"(joins_total{outcome="refused"})", "Joins and resumes")),
      switches(
          metrics.counter(R"(switches_total{outcome="next_boundary"})", "Taps that were not superseded")),
      slow_switches(
          metrics.counter(R"(switches_total{outcome="later_boundary"})", "Taps that were not superseded")),
      refused_switches(
          metrics.counter(R"(switches_total{outcome="refused"})", "Taps that were not superseded")),
      broken_runs(metrics.counter("runs_broken_total", "Runs that ended before their battle did")),
      limited(metrics.counter("viewer_rate_limited_total", "Taps and votes over a viewer's limits")),
      shed(metrics.counter("viewers_shed_total", "Viewers sent to other edges for lack of CPU")),
      turned_out(
          metrics.counter("viewers_turned_out_total", "Runs that were ended so that the others stay live")) {}

Audience::Audience(Node& node, Battles& battles, Voting& voting, delivery::Subscriber& subscriber,
                   Directions& directions)
    : Part(node),
      battles(battles),
      voting(voting),
      streams(subscriber.streams()),
      counters(node.metrics()),
      overload(node, directions.loads(),
               {.waited = [this] { return turns_.waited(); },
                .sinking = [this] { return turns_.sinking(); },
                .seated = [this] { return runs() + places.lent; },
                .spared = [this] { return turns_.spared(); },
                .telling = [this] { return turns_.telling(); },
                .looked =
                    [this] {
                      admission.adjust_door();
                      relief_.hand_on();
                      const bool for_link = overload.signs().link_is_short;
                      if (const size_t count = overload.endings_due(); count > 0)
                        turns_.turn_out(count, for_link);
                    }}),
      admission(node, overload, directions.loads()),
      upstreams_(subscriber.upstreams()),
      directions_(directions),
      draining_(node.self().draining) {}

uint32_t Audience::add(Viewer& viewer) {
  overload.note_connection();
  while (!viewers_.emplace(++next_number_, &viewer).second) {
  }
  return next_number_;
}

void Audience::remove(uint32_t number) {
  viewers_.erase(number);
  unwelcomed_.erase(number);
}

void Audience::welcome(uint32_t number) {
  unwelcomed_.insert(number);
  admission.note_unwelcome();
  if (!welcome_.pending()) welcome_waiting();
}

bool Audience::has_turn(uint32_t number) {
  if (!overload.takes_turns() && turns_.empty()) return true;
  const Run* run = find(number)->run();
  turns_.add(number, run != nullptr && run->started() && run->has_tap());
  return false;
}

// After a gap that all edges have shared, viewers are about to hear from their own. A lost edge's are not.
bool Audience::is_worth_moving_to() const {
  return upstreams_.steady() || (upstreams_.on_time() && directions_.loads().just_lost_a_neighbour());
}

void Audience::welcome_waiting() {
  while (!unwelcomed_.empty() && supplied() && is_worth_moving_to() && !draining_ &&
         admission.has_room(1, 0, Newcomer::resuming)) {
    find(unwelcomed_.extract(unwelcomed_.begin()).value())->say_ready();
  }
  if (!unwelcomed_.empty()) welcome_.set_in(kWelcomeEvery);
}

Viewer* Audience::find(uint32_t number) const {
  const auto found = viewers_.find(number);
  return found == viewers_.end() ? nullptr : found->second;
}

std::vector<std::string> Audience::other_edges(const BattleId& battle) {
  const Directions::Viewers viewers = Directions::viewers_of(battles, battle);
  std::vector<std::string> urls;
  if (relief_.handing_on(node_.now()) && !draining_) {
    loads().announce_movers();
    urls = directions_.by_room(loads().takers(), battle, viewers, runs());
  }
  if (urls.empty()) urls = directions_.away_from_here(battle, viewers);
  urls.resize(std::min(urls.size(), kEdgesNamed));
  return urls;
}

std::string Audience::edge_with_room(const BattleId& battle, bool or_abroad) const {
  const Directions::Viewers viewers = Directions::viewers_of(battles, battle);
  auto urls = directions_.by_room(loads().with_room(), battle, viewers, runs());
  if (urls.empty() && or_abroad) urls = directions_.abroad(battle, viewers);
  return urls.empty() || urls.front().size() > kLongestNamedUrl ? "" : urls.front();
}

std::string Audience::url_of(NodeId edge) const {
  const auto* found = node_.fleet().find(edge);
  return found == nullptr || found->url.size() > kLongestNamedUrl ? "" : found->url;
}

bool Audience::may_probe() {
  return probes_.take(node_.now(), kLeastProbesPerS + runs() / kRunsForProbePerS);
}

void Audience::on_drain() {
  stopping_ = draining_ = true;
  send_away();
}

void Audience::on_fleet_change() {
  const bool was_draining = std::exchange(draining_, stopping_ || node_.self().draining);
  if (draining_ && !was_draining) send_away();
}

void Audience::send_away() {
  std::vector<std::pair<uint32_t, Viewer*>> viewers(viewers_.begin(), viewers_.end());
  std::ranges::sort(viewers);
  for (size_t i = 0; i < viewers.size(); ++i)
    viewers[i].second->send_away(node_.now() + kLeavingSpread * i / viewers.size(), Code::draining);
}

}  // namespace duelcast
