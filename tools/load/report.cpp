#include "load/report.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cmath>

#include "contracts/protocol/battle_json.h"
#include "load/limits.h"
#include "load/recovery.h"
#include "load/slow_ends.h"
#include "load/whereabouts.h"

namespace duelcast::load {
namespace {

namespace json = boost::json;
using check::Promise;

constexpr double kLeastAutoShare = 0.9;
constexpr double kMostUntraced = 0.1;
// A scenario exercises what it expects to happen so often by chance.
constexpr double kSureToHappen = 20;

double share(uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

json::value finite_or_null(double value) { return std::isfinite(value) ? json::value(value) : json::value(); }
double p99(const check::Histogram& waits) { return waits.quantile(0.99); }

double worst_tap(const check::Timings& timings) {
  return std::max(
      {p99(timings.storm.to_display), p99(timings.cold.to_display), p99(timings.small.to_display)});
}

double worst_hit_tap(const check::Timings& timings) {
  double hit = 0;
  for (const auto& [at, group] : timings.fault_hit) hit = std::max(hit, p99(group.to_display));
  return hit;
}

double worst_join(const check::Timings& timings) {
  return std::max(p99(timings.join), p99(timings.join_after_end));
}

json::object to_json(const check::Histogram& waits) {
  return {{"count", waits.count()},
          {"p50_s", finite_or_null(waits.quantile(0.5))},
          {"p99_s", finite_or_null(p99(waits))},
          {"max_s", finite_or_null(waits.maximum())}};
}

json::object to_json(const check::SwitchGroup& group) {
  return {{"count", group.count},
          {"refusals", group.refusals},
          {"untimed", group.untimed},
          {"to_arrival", to_json(group.to_arrival)},
          {"to_display", to_json(group.to_display)}};
}

// Only the causes that excused something.
void add_excuses(json::object& all, std::string_view name, const check::ExcuseCounts& counts) {
  json::object used;
  for (size_t cause = 0; cause < counts.size(); ++cause) {
    if (counts[cause] > 0) used[check::kExcuseNames[cause]] = counts[cause];
  }
  if (!used.empty()) all[name] = std::move(used);
}

template <class Number>
json::object by_role(const std::map<Role, Number>& values) {
  json::object object;
  for (const auto& [role, value] : values) object[name_of(role)] = value;
  return object;
}

// A list for each verdict, with a row for each second from time 0 in which such a vote was first sent.
json::object votes_by_second(const check::Timings& timings, WallMs zero) {
  json::object verdicts;
  for (const auto& [sent, waits] : timings.votes_by_second) {
    json::value& rows = verdicts[name_of(sent.second)];
    if (rows.is_null()) rows.emplace_array();
    rows.as_array().emplace_back(to_json(waits)).as_object()["at_s"] =
        static_cast<int64_t>(sent.first - zero / 1000);
  }
  return verdicts;
}

void require_all_parts(uint32_t count, const std::vector<uint32_t>& parts) {
  for (uint32_t part = 1; part <= count; ++part) {
    const auto times = std::ranges::count(parts, part);
    if (times != 1) {
      throw Refusal(Code::malformed,
                    fmt::format("part {} of {} is {}", part, count, times == 0 ? "missing" : "given twice"));
    }
  }
}

class Reporter {
 public:
  Reporter(const Scenario& scenario, Evidence evidence)
      : scenario_(scenario),
        run_(evidence.docket.run),
        notes_(std::move(evidence.judgement.notes)),
        usage_(std::move(evidence.usage)),
        machines_(std::move(evidence.machines)),
        failures_(std::move(evidence.failures)),
        findings_(std::move(evidence.judgement.findings)),
        regional_(std::move(evidence.judgement.regional)),
        where_(report_whereabouts(findings_.scores, evidence.docket, machines_)),
        phases_(report_phases(evidence.timelines, run_.start_ms)),
        traded_bytes_(evidence.traded_bytes) {
    for (const Notice& notice : evidence.notices) {
      if (const auto* fault = std::get_if<Fault>(&notice)) faults_.push_back(*fault);
    }
    struck_ = std::ranges::any_of(
        evidence.notices, [](const Notice& notice) { return !std::holds_alternative<Start>(notice); });
    if (scenario.has_faults() && !struck_) failures_.emplace_back("no fault of the scenario was carried out");
    findings_.conclude();
    refused_taps_ = report_refused_taps(findings_.timings, evidence.docket, machines_);
    slow_ends_ = report_slow_ends(findings_, evidence.judgement.late_closes, evidence.docket,
                                  limits_of(scenario, struck_).final);
  }

  json::object report() {
    report_ = {{"passed", false},
               {"generator_kept_up", p99(notes_.lateness) <= to_seconds(kOnTime)},
               {"scale", scenario_.scale},
               {"viewers", scenario_.viewers.count},
               {"battles", scenario_.battles.count},
               {"votes_counted", findings_.votes_counted}};
    if (p99(notes_.lateness) > to_seconds(kOnTime)) {
      failures_.push_back(
          fmt::format("the generator fell behind: 1% of its actions were {:.3f} s late or more, which also "
                      "spoils every check of time",
                      p99(notes_.lateness)));
    }
    require_travellers();
    add_service_bar();
    require_samples();
    add_auto_share();
    add_promises();
    add_switches();
    add_costs();
    add_network();
    add_recoveries();
    add_details();
    report_["failures"] = json::value_from(failures_);
    report_["passed"] = failures_.empty();
    return std::move(report_);
  }

 private:
  template <class Number>
  void add_limited(std::string_view key, Number value, double limit) {
    report_[key] = std::isfinite(value) ? json::value(value) : json::value();
    limits_[key] = limit;
    if (!(value <= limit)) failures_.push_back(fmt::format("{} is {:.4g}, over {}", key, 1.0 * value, limit));
  }

  void require_travellers() {
    auto incidents = notes_.incidents;
    if (const auto lost = incidents[kDepartures] - incidents[kWelcomes])
      failures_.push_back(fmt::format("the generator lost {} viewers between its parts", lost));
  }

  void add_excess(std::string_view key, const check::Excess& worst) {
    add_limited(key, to_seconds(worst.excess), 0);
    if (worst.excess > 0us) failures_.back() += ": " + worst.example;
    if (worst.cases > 1) failures_.back() += fmt::format(" ({} of that kind)", worst.cases);
  }

  void add_service_bar() {
    const check::Timings& timings = findings_.timings;
    const double mixed = usage_.segments_mixed;
    if (mixed == 0) failures_.emplace_back("no mixer reported what it mixed");

    // All viewers together have the limits of those abroad, and each side is judged by itself as well.
    const Limits at_home = limits_of(scenario_, struck_);
    const Limits limits = scenario_.has_regions() ? limits_abroad(scenario_, at_home) : at_home;
    add_limited("tap_to_display_p99_s", worst_tap(timings), limits.tap);
    add_limited("fault_hit_tap_to_display_p99_s", worst_hit_tap(timings), limits.fault_hit_tap);
    add_limited("join_p99_s", worst_join(timings), limits.join);
    // Looped footage does not tell when a frame was captured.
    if (scenario_.media.codec == CodecKind::synthetic)
      add_limited("camera_to_screen_p99_s", p99(timings.camera_to_screen), limits.camera);
    add_limited("stall_share", timings.stall_share(), limits.stall_share);
    add_limited("broken_runs", timings.broken_runs, 0);
    add_limited("vote_ack_p99_s", p99(timings.vote_ack), limits.vote);
    add_limited("votes_unanswered", findings_.votes_unanswered, 0);
    add_limited("final_p99_s", p99(timings.final_on_screen), limits.final);
    add_limited("mixed_per_watched", mixed / static_cast<double>(findings_.segments_watched), limits.mixed);
    add_excess("back_to_live_excess_s", findings_.way_back);
    add_excess("close_delay_excess_s", findings_.close_delay);
    report_["bridged_share"] = share(findings_.bridges_received, findings_.segments_received);
    if (const Duration span = scenario_.live_until - scenario_.live_from; span > 0s)
      report_["live_viewers"] = notes_.live_s / to_seconds(span);
    report_["close_delay_s"] = timings.close_delay.maximum();
    if (scenario_.has_regions()) add_regions(at_home, limits);
  }

  void add_regions(const Limits& at_home, const Limits& abroad) {
    check::Timings all_abroad;
    json::object stalls;
    for (const auto& [region, timings] : findings_.abroad) {
      all_abroad.merge(timings);
      stalls[fmt::format("region{}", region)] = timings.stall_share();
    }
    json::object regions{{"count", scenario_.regions.count},
                         {"round_trip_s", to_seconds(scenario_.regions.round_trip)},
                         {"loss_share", scenario_.regions.loss_share},
                         {"late_packets", usage_.late_packets},
                         {"stall_share_abroad", stalls}};
    regions["home"] = add_side("home", findings_.at_home, regional_.at_home, at_home, at_home.tap);
    if (scenario_.media.codec == CodecKind::synthetic)
      add_limited("home_camera_to_screen_p99_s", p99(findings_.camera_within_region), at_home.camera);
    regions["abroad"] = add_side("abroad", all_abroad, regional_.abroad, abroad, at_home.tap);
    regions["segments"] = add_crossings(abroad.crossings);
    report_["regions"] = std::move(regions);
    if (has_viewers_abroad() && all_abroad.watched_us == 0)
      failures_.emplace_back("nothing measured the viewers abroad");
  }

  bool has_viewers_abroad() const {
    return scenario_.viewers.count * scenario_.regions.abroad_share >= kSureToHappen;
  }

  // `near_tap` is the limit for a rendition that the region was receiving, or its chain.
  json::object add_side(const std::string& side, const check::Timings& timings, const TapsByWarmth& by_warmth,
                        const Limits& limits, double near_tap) {
    check::Timings taps = by_warmth.warm;
    taps.merge(by_warmth.chained);
    add_limited(side + "_warm_tap_p99_s", worst_tap(taps), near_tap);
    add_limited(side + "_cold_tap_p99_s", worst_tap(by_warmth.cold), limits.tap);
    taps.merge(by_warmth.cold);
    add_limited(side + "_fault_hit_tap_p99_s", worst_hit_tap(taps), limits.fault_hit_tap);
    add_limited(side + "_join_p99_s", worst_join(timings), limits.join);
    add_limited(side + "_stall_share", timings.stall_share(), limits.stall_share);
    add_limited(side + "_vote_ack_p99_s", p99(timings.vote_ack), limits.vote);
    add_limited(side + "_final_p99_s", p99(timings.final_on_screen), limits.final);
    return {{"warm", to_json(by_warmth.warm.all)},   {"chained", to_json(by_warmth.chained.all)},
            {"cold", to_json(by_warmth.cold.all)},   {"join", to_json(timings.join)},
            {"vote_ack", to_json(timings.vote_ack)}, {"final", to_json(timings.final_on_screen)}};
  }

  json::object add_crossings(double limit) {
    std::map<Entry, uint64_t>& watched = notes_.watched_abroad;
    uint64_t straight = 0;
    for (const auto& [entry, times] : watched) straight += times;
    uint64_t crossings = straight;
    for (const Entry& entry : usage_.crossings) {
      const auto found = watched.find(entry);
      if (found == watched.end()) continue;
      ++found->second;
      ++crossings;
    }
    // A node that fails takes its last crossings with it.
    const uint64_t traced =
        std::ranges::count_if(watched, [](const auto& entry) { return entry.second > 0; });
    add_limited("crossings_per_segment", share(crossings, traced), limit);
    if (share(watched.size() - traced, watched.size()) > kMostUntraced)
      failures_.push_back(
          fmt::format("the nodes reported the crossing of only {} of {} segments", traced, watched.size()));
    return {{"watched_abroad", watched.size()},
            {"traced", traced},
            {"crossings", crossings},
            {"straight_to_viewers", straight},
            {"unwatched_crossings", usage_.crossings.size() + straight - crossings}};
  }

  // An empty histogram gives a wait of 0, which would pass.
  void require_samples() {
    const check::Timings& timings = findings_.timings;
    const auto require = [&](std::string_view key, bool exercised, uint64_t samples) {
      if (exercised && samples == 0) failures_.push_back(fmt::format("nothing measured {}", key));
    };
    const Scenario::Viewers& viewers = scenario_.viewers;
    const auto often = [&](double per_s) { return per_s * to_seconds(scenario_.duration) >= kSureToHappen; };
    uint64_t taps = timings.all.to_display.count();
    for (const auto& [at, group] : timings.fault_hit) taps += group.to_display.count();
    require("tap_to_display_p99_s", has(Event::Kind::storm) || often(viewers.switches_per_s), taps);
    require("join_p99_s", has(Event::Kind::join) || often(viewers.count / to_seconds(viewers.stay)),
            timings.join.count());
    require("camera_to_screen_p99_s", scenario_.media.codec == CodecKind::synthetic,
            timings.camera_to_screen.count());
    require("stall_share", true, timings.watched_us);
    require("vote_ack_p99_s", has(Event::Kind::burst) || often(scenario_.votes.per_s),
            timings.vote_ack.count());
    require("final_p99_s", true, timings.final_on_screen.count());
  }

  bool has(Event::Kind kind) const { return std::ranges::count(scenario_.events, kind, &Event::kind) > 0; }

  void add_auto_share() {
    const check::Timings& timings = findings_.timings;
    if (scenario_.viewers.auto_share == 0) return;
    const double given = share(timings.auto_bits_given, timings.auto_bits_asked);
    report_["auto_bitrate_share"] = given;
    const double link = scenario_.viewers.link_ratio;
    if (given < kLeastAutoShare && (link == 0 || link >= 1.5)) {
      failures_.push_back(fmt::format("auto_bitrate_share is {:.4g}, under {}", given, kLeastAutoShare));
    }
  }

  bool exercised(Promise promise) {
    if (promise == Promise::identical) return run_.nodes[Role::mixer] > 1;
    if (promise != Promise::switching) return true;
    return notes_.incidents.contains(kHeldTaps) || findings_.timings.all.count > 0 ||
           !findings_.timings.fault_hit.empty() || has(Event::Kind::storm);
  }

  void add_promises() {
    json::object promises;
    json::object excuses;
    json::array examples;
    for (const Promise promise : check::kPromises) {
      const check::Score& score = findings_.scores[promise];
      const std::string_view name = name_of(promise);
      promises[name] = {
          {"checked", score.checked}, {"violations", score.violations}, {"excused", score.excused}};
      add_excuses(excuses, name, score.excuses);
      for (const std::string& example : score.examples)
        examples.emplace_back(fmt::format("{}: {}", name, example));
      if (score.violations > 0)
        failures_.push_back(fmt::format("{} was broken {} times", name, score.violations));
      if (score.checked == 0 && exercised(promise))
        failures_.push_back(fmt::format("nothing checked {}", name));
    }
    add_excuses(excuses, "service_bar", findings_.scores.left_out);
    report_["promises"] = promises;
    report_["excuses"] = excuses;
    report_["violations"] = examples;
    report_["where"] = where_;
  }

  void add_switches() {
    const check::Timings& timings = findings_.timings;
    check::SwitchGroup hit;
    json::array by_fault;
    for (const auto& [at_ms, group] : timings.fault_hit) {
      hit.merge(group);
      by_fault.emplace_back(to_json(group)).as_object()["at_s"] = static_cast<double>(at_ms) / 1000;
    }
    report_["switches"] = {{"storm", to_json(timings.storm)},
                           {"cold", to_json(timings.cold)},
                           {"small", to_json(timings.small)},
                           {"fault_hit", to_json(hit)},
                           {"all", to_json(timings.all)},
                           {"bad_links", to_json(timings.impaired)},
                           {"in_outage", to_json(timings.in_outage)}};
    report_["switches_by_fault"] = by_fault;
    report_["refused_taps"] = refused_taps_;
  }

  void add_costs() {
    const FleetUsage& usage = usage_;
    double cpu_s = 0;
    for (const auto& [role, used] : usage.cpu_s) cpu_s += used;
    report_["cpu_s"] = by_role(usage.cpu_s);
    report_["peak_rss_bytes"] =
        by_role(std::map<Role, uint64_t>(usage.peak_rss_bytes.begin(), usage.peak_rss_bytes.end()));
    report_["viewers_per_core"] =
        finite_or_null(scenario_.viewers.count * to_seconds(scenario_.duration) / cpu_s);
    report_["internal_bytes_share"] = finite_or_null(usage.link_bytes / usage.client_bytes);
    report_["origin_requests_peak_per_s"] = static_cast<uint64_t>(usage.origin_requests_peak_per_s);
    report_["origin_requests"] = static_cast<uint64_t>(usage.origin_requests);
    report_["segments"] = {{"mixed", static_cast<uint64_t>(usage.segments_mixed)},
                           {"watched", findings_.segments_watched},
                           {"received", findings_.segments_received},
                           {"bridges", findings_.bridges_received}};
  }

  void add_network() {
    report_["across_network_share"] = share(notes_.segments_across, findings_.segments_received);
    std::map<Role, double> links;
    std::map<Role, double> pings;
    for (const auto& [role, nodes] : run_.nodes) {
      links[role] = usage_.links[role] / static_cast<double>(nodes);
      pings[role] = usage_.pings[role] / static_cast<double>(nodes) / to_seconds(scenario_.duration);
    }
    report_["links_per_node"] = by_role(links);
    report_["pings_per_node_per_s"] = by_role(pings);
    if (!machines_.empty()) report_["machines"] = report_machines(machines_, scenario_.duration);
  }

  void add_recoveries() {
    if (!scenario_.has_hiccups()) return;
    json::array events;
    double busiest = 0;
    std::optional<double> settled;
    for (const Recovery& recovery : recoveries_of(scenario_, machines_)) {
      json::object event{{"kind", name_of(recovery.event->kind)},
                         {"at_s", to_seconds(recovery.event->at)},
                         {"for_s", to_seconds(recovery.event->outage)}};
      if (recovery.busiest) event["recovery_packet_ratio"] = finite_or_null(*recovery.busiest);
      if (recovery.settled) event["settled_packet_ratio"] = finite_or_null(*recovery.settled);
      events.push_back(std::move(event));
      busiest = std::max(busiest, recovery.busiest.value_or(0));
      if (recovery.settled && std::isfinite(*recovery.settled)) settled = std::max(settled, recovery.settled);
    }
    report_["hiccups"] = events;
    report_["recovery_packet_ratio"] = finite_or_null(busiest);
    add_limited("settled_packet_ratio", settled.value_or(0), kMostSettledPackets);
    if (!settled) failures_.emplace_back("nothing measured settled_packet_ratio");
  }

  void add_details() {
    const check::Timings& timings = findings_.timings;
    const Media& media = scenario_.media;
    report_["waits"] = {{"join", to_json(timings.join)},
                        {"join_after_end", to_json(timings.join_after_end)},
                        {"camera_to_screen", to_json(timings.camera_to_screen)},
                        {"vote_ack", to_json(timings.vote_ack)},
                        {"final", to_json(timings.final_on_screen)},
                        {"final_after_close", to_json(timings.final_after_close)},
                        {"close_delay", to_json(timings.close_delay)}};
    report_["slow_ends"] = slow_ends_;
    report_["votes_by_second"] = votes_by_second(timings, run_.start_ms);
    report_["phases"] = phases_;
    report_["limits"] = limits_;
    report_["duration_s"] = to_seconds(scenario_.duration);
    report_["media"] = {{"profile", scenario_.profile},
                        {"rungs_bits_per_s", json::value_from(media.rung_bits_per_s)},
                        {"codec", media.codec == CodecKind::h264 ? "h264" : "synthetic"},
                        {"mix_cpu_ms", media.mix_cpu_us / 1000.0},
                        {"segment_ms", run_.segment_ms}};
    report_["nodes"] = by_role(run_.nodes);
    report_["generator"] = {{"parts", run_.parts},
                            {"cpu_s", notes_.cpu_s},
                            {"waited_for_cpu_s", notes_.starved_s},
                            {"traded_bytes", traded_bytes_},
                            {"lateness", to_json(notes_.lateness)}};
    json::array faults;
    std::map<Duration, std::vector<std::string>> victims;
    for (const Fault& fault : faults_) std::ranges::copy(fault.nodes, std::back_inserter(victims[fault.at]));
    for (const auto& [at, nodes] : victims) {
      faults.push_back({{"at_s", to_seconds(at)}, {"nodes", json::value_from(nodes)}});
    }
    report_["faults"] = faults;
    report_["incidents"] = json::value_from(notes_.incidents);
  }

  const Scenario& scenario_;
  RunIdentity run_;
  PartNotes notes_;
  FleetUsage usage_;
  std::vector<MachineUsage> machines_;
  std::vector<std::string> failures_;
  std::vector<Fault> faults_;
  // Whether any fault was carried out, a blackout or a lag included.
  bool struck_ = false;
  check::Findings findings_;
  RegionalTaps regional_;
  json::array where_;
  json::object refused_taps_;
  json::object slow_ends_;
  json::array phases_;
  uint64_t traded_bytes_;
  json::object report_;
  json::object limits_;
};

}  // namespace

json::object make_report(const Scenario& scenario, Evidence evidence) {
  require_all_parts(evidence.docket.run.parts, evidence.judgement.parts);
  return Reporter(scenario, std::move(evidence)).report();
}

}  // namespace duelcast::load
