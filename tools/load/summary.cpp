#include <fmt/format.h>

#include <boost/json.hpp>
#include <cmath>
#include <ranges>

#include "load/report.h"

namespace duelcast::load {
namespace {

namespace json = boost::json;

std::string show(const json::value& value) {
  if (value.is_null()) return "infinite";
  if (value.is_string()) return std::string(value.get_string());
  if (!value.is_double()) return json::serialize(value);
  return value.get_double() < 1000 ? fmt::format("{:.4g}", value.get_double())
                                   : fmt::format("{:.0f}", value.get_double());
}

// "edge 4, relay 2"
std::string show_all(const json::value& object, const char* between = " ") {
  std::vector<std::string> items;
  for (const auto& [key, value] : object.as_object())
    items.push_back(std::string(key) + between + show(value));
  return fmt::to_string(fmt::join(items, ", "));
}

constexpr size_t kMachinesShown = 8;

// "m7 7.2, m3 1.1"
std::string worst_machines(const json::object& each, std::string_view key) {
  std::multimap<double, std::string, std::greater<>> by_figure;
  for (const auto& [name, figures] : each) {
    const json::value* figure = figures.as_object().if_contains(key);
    if (figure != nullptr)
      by_figure.emplace(figure->is_null() ? INFINITY : figure->to_number<double>(),
                        std::string(name) + " " + show(*figure));
  }
  return fmt::to_string(
      fmt::join(by_figure | std::views::values | std::views::take(kMachinesShown / 2), ", "));
}

std::string summarize_machines(const json::object& report) {
  std::string text;
  const auto out = std::back_inserter(text);
  const json::value& machines = report.at("machines");
  if (machines.at("count").to_number<size_t>() > 1) {
    fmt::format_to(out, "Links of a node: {}.\n", show_all(report.at("links_per_node")));
    fmt::format_to(out, "Mean of {} machines: {}.\n", show(machines.at("count")),
                   show_all(machines.at("mean")));
    fmt::format_to(out, "Most on a machine: {}.\n", show_all(machines.at("most")));
    fmt::format_to(out, "Sent to other machines, in Mbit and writes a second:");
    for (const auto& [kind, sent] : machines.at("sent_by_kind").as_object()) {
      fmt::format_to(out, " {} {} and {},", std::string(kind), show(sent.at("mbit_per_s")),
                     show(sent.at("writes_per_s")));
    }
    fmt::format_to(out, " by the mean machine.\n");
    for (const std::string_view key : {"join_p99_s", "vote_ack_p99_s", "stall_share", "generator_late_p99_s"})
      fmt::format_to(out, "Worst {}: {}.\n", key, worst_machines(machines.at("each").as_object(), key));
  }
  const json::object& needy = machines.at("short_of_cpu").as_object();
  for (const auto& [name, shortage] : needy | std::views::take(kMachinesShown)) {
    const auto at = [&shortage = shortage](std::string_view key) { return show(shortage.at(key)); };
    fmt::format_to(out,
                   "Short of CPU: {}, for {} s between {} and {} s. Of its {} cores, {} were stolen and the "
                   "generator used {}.\n",
                   std::string(name), at("seconds"), at("first_s"), at("last_s"), at("cores"),
                   at("stolen_cores"), at("generator_cores"));
  }
  if (needy.size() > kMachinesShown)
    fmt::format_to(out, "Short of CPU: {} more machines.\n", needy.size() - kMachinesShown);
  return text;
}

// "edge7 on m2 0.93 at 31 s", for the busiest few of all nodes and parts.
std::string busiest(const json::object& shares) {
  std::multimap<double, std::string, std::greater<>> by_share;
  for (const auto& [name, own] : shares) {
    const json::value* at = own.as_object().if_contains("most_at_s");
    if (at == nullptr) continue;
    by_share.emplace(own.at("most").to_number<double>(),
                     fmt::format("{} on {} {} at {} s", std::string(name), show(own.at("machine")),
                                 show(own.at("most")), show(*at)));
  }
  return fmt::to_string(fmt::join(by_share | std::views::values | std::views::take(kMachinesShown), ", "));
}

// "12 s counted 1.2 s of 3000", for the few seconds and verdicts whose votes waited longest.
std::string slowest_votes(const json::object& verdicts) {
  std::multimap<double, std::string, std::greater<>> by_wait;
  for (const auto& [verdict, rows] : verdicts) {
    for (const json::value& row : rows.as_array()) {
      by_wait.emplace(row.at("p99_s").to_number<double>(),
                      fmt::format("{} s for {} {} at {} s", show(row.at("p99_s")), show(row.at("count")),
                                  std::string(verdict), show(row.at("at_s"))));
    }
  }
  return fmt::to_string(fmt::join(by_wait | std::views::values | std::views::take(kMachinesShown / 2), ", "));
}

std::string summarize_phases(const json::array& phases) {
  constexpr std::string_view kRow = "{:<12}{:>8}{:>8}{:>8}{:>11}{:>9}{:>9}{:>9}{:>8}  {}\n";
  std::string text = fmt::format(kRow, "Phase", "half s", "90% s", "last s", "computing", "sending",
                                 "on disk", "waiting", "stolen", "last machine");
  for (const json::value& phase : phases) {
    const auto at = [&phase](std::string_view pointer) { return show(phase.at_pointer(pointer)); };
    text += fmt::format(kRow, at("/phase"), at("/half_s"), at("/most_s"), at("/last_s"),
                        at("/shares/computing"), at("/shares/sending"), at("/shares/on_disk"),
                        at("/shares/waiting"), at("/shares/stolen"), at("/last_machine"));
  }
  return text;
}

std::string summarize_places(const json::value& spread) {
  std::string text;
  for (const std::string_view key : {"machines", "edges", "battles", "seconds"}) {
    if (!spread.at(key).as_object().empty())
      text += fmt::format("  {}: {}\n", key, show_all(spread.at(key), ": "));
  }
  return text;
}

std::string summarize_ends(std::string_view title, const json::array& ends) {
  std::string text;
  for (const json::value& end : ends | std::views::take(kMachinesShown / 2)) {
    const auto at = [&end](std::string_view key) { return show(end.at(key)); };
    text += fmt::format(
        "{}: rank {}, with {} slow viewers of {}. Its {} closed it {} s after {} s, the final was cut after "
        "{} s, "
        "and half had it after {} s.\n",
        title, at("rank"), at("slow_viewers"), at("viewers"), at("closed_by"), at("close_s"), at("at_s"),
        at("final_cut_s"), at("p50_s"));
    if (const json::value* log = end.as_object().if_contains("log"))
      text += fmt::format("  {}\n", show(log->as_array().back()));
  }
  return text;
}

}  // namespace

std::string summarize(const json::object& report) {
  const json::value root = report;
  const auto at = [&](std::string_view pointer) { return show(root.at_pointer(pointer)); };
  std::string text;
  const auto out = std::back_inserter(text);

  fmt::format_to(out, "Scale {}: {} viewers, {} battles, {} votes counted. Media {}, {}, mix_cpu_ms {}.\n",
                 at("/scale"), at("/viewers"), at("/battles"), at("/votes_counted"), at("/media/profile"),
                 at("/media/codec"), at("/media/mix_cpu_ms"));
  fmt::format_to(out, "Nodes: {}.\n", show_all(report.at("nodes")));
  if (report.contains("regions")) {
    fmt::format_to(out, "Regions: {}, with a round trip of {} s. Stall share abroad: {}.\n",
                   at("/regions/count"), at("/regions/round_trip_s"),
                   show_all(root.at_pointer("/regions/stall_share_abroad")));
  }
  fmt::format_to(out, "Share of the viewers' segments that crossed a network: {}.\n",
                 at("/across_network_share"));
  for (const json::value& fault : report.at("faults").as_array()) {
    fmt::format_to(out, "Fault at {} s: {}\n", show(fault.at("at_s")), show(fault.at("nodes")));
  }
  if (const json::value* hiccups = report.if_contains("hiccups")) {
    for (const json::value& hiccup : hiccups->as_array())
      fmt::format_to(out, "Hiccup: {}\n", show_all(hiccup));
  }
  fmt::format_to(out, "\n{:<32}{:>10}{:>10}\n", "Service bar", "measured", "limit");
  for (const auto& [key, limit] : report.at("limits").as_object()) {
    fmt::format_to(out, "{:<32}{:>10}{:>10}\n", std::string(key), show(report.at(key)), show(limit));
  }
  for (const std::string_view key :
       {"auto_bitrate_share", "bridged_share", "live_viewers", "close_delay_s", "recovery_packet_ratio"}) {
    if (report.contains(key)) fmt::format_to(out, "{:<32}{:>10}\n", key, show(report.at(key)));
  }
  fmt::format_to(out, "From the close as it came to the final: p99 {} s, at most {} s.\n",
                 at("/waits/final_after_close/p99_s"), at("/waits/final_after_close/max_s"));
  fmt::format_to(out, "\n{:<32}{:>10}{:>10}{:>10}\n", "Promise", "checked", "broken", "excused");
  for (const auto& [key, score] : report.at("promises").as_object()) {
    fmt::format_to(out, "{:<32}{:>10}{:>10}{:>10}\n", std::string(key), show(score.at("checked")),
                   show(score.at("violations")), show(score.at("excused")));
  }
  for (const auto& [key, causes] : report.at("excuses").as_object()) {
    fmt::format_to(out, "Excused for {}: {}.\n", std::string(key), show_all(causes));
  }
  constexpr std::string_view kRow = "{:<32}{:>10}{:>10}{:>10}{:>10}{:>10}\n";
  fmt::format_to(out, "\n");
  fmt::format_to(out, kRow, "Tap to display", "taps", "refused", "p50 s", "p99 s", "max s");
  json::object groups = report.at("switches").as_object();
  for (const std::string side : {"home", "abroad"}) {
    for (const char* warmth : {"warm", "chained", "cold"}) {
      if (report.contains("regions")) groups[side + ", " + warmth] = report.at("regions").at(side).at(warmth);
    }
  }
  for (const auto& [key, group] : groups) {
    if (group.at("count").to_number<uint64_t>() == 0) continue;
    const json::value& waits = group.at("to_display");
    fmt::format_to(out, kRow, std::string(key), show(group.at("count")), show(group.at("refusals")),
                   show(waits.at("p50_s")), show(waits.at("p99_s")), show(waits.at("max_s")));
  }
  fmt::format_to(out, "\nCPU seconds: {}. Viewers per core: {}.\n", show_all(report.at("cpu_s")),
                 at("/viewers_per_core"));
  fmt::format_to(out, "Slowest votes, p99: {}.\n", slowest_votes(report.at("votes_by_second").as_object()));
  if (report.contains("machines")) {
    fmt::format_to(out, "Highest busy shares: {}.\n",
                   busiest(root.at_pointer("/machines/busy_shares").as_object()));
    text += summarize_machines(report);
    fmt::format_to(out, "The generator's actions: {}.\n", show_all(root.at_pointer("/machines/actions")));
  }
  fmt::format_to(out, "Generator: {} parts, {} CPU seconds, {} s waiting for a core, p99 lateness {} s.\n",
                 at("/generator/parts"), at("/generator/cpu_s"), at("/generator/waited_for_cpu_s"),
                 at("/generator/lateness/p99_s"));
  text += "\n" + summarize_phases(report.at("phases").as_array()) + "\n";
  for (const json::value& kind : report.at("where").as_array()) {
    fmt::format_to(out, "{}: {} ({} of that kind, {} while cores were stolen there)\n",
                   show(kind.at("promise")), show(kind.at("example")), show(kind.at("count")),
                   show(kind.at("while_stolen")));
    text += summarize_places(kind);
  }
  for (const auto& [cause, taps] : report.at("refused_taps").as_object()) {
    fmt::format_to(out, "Refused taps: {} ({} of that kind, {} while cores were stolen there)\n",
                   std::string(cause), show(taps.at("count")), show(taps.at("while_stolen")));
    text += summarize_places(taps);
  }
  text += summarize_ends("Slow final", root.at_pointer("/slow_ends/finals").as_array());
  text += summarize_ends("Late close", root.at_pointer("/slow_ends/closes").as_array());
  for (const json::value& line : report.at("failures").as_array())
    fmt::format_to(out, "Failed: {}\n", show(line));
  return text + (report.at("passed").as_bool() ? "PASSED\n" : "FAILED\n");
}

}  // namespace duelcast::load
