#include "sim/crowd.h"

#include "contracts/model/deadlines.h"

namespace duelcast::test {

Crowd::Crowd(Cluster& cluster) : cluster_(cluster) {
  BattleSpec spec = thin_battle(2 + cluster.draw(2));
  spec.media.segment_ms = std::array{500, 500, 250, 1000}[cluster.draw(4)];
  segment_ = spec.media.segment();
  current_.fill(cluster.create(spec));
  start_short_battle();
  for (const size_t series : {0, 0, 0, 1, 1}) add_watcher(series);
  watchers_.front().viewer->refuse_chains();
  every(150ms, [this] { vote(); });
  every(900ms,
        [this] { cluster_.gift(current_[cluster_.draw(2)], cluster_.draw(2), 2 + cluster_.draw(999)); });
  every(500ms, [this] { tap(); });
  every(2s, [this] { compare_mixers(); });
  every(4s, [this] { change_roster(); });
  every(5s, [this] {
    if (!calm_) disturb_someone(cluster_.sim().between(200ms, 4s));
  });
}

void Crowd::later(Duration low, Duration high, std::function<void()> action) {
  cluster_.sim().after(cluster_.sim().between(low, high), [this, action = std::move(action)] {
    if (!stopped_) action();
  });
}

void Crowd::every(Duration mean, std::function<void()> action) {
  later(0us, 2 * mean, [this, mean, action = std::move(action)] {
    action();
    every(mean, action);
  });
}

Layout Crowd::any_layout() {
  static constexpr std::array kChoices = {kGridFocus, seat_focus(0), seat_focus(1), pair_focus(1, 0),
                                          kLeaderFocus};
  const Size automatic = cluster_.draw(6) == 0 ? protocol::kAutoSize : 0;
  return {kChoices[cluster_.draw(kChoices.size())], static_cast<Size>(cluster_.draw(kSizes) + automatic)};
}

void Crowd::add_watcher(size_t series) {
  SimViewer& viewer = cluster_.add_viewer(cluster_.draw(cluster_.with_role(Role::edge).size()));
  viewer.line().latency = cluster_.sim().between(1ms, 30ms);
  watchers_.push_back({&viewer, series});
  const auto join = [this, &viewer, series] { viewer.join(current_[series], any_layout()); };
  viewer.after_run = [this, join](Code code) {
    if (code != Code::ok) later(0ms, 400ms, join);
  };
  // One answer in eight is taken as lost, and its vote goes again through whichever edge another viewer has.
  viewer.after_answer = [this](client::Cast cast, VoteAnswer answer) {
    if (!answer.saved() || std::exchange(cast.duplicate, true) || cluster_.draw(8) != 0) return;
    later(0s, 4s, [this, cast] { anyone().resend(cast); });
  };
  viewer.after_segment = [this, &viewer, series] {
    for (auto& action : std::exchange(owed_[&viewer], {})) {
      later(0us, 0us, [this, &viewer, action = std::move(action)] { with_picture(viewer, action); });
    }
    if (series == 1) vote_at_the_last_moment(viewer);
  };
  later(100ms, 1s, join);
}

void Crowd::vote_at_the_last_moment(SimViewer& viewer) {
  const Time zero = viewer.witness().countdown_ends();
  if (zero < cluster_.now() || zero > cluster_.now() + 1s) return;
  const Duration left = zero - cluster_.now();
  later(left * 9 / 10, left, [this, &viewer] {
    if (viewer.client().watching()) viewer.vote(cluster_.draw(2));
  });
}

// Its voting closes by itself or on command, often with a burst of votes around that moment.
void Crowd::start_short_battle() {
  const bool finale = finale_.has_value();
  const Duration voting = std::exchange(finale_, {}).value_or(std::chrono::seconds(1 + cluster_.draw(4)));
  cluster_.begin_create(thin_battle(2, voting), [this, voting, finale](const BattleId& battle) {
    current_[1] = battle;
    if (finale) finale_zero_ = cluster_.now() + voting;
    const bool called = !finale && cluster_.draw(3) == 0;
    const Duration close = called ? cluster_.sim().between(1s, voting) : voting + deadline::kGrace;
    if (called) later(close, close, [this, battle] { cluster_.begin_command(battle, command::Close{}); });
    for (int i = 0; i < 6; ++i) {
      later(close - 50ms, close + 500ms, [this, battle] { cluster_.gift(battle, cluster_.draw(2), 2); });
    }
    later(close + 500ms, close + 2s, [this] { start_short_battle(); });
  });
}

Time Crowd::await_finale(Duration voting) {
  finale_ = voting;
  finale_zero_ = kNever;
  cluster_.await(
      "a finale", [&] { return finale_zero_ != kNever; }, 2 * Cluster::kPatience);
  return finale_zero_;
}

void Crowd::with_picture(SimViewer& viewer, std::function<void()> action) {
  viewer.client().watching() ? action() : owed_[&viewer].push_back(std::move(action));
}

void Crowd::tap() {
  SimViewer& viewer = anyone();
  with_picture(viewer, [this, &viewer] { viewer.switch_to(any_layout()); });
}

void Crowd::vote() {
  SimViewer& viewer = anyone();
  with_picture(viewer, [this, &viewer] {
    // Now and then the answers need more than the bitrate leaves over.
    for (int taps = cluster_.draw(50) == 0 ? 40 : 1; taps > 0; --taps) viewer.vote(cluster_.draw(2));
  });
}

void Crowd::compare_mixers() {
  const SimViewer& viewer = anyone();
  if (!viewer.client().watching()) return;
  const Segment& last = viewer.segments.back();
  cluster_.compare_mixers(
      {viewer.client().battle(), viewer.chained.back() ? last.layout.chain() : last.layout},
      last.header.index);
}

void Crowd::change_roster() {
  const BattleId battle = long_battle();
  const uint64_t change = cluster_.draw(4);
  if (change == 0) return cluster_.begin_command(battle, command::UnseatHost{"guest"});
  if (change == 1) return cluster_.begin_command(battle, command::BlankHost{"host1", cluster_.draw(2) == 0});
  cluster_.begin_command(battle, command::SeatHost{{"guest", "Guest", "guest"}},
                         [=, this](const auto& seated) {
                           if (seated) cluster_.add_host(battle, "guest");
                         });
}

void Crowd::disturb_someone(Duration span) {
  SimViewer& viewer = anyone();
  SimHost& host = cluster_.host(long_battle(), "host0");
  if (viewer.line().stalled || host.line().offline) return;
  const uint64_t kind = cluster_.draw(3);
  const auto set = [this, &viewer, &host, kind](bool on) {
    static constexpr std::array kWho = {"a host is offline", "a viewer is offline", "a viewer stalls"};
    cluster_.note(kWho[kind] + std::string(on ? "" : " no more"));
    if (kind == 0) host.go_offline(on);
    if (kind == 1) viewer.go_offline(on);
    if (kind == 2) viewer.stall(on);
  };
  set(true);
  cluster_.sim().after(span, [set] { set(false); });
}

void Crowd::demand_service(Duration span) {
  const Time start = cluster_.now();
  std::map<const SimViewer*, Time> owed_since;
  std::map<const SimViewer*, size_t> answers;
  const auto served = [&](SimViewer& viewer) {
    const Time now = cluster_.now();
    if (now - std::max(viewer.last_picture, start) > deadline::kSwitch + segment_) {
      throw std::runtime_error("the picture did not go on within 2 s");
    }
    const bool answered = std::exchange(answers[&viewer], viewer.answers.size()) < viewer.answers.size();
    Time& since = owed_since.try_emplace(&viewer, now).first->second;
    // The cap of a thin rung holds answers up after a burst, and with segments of 1 s at any time.
    const size_t open = viewer.client().open_votes();
    if (answered || open == 0 || open > 8 || segment_ == 1s) since = now;
    if (now - since > deadline::kSwitch + segment_)
      throw std::runtime_error("voting did not go on within 2 s");
  };
  cluster_.await("the end of the watch", [&] {
    for (const auto& [viewer, series] : watchers_) {
      if (series == 0) served(*viewer);
    }
    return cluster_.now() >= start + span;
  });
}

void Crowd::demand_progress() {
  struct Before {
    size_t switches;
    VoteId vote;
  };
  std::map<const SimViewer*, Before> before;
  const SimHost& host = cluster_.host(long_battle(), "host1");
  const size_t chunks = host.chunks_saved;
  for (const auto& [viewer, series] : watchers_) {
    if (series != 0) continue;
    cluster_.await("a viewer's run", [viewer = viewer] { return viewer->client().watching(); });
    before[viewer] = {viewer->switches.size(), viewer->vote(0)};
  }
  for (const auto& [watching, series] : watchers_) {
    if (series != 0) continue;
    SimViewer& viewer = *watching;
    const Before& then = before.at(&viewer);
    cluster_.await(
        "a saved vote", [&] { return viewer.answers.contains(then.vote); },
        Cluster::patience_for_answers(viewer));
    if (!viewer.answers.at(then.vote).saved())
      throw std::runtime_error("a vote in an open battle was refused");
    cluster_.await("a switch", [&] {
      if (viewer.client().wanted_layout() == viewer.client().layout()) viewer.switch_to(any_layout());
      return std::find(viewer.switches.begin() + then.switches, viewer.switches.end(), Code::ok) !=
             viewer.switches.end();
    });
  }
  cluster_.await("a saved chunk", [&] { return host.chunks_saved > chunks; });
}

}  // namespace duelcast::test
