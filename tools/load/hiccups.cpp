#include "load/hiccups.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "client/net/network.h"
#include "load/interfaces.h"
#include "load/ocean.h"

namespace duelcast::load {
namespace {

using client::steady_now;

// The events come late by the time that it took to set their timers, while the checks go by the scenario.
constexpr Duration kPromptly = 100ms;
constexpr Duration kLatest = 500ms;
constexpr int kAttempts = 3;

// A blackout drops at the input hook, as a sender would notice a drop of its own. A lag takes packets off the
// interface.
std::string table_of(Event::Kind kind) {
  return kind == Event::Kind::lag ? "netdev duelcast_lag" : "ip duelcast_blackout";
}

std::string removal_of(Event::Kind kind) {
  return fmt::format("add table {0}\ndelete table {0}\n", table_of(kind));
}

std::string port_set(const std::string& name, const FleetFile& fleet, bool clients) {
  std::string ports;
  for (const NodeEntry& node : fleet.nodes) {
    if (clients && node.member.role != Role::edge) continue;
    ports += fmt::format("{} . {}, ", node.address, clients ? node.client_port : node.link_port);
    if (clients && !node.client_address.empty())
      ports += fmt::format("{} . {}, ", node.client_address, node.client_port);
  }
  return fmt::format("set {} {{ type ipv4_addr . inet_service; elements = {{ {} }}; }}\n", name, ports);
}

// Each event has two sets as its timers, which hold TCP until it begins and until it ends.
std::string table_for(Event::Kind kind, const std::vector<Event>& events, const FleetFile& fleet,
                      const std::string& interface, bool ocean) {
  const bool lag = kind == Event::Kind::lag;
  const bool local = interface == "lo";
  std::string sets = port_set("links", fleet, false) + port_set("clients", fleet, true);
  std::string gates;
  for (size_t number = 0; number < events.size(); ++number) {
    if (events[number].kind != kind) continue;
    for (const char* timer : {"begin", "end"})
      sets += fmt::format("set {}{} {{ type inet_proto; flags timeout; }}\n", timer, number);
    gates += fmt::format("ip protocol != @begin{0} ip protocol @end{0} goto strike\n", number);
  }
  std::string rules;
  const auto strike = [&](std::string_view only, std::string_view set) {
    for (const char end : {'s', 'd'}) {
      rules +=
          fmt::format("{0} ip {1}addr . tcp {1}port @{2} {3}\n", only, end, set,
                      lag ? fmt::format("fwd ip to 127.0.0.1 device \"{}\"", DelayLine::kDevice) : "drop");
    }
  };
  strike(lag || local ? "" : "iif != lo", "links");
  if (!lag || !local) strike("", "clients");
  const std::string ingress =
      ocean ? fmt::format(R"(ingress devices = {{ "{}", "{}" }})", interface, Ocean::kDevice)
            : fmt::format("ingress device \"{}\"", interface);
  return fmt::format(
      "table {} {{\n{}chain strike {{\n{}}}\nchain gate {{ type filter hook {} priority 0;\n{}}}\n}}\n",
      table_of(kind), sets, rules, lag ? ingress : "input", gates);
}

}  // namespace

Hiccups::Hiccups(const Scenario& scenario, const FleetFile& fleet, const std::string& interface) {
  std::ranges::copy_if(scenario.events, std::back_inserter(events_), &Event::is_hiccup);
  std::string script;
  for (const Event::Kind kind : {Event::Kind::blackout, Event::Kind::lag}) {
    if (std::ranges::count(events_, kind, &Event::kind) == 0) continue;
    if (kind == Event::Kind::lag) delay_line_.emplace();
    script += removal_of(kind) + table_for(kind, events_, fleet, interface, scenario.has_regions());
  }
  run_nft(script);
}

Hiccups::~Hiccups() {
  try {
    run_nft(removal_of(Event::Kind::blackout) + (delay_line_ ? removal_of(Event::Kind::lag) : ""));
  } catch (const std::exception& error) {
    spdlog::error("the nftables tables for blackouts and lags are left: {}", error.what());
  }
}

void Hiccups::start(Time zero) {
  if (delay_line_) carrier_ = std::jthread([this, zero](const std::stop_token& stop) { carry(zero, stop); });
  Duration took = set_timers(zero);
  for (int attempt = 1; attempt < kAttempts && took > kPromptly; ++attempt) took = set_timers(zero);
  if (took > kLatest)
    failures_.push_back(fmt::format("the blackouts and lags may have come {:.2f} s late", to_seconds(took)));
}

Duration Hiccups::set_timers(Time zero) const {
  const Time now = steady_now();
  std::string script;
  for (size_t number = 0; number < events_.size(); ++number) {
    const Event& event = events_[number];
    for (const auto& [timer, at] : {std::pair("begin", event.at), {"end", event.at + event.outage}}) {
      script +=
          fmt::format("flush set {0} {1}{2}\nadd element {0} {1}{2} {{ tcp timeout {3}ms }}\n",
                      table_of(event.kind), timer, number, std::max<int64_t>(1, (zero + at - now) / 1ms));
    }
  }
  run_nft(script);
  return steady_now() - now;
}

void Hiccups::carry(Time zero, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    // That of the last lag to begin, or else of the first.
    std::optional<Duration> delay;
    for (const Event& event : events_) {
      if (event.kind == Event::Kind::lag && (!delay || zero + event.at <= steady_now() + kPromptly))
        delay = event.delay;
    }
    delay_line_->carry(*delay);
  }
}

std::vector<std::string> Hiccups::failures() const {
  std::vector<std::string> failures = failures_;
  if (delay_line_ && delay_line_->carried() == 0) failures.emplace_back("the lags delayed no packet");
  return failures;
}

}  // namespace duelcast::load
