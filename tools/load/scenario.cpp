#include "load/scenario.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <numeric>

#include "base/error.h"
#include "base/hash.h"
#include "base/toml_reader.h"
#include "common/media/codec.h"
#include "contracts/model/deadlines.h"
#include "load/random.h"

namespace duelcast::load {
namespace {

using Kind = Event::Kind;

constexpr std::array kKinds = {"storm", "flip", "burst",      "end",      "join",    "drop_viewers",
                               "dip",   "hold", "drop_hosts", "kill",     "restart", "pause",
                               "slow",  "cut",  "apart",      "blackout", "lag"};
constexpr std::array kEventRoles = {"edge",  "relay",   "mixer", "stage", "tally",
                                    "other", "machine", "zone",  "twin",  "region"};
constexpr double kLongestS = 86'000;
constexpr double kShortestS = 0.001;
constexpr int64_t kMostViewers = 1'000'000'000;
constexpr int64_t kMostBattles = 10'000'000;
constexpr double kHighestRate = 1e9;
constexpr double kHighestSkew = 20;
constexpr uint32_t kUnscaledRanks = 8;
constexpr int64_t kFewestViewers = 20;
constexpr uint64_t kResidenceStream = 5;

template <class Choice, size_t N>
Choice choice(TomlReader& table, std::string_view key, const std::array<const char*, N>& names,
              bool required = false) {
  const std::string name = required ? table.text(key) : table.text(key, names.front());
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) {
    table.refuse(key, fmt::format("must be one of {}, not \"{}\"", fmt::join(names, ", "), name));
  }
  return static_cast<Choice>(found - names.begin());
}

// Each of these keeps the default in `value` if the key is absent.

void read_share(TomlReader& table, std::string_view key, double& value) {
  value = table.number(key, 0, 1, value);
}

void read_time(TomlReader& table, std::string_view key, Duration& value, double shortest_s = 0) {
  const double per_s = key.ends_with("_ms") ? 1000 : 1;
  value = from_seconds(table.number(key, shortest_s * per_s, kLongestS * per_s, to_seconds(value) * per_s) /
                       per_s);
}

void read_media(TomlReader& table, Scenario& scenario) {
  Media& media = scenario.media;
  if (choice<bool>(table, "profile", std::array{"thin", "full"})) {
    scenario.profile = "full";
    media = {};
  }
  media.mix_cpu_us = std::lround(1000 * table.number("mix_cpu_ms", 0, 1000, 0.2));
  media.codec = choice<CodecKind>(table, "codec", std::array{"synthetic", "h264"});
  if (table.has("rungs_kbit")) {
    std::ranges::transform(table.numbers("rungs_kbit", kRungs, 0, 1e6), media.rung_bits_per_s.begin(),
                           [](double kbit) { return std::lround(kbit * 1000); });
  }
  if (media.codec == CodecKind::h264) media.mix_cpu_us = 0;
  try {
    find_codec(media)->check_media(media);
  } catch (const Refusal& refusal) {
    if (!table.has("rungs_kbit")) table.refuse("codec", "needs the full profile, or higher rungs_kbit");
    table.refuse("rungs_kbit", fmt::format("cannot be carried: {}", refusal.what()));
  }
}

void read_battles(TomlReader& table, Scenario::Battles& battles) {
  battles.count = table.integer("count", 1, kMostBattles, battles.count);
  if (table.has("host_mix")) {
    std::ranges::copy(table.numbers("host_mix", battles.host_mix.size(), 0, 1e9), battles.host_mix.begin());
    if (std::ranges::max(battles.host_mix) == 0) table.refuse("host_mix", "needs a weight above 0");
  }
  battles.top_hosts = table.integer("top_hosts", 0, kSeats, battles.top_hosts);
  if (battles.top_hosts == 1) table.refuse("top_hosts", "must be 0, or from 2 to 6");
  read_time(table, "length_s", battles.length, 1);
  read_share(table, "timed_share", battles.timed_share);
}

void read_hosts(TomlReader& table, Scenario::Hosts& hosts) {
  read_share(table, "late_share", hosts.late_share);
  read_time(table, "late_ms", hosts.late);
  read_share(table, "drop_share", hosts.drop_share);
  read_time(table, "drop_s", hosts.drop);
}

void read_viewers(TomlReader& table, Scenario::Viewers& viewers) {
  viewers.count = table.integer("count", 0, kMostViewers, viewers.count);
  viewers.battle_skew = table.number("battle_skew", 0, kHighestSkew, viewers.battle_skew);
  viewers.focus_skew = table.number("focus_skew", 0, kHighestSkew, viewers.focus_skew);
  viewers.size_skew = table.number("size_skew", 0, kHighestSkew, viewers.size_skew);
  viewers.stay = from_seconds(table.number("stay_s", kShortestS, 1e12, to_seconds(viewers.stay)));
  viewers.switches_per_s = table.number("switches_per_s", 0, kHighestRate, viewers.switches_per_s);
  read_share(table, "auto_share", viewers.auto_share);
  read_time(table, "round_trip_ms", viewers.round_trip);
  read_share(table, "loss_share", viewers.loss_share);
  viewers.link_ratio = table.number("link_ratio", 0, 1e6, viewers.link_ratio);
  read_time(table, "queue_ms", viewers.queue);
  viewers.bucket_bytes = 1000 * table.number("bucket_kb", 0, 1e6, 0);
  if (viewers.bucket_bytes > 0 && viewers.link_ratio == 0) table.refuse("bucket_kb", "needs a link_ratio");
  read_time(table, "jitter_ms", viewers.jitter);
  read_time(table, "burst_ms", viewers.burst);
  read_share(table, "proxy_share", viewers.proxy_share);
  read_share(table, "slow_share", viewers.slow_share);
  viewers.slow_ratio = table.number("slow_ratio", 0, 100, viewers.slow_ratio);
  read_share(table, "stall_share", viewers.stall_share);
  read_time(table, "stall_s", viewers.stall);
}

void read_votes(TomlReader& table, Scenario::Votes& votes) {
  votes.per_s = table.number("per_s", 0, kHighestRate, votes.per_s);
  read_share(table, "gift_share", votes.gift_share);
  read_time(table, "timeout_ms", votes.timeout, kShortestS);
  read_share(table, "duplicate_share", votes.duplicate_share);
  read_share(table, "elsewhere_share", votes.elsewhere_share);
}

void read_regions(TomlReader& table, Scenario::Regions& regions) {
  regions.count = table.integer("count", 1, Scenario::Regions::kMost, regions.count);
  regions.round_trip =
      from_seconds(table.number("round_trip_ms", 0, 60'000, 1000 * to_seconds(regions.round_trip)) / 1000);
  read_share(table, "loss_share", regions.loss_share);
  read_share(table, "abroad_share", regions.abroad_share);
}

std::vector<Role> roles_named(Event::Role role) {
  switch (role) {
    case Event::Role::edge:
      return {Role::edge};
    case Event::Role::relay:
      return {Role::relay};
    case Event::Role::mixer:
      return {Role::mixer};
    case Event::Role::stage:
      return {Role::stage};
    case Event::Role::tally:
      return {Role::tally};
    case Event::Role::other:
      return {Role::relay, Role::stage};
    default:
      return {Role::edge, Role::relay, Role::mixer, Role::stage, Role::tally};
  }
}

std::vector<Role> read_from(TomlReader& table) {
  const auto names = std::span(kEventRoles).first<static_cast<size_t>(Event::Role::machine)>();
  const std::string rule = fmt::format("must list one or more of {}", fmt::join(names, ", "));
  std::vector<Role> roles;
  for (const std::string& name : table.texts("from")) {
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) table.refuse("from", fmt::format("{}, not \"{}\"", rule, name));
    std::ranges::copy(roles_named(static_cast<Event::Role>(found - names.begin())),
                      std::back_inserter(roles));
  }
  if (roles.empty()) table.refuse("from", rule);
  return roles;
}

Event read_event(TomlReader& table, const Scenario& scenario) {
  Event event{.kind = choice<Kind>(table, "kind", kKinds, true)};
  const auto takes = [&](std::string_view key, std::initializer_list<Kind> kinds) {
    const bool taken = std::ranges::count(kinds, event.kind) > 0;
    if (!taken && table.has(key))
      table.refuse(key, fmt::format("is not a key of \"{}\"", name_of(event.kind)));
    return taken;
  };
  using enum Event::Kind;
  event.at = from_seconds(table.number("at_s", 0, kLongestS));
  if ((event.is_fault() || event.is_hiccup()) && event.at > scenario.duration) {
    table.refuse("at_s", "is after duration_s, so the fault could not be carried out");
  }
  if (table.has("battles")) {
    if (event.is_hiccup()) takes("battles", {});
    const std::vector<double> ranks = table.numbers("battles", 2, 1, scenario.battles.count);
    event.battles = {static_cast<Rank>(ranks[0]), static_cast<Rank>(ranks[1])};
    if (ranks[0] > ranks[1] || event.battles->first != ranks[0] || event.battles->last != ranks[1]) {
      table.refuse("battles", "must be two whole ranks, the lower one first");
    }
  }
  if (takes("count", {storm, burst, join, drop_viewers, dip, hold})) {
    event.count = table.integer("count", 0, event.kind == join ? kMostViewers : 1'000'000'000'000, 1);
  }
  if (takes("over_s", {storm, burst, end, join, drop_viewers, dip, hold}))
    read_time(table, "over_s", event.over);
  if (takes("to", {storm})) event.to = choice<Event::Target>(table, "to", std::array{"leader", "any"});
  if (takes("for_s", {drop_viewers, dip, hold, drop_hosts, restart, pause, slow, cut, apart, blackout, lag}))
    read_time(table, "for_s", event.outage, event.is_hiccup() ? kShortestS : 0);
  if (takes("ratio", {dip, slow})) event.ratio = table.number("ratio", 0.001, 1e6, event.ratio);
  if (takes("cores", {slow}) && table.has("cores")) {
    if (table.has("ratio")) table.refuse("cores", "takes the place of ratio");
    event.cores = table.number("cores", 0.01, 1e6);
  }
  if (takes("delay_ms", {lag})) read_time(table, "delay_ms", event.delay);
  if (takes("role", {kill, restart, pause, slow, cut, apart}))
    event.role = choice<Event::Role>(table, "role", kEventRoles);
  if (event.role >= Event::Role::twin && !scenario.has_regions())
    table.refuse("role", "needs a regions.count of 2 or more");
  if (takes("from", {apart})) event.from = read_from(table);
  if (takes("pick", {kill, restart, pause, slow, cut, apart})) {
    event.pick = choice<Event::Pick>(table, "pick", std::array{"one", "minority", "majority", "all"});
  }
  if (takes("disk", {restart}))
    event.disk = choice<Event::Disk>(table, "disk", std::array{"intact", "old", "empty"});
  return event;
}

Rank scaled_rank(Rank rank, double scale) {
  // The margin keeps a product such as 100 x 0.07 from rounding up past its true value.
  return rank <= kUnscaledRanks ? rank
                                : kUnscaledRanks + std::ceil((rank - kUnscaledRanks) * scale * (1 - 1e-12));
}

void apply_scale(Scenario& scenario, double scale) {
  scenario.scale = scale;
  scenario.battles.count = scaled_rank(scenario.battles.count, scale);
  scenario.viewers.count = std::max<int64_t>(kFewestViewers, std::llround(scenario.viewers.count * scale));
  scenario.viewers.switches_per_s *= scale;
  scenario.votes.per_s *= scale;
  for (Event& event : scenario.events) {
    event.count = std::max<int64_t>(1, std::llround(static_cast<double>(event.count) * scale));
    if (!event.battles) continue;
    event.battles = {scaled_rank(event.battles->first, scale), scaled_rank(event.battles->last, scale)};
  }
}

}  // namespace

std::string_view name_of(Event::Kind kind) { return kKinds[static_cast<size_t>(kind)]; }

bool Event::hits(duelcast::Role victim) const {
  return is_fault() && std::ranges::count(roles_named(role), victim) > 0;
}

Region Scenario::Regions::residence(Rank rank, uint64_t draw) const {
  Random random(draw, kResidenceStream);
  const bool abroad = count > 1 && random.chance(abroad_share);
  return (of_rank(rank) + (abroad ? 1 + random.below(count - 1) : 0)) % count;
}

Duration Scenario::calm_from() const {
  Duration calm = duration;
  // A fault can stop a battle's clock, and a grace follows. Those that come together stop it once.
  std::map<Duration, Duration> stops;
  for (const Event& event : events) {
    if (!event.is_fault() && !event.is_hiccup()) continue;
    if (event.kind != Kind::kill) calm = std::max(calm, event.at + event.outage);
    if (battles.timed_share > 0) stops[event.at] = std::max(stops[event.at], event.outage + deadline::kGrace);
  }
  for (const auto& [at, stop] : stops) calm += stop;
  return calm;
}

Scenario read_scenario(const std::filesystem::path& file, double scale) {
  if (std::isnan(scale) || scale <= 0 || scale > 1) {
    throw Refusal(Code::malformed, fmt::format("the scale must be above 0 and at most 1, not {}", scale));
  }
  Scenario scenario{.media = {.fps = 8, .rung_bits_per_s = {10'000, 15'000, 20'000, 40'000}}};
  TomlReader::read_file(file, [&](TomlReader& root) {
    scenario.hash = hash64(root.canonical_text(), std::bit_cast<uint64_t>(scale));
    using Limits = std::numeric_limits<int64_t>;
    scenario.seed = root.integer("seed", Limits::min(), Limits::max(), 1);
    read_time(root, "duration_s", scenario.duration, kShortestS);
    root.table("media", [&](TomlReader& table) { read_media(table, scenario); });
    root.table("battles", [&](TomlReader& table) { read_battles(table, scenario.battles); });
    root.table("hosts", [&](TomlReader& table) { read_hosts(table, scenario.hosts); });
    root.table("viewers", [&](TomlReader& table) { read_viewers(table, scenario.viewers); });
    root.table("votes", [&](TomlReader& table) { read_votes(table, scenario.votes); });
    root.table("regions", [&](TomlReader& table) { read_regions(table, scenario.regions); });
    root.table("live", [&](TomlReader& table) {
      read_time(table, "from_s", scenario.live_from);
      read_time(table, "until_s", scenario.live_until);
      if (scenario.live_until < scenario.live_from || scenario.live_until > scenario.duration)
        table.refuse("until_s", "must lie between from_s and duration_s");
    });
    root.tables("event", [&](TomlReader& table) { scenario.events.push_back(read_event(table, scenario)); });
  });
  std::ranges::stable_sort(scenario.events, {}, &Event::at);
  const size_t late =
      std::erase_if(scenario.events, [&](const Event& event) { return event.at > scenario.duration; });
  if (late > 0)
    spdlog::warn("{}: {} of its events start after duration_s, and are left out", file.string(), late);
  apply_scale(scenario, scale);
  return scenario;
}

}  // namespace duelcast::load
