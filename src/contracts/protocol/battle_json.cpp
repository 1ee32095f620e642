#include "contracts/protocol/battle_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parser.hpp>
#include <ranges>

#include "contracts/model/deadlines.h"
#include "contracts/protocol/json_reader.h"
#include "contracts/protocol/style_json.h"

namespace duelcast {
namespace {

namespace json = boost::json;

constexpr auto kPhases = std::to_array<std::string_view>({"voting", "counting", "result", "ended"});
constexpr auto kOutcomes = std::to_array<std::string_view>({"pending", "exact", "lost", "capped", "forced"});
constexpr auto kStarts = std::to_array<std::string_view>({"at_once", "manual"});
constexpr auto kCodecs = std::to_array<std::string_view>({"synthetic", "h264"});
constexpr auto kVerdicts =
    std::to_array<std::string_view>({"counted", "already_counted", "closed", "expired", "retry",
                                     "unknown_host", "unknown_battle", "forbidden", "rate_limited", "full"});

template <class Enum>
std::string_view name_in(std::span<const std::string_view> names, Enum value) {
  const auto number = static_cast<size_t>(value);
  return number < names.size() ? names[number] : "unknown";
}

template <class Enum>
Enum read_name(const JsonReader& reader, std::span<const std::string_view> names) {
  const auto found = std::ranges::find(names, reader.text());
  if (found == names.end()) reader.refuse(fmt::format("must be one of {}", fmt::join(names, ", ")));
  return static_cast<Enum>(found - names.begin());
}

json::value from_thousandths(uint32_t thousandths) {
  if (thousandths % 1000 == 0) return thousandths / 1000;
  return thousandths / 1000.0;
}

template <class Value>
json::value or_null(const std::optional<Value>& value) {
  return value ? json::value(*value) : json::value();
}

template <class Name>
json::array list_bits(uint64_t bits, size_t count, Name name) {
  json::array names;
  for (size_t number = 0; number < count; ++number) {
    if ((bits >> number & 1U) != 0) names.emplace_back(name(number));
  }
  return names;
}

uint64_t read_bits(const JsonReader& list, size_t count, uint8_t (*parse)(std::string_view)) {
  uint64_t bits = 0;
  for (const JsonReader& item : list.items(1, count)) bits |= 1ULL << item.parsed(parse);
  return bits;
}

json::object media_to_json(const Media& media) {
  json::array rungs;
  for (const uint32_t bits : media.rung_bits_per_s) rungs.push_back(from_thousandths(bits));
  return {{"codec", name_in(kCodecs, media.codec)}, {"codec_version", media.codec_version},
          {"segment_ms", media.segment_ms},         {"fps", media.fps},
          {"rungs_kbit", std::move(rungs)},         {"mix_cpu_ms", from_thousandths(media.mix_cpu_us)}};
}

// The codec checks the rest.
Media read_media(const JsonReader& reader) {
  Media media;
  if (const auto codec = reader.find("codec")) media.codec = read_name<CodecKind>(*codec, kCodecs);
  if (const auto version = reader.find("codec_version")) media.codec_version = version->whole(1, 0xffff);
  if (const auto duration = reader.find("segment_ms")) media.segment_ms = duration->whole(250, 1000);
  if (const auto fps = reader.find("fps")) media.fps = fps->whole(1, 60);
  if (const auto rungs = reader.find("rungs_kbit")) {
    std::ranges::transform(rungs->items(kRungs, kRungs), media.rung_bits_per_s.begin(),
                           &JsonReader::thousandths);
  }
  if (const auto cost = reader.find("mix_cpu_ms")) media.mix_cpu_us = cost->thousandths();
  // A short segment would have no frame, or no room for a bridge.
  const bool sparse = media.first_frame(1) == 0 || media.rung_bits_per_s[0] < 10'000;
  if (sparse && !reader.find("segment_ms")) media.segment_ms = 500;
  return media;
}

json::object host_to_json(const HostSpec& host) {
  return {{"id", host.id}, {"name", host.name}, {"room", host.room}};
}

HostSpec read_host(std::string id, const JsonReader& reader) {
  HostSpec host{.id = std::move(id)};
  const auto name = reader.find("name");
  host.name = name ? name->text() : host.id;
  if (const auto room = reader.find("room")) host.room = room->text();
  if (const auto team = reader.find("team")) host.team = team->text();
  if (const auto blanked = reader.find("blanked")) host.blanked = blanked->boolean();
  if (const auto muted = reader.find("muted")) host.muted = muted->boolean();
  return host;
}

json::object team_to_json(const TeamSpec& team, const auto& hosts) {
  json::array members;
  for (const HostSpec& host : hosts) {
    if (host.team == team.id) members.emplace_back(host.id);
  }
  return {{"id", team.id}, {"name", team.name}, {"hosts", std::move(members)}};
}

void join_teams(const JsonReader& teams, std::vector<HostSpec>& hosts) {
  for (const JsonReader& team : teams.items(2, kSeats)) {
    team.allow_only({"id", "name", "hosts"});
    for (const JsonReader& member : team.at("hosts").items(0, kSeats)) {
      const auto host = std::ranges::find(hosts, member.text(), &HostSpec::id);
      if (host == hosts.end()) member.refuse("must be one of the hosts");
      if (!host->team.empty()) member.refuse("is in a team already");
      host->team = team.at("id").text();
    }
  }
}

// What a spec and a battle have in common.
void write_settings(const BattleSpec& spec, json::object& out) {
  out["reference"] = spec.reference;
  out["voting_s"] = from_thousandths(spec.voting_ms);
  out["result_s"] = from_thousandths(spec.result_ms);
  out["media"] = media_to_json(spec.media);
  out["focuses"] = list_bits(spec.focuses, kFocuses, focus_name);
  out["rooms"] = json::array(spec.rooms.begin(), spec.rooms.end());
  out["sizes"] = list_bits(spec.sizes, kSizes, size_name);
  if (spec.await_sign_off) out["await_sign_off"] = true;
  if (spec.free_votes_per_viewer) out["free_votes_per_viewer"] = *spec.free_votes_per_viewer;
  if (spec.manual_start) out["start"] = "manual";
  if (spec.overtime_ms > 0) out["overtime_s"] = from_thousandths(spec.overtime_ms);
}

BattleSpec read_settings(const JsonReader& reader) {
  BattleSpec spec;
  if (const auto reference = reader.find("reference")) spec.reference = reference->text();
  if (const auto voting = reader.find("voting_s")) spec.voting_ms = voting->thousandths();
  if (const auto result = reader.find("result_s")) spec.result_ms = result->thousandths();
  if (const auto media = reader.find("media")) spec.media = read_media(*media);
  if (const auto focuses = reader.find("focuses")) spec.focuses = read_bits(*focuses, kFocuses, parse_focus);
  if (const auto sizes = reader.find("sizes")) spec.sizes = read_bits(*sizes, kSizes, parse_size);
  if (const auto rooms = reader.find("rooms")) {
    for (const JsonReader& room : rooms->items(0, BattleSpec::kMaxRooms))
      spec.rooms.emplace_back(room.text());
  }
  if (const auto awaits = reader.find("await_sign_off")) spec.await_sign_off = awaits->boolean();
  if (const auto limit = reader.find("free_votes_per_viewer"))
    spec.free_votes_per_viewer = limit->whole(0, BattleSpec::kMaxFreeVotes);
  if (const auto style = reader.find("style")) spec.style = read_style(*style);
  if (const auto start = reader.find("start")) spec.manual_start = read_name<bool>(*start, kStarts);
  if (const auto overtime = reader.find("overtime_s")) {
    spec.overtime_ms = overtime->thousandths();
    if (spec.overtime_ms == 0 && overtime->number() > 0) overtime->refuse("must be 0 or at least 0.001");
  }
  if (const auto teams = reader.find("teams")) {
    for (const JsonReader& team : teams->items(2, kSeats))
      spec.teams.push_back({team.at("id").text(), team.find("name").value_or(team.at("id")).text()});
  }
  return spec;
}

json::array roster_to_json(const Battle& battle, bool with_points) {
  json::array hosts;
  for (const Host& host : battle.hosts) {
    const size_t number = hosts.size();
    json::object out = host_to_json(host.spec);
    out["number"] = number;
    out["seat"] = or_null(host.seat);
    out["blanked"] = host.blanked;
    out["muted"] = host.muted;
    out["removed"] = host.removed;
    if (!host.spec.team.empty()) out["team"] = host.spec.team;
    if (with_points) {
      const Points points = number < battle.points.size() ? battle.points[number] : Points{};
      out["points"] = points.total();
      out["free_points"] = points.free;
      out["gift_points"] = points.gift;
    }
    hosts.emplace_back(std::move(out));
  }
  return hosts;
}

void add_teams(const Battle& battle, bool with_points, json::object& out) {
  if (battle.spec.teams.empty()) return;
  json::array& teams = out["teams"].emplace_array();
  std::vector<uint64_t> counts(battle.points.size());
  std::ranges::transform(battle.points, counts.begin(), &Points::total);
  for (const Team& team : battle.teams()) {
    json::object entry =
        team_to_json(battle.spec.teams[teams.size()], std::views::transform(battle.hosts, &Host::spec));
    if (with_points) entry["points"] = total_of(counts, team.hosts);
    teams.emplace_back(std::move(entry));
  }
}

void add_course(const Battle& battle, json::object& out) {
  if (battle.spec.manual_start)
    out["started_ms"] = battle.started() ? json::value(battle.started_ms) : json::value();
  if (battle.spec.overtime_ms > 0) out["overtime"] = battle.overtime;
  if (battle.forfeit) out["forfeit"] = battle.hosts[*battle.forfeit].spec.id;
  if (battle.added_ms() > 0) out["added_s"] = from_thousandths(battle.added_ms());
  if (battle.extensions.empty()) return;
  json::array& extensions = out["extensions"].emplace_array();
  for (const auto& [name, ms] : battle.extensions)
    extensions.emplace_back(json::object{{"name", name}, {"seconds", from_thousandths(ms)}});
}

void read_course(const JsonReader& reader, Battle& battle) {
  if (const auto started = reader.find("started_ms")) battle.started_ms = started->whole();
  if (const auto overtime = reader.find("overtime")) battle.overtime = overtime->boolean();
  if (const auto extensions = reader.find("extensions")) {
    for (const JsonReader& each : extensions->items(0, SIZE_MAX))
      battle.extensions.push_back({each.at("name").text(), each.at("seconds").thousandths()});
  }
}

void add_voter_count(const std::optional<VoterCount>& count, json::object& out) {
  out["voters"] = count ? json::value(count->voters) : json::value();
  out["unheard_voters"] = count ? json::value(count->unheard) : json::value();
  out["unheard_recent_voters"] = count ? json::value(count->unheard_recent) : json::value();
}

void add_awaited(const std::vector<Awaited>& awaited, json::object& out) {
  json::array list;
  for (const auto& [what, where] : awaited)
    list.push_back(
        json::object{{"what", what}, {"where", where.empty() ? json::value() : json::value(where)}});
  if (!list.empty()) out["close_awaits"] = std::move(list);
}

HostNumber read_number(const JsonReader& id, const std::vector<Host>& roster) {
  const auto found = std::ranges::find(roster, id.text(), [](const Host& host) { return host.spec.id; });
  if (found == roster.end()) id.refuse("must be one of the hosts");
  return found - roster.begin();
}

HostSet read_hosts(const JsonReader& ids, const std::vector<Host>& roster) {
  HostSet hosts = 0;
  for (const JsonReader& id : ids.items(0, kMaxHosts)) hosts |= only_host(read_number(id, roster));
  return hosts;
}

// It changes without a new version, so an edge's copy would be old.
void add_on_air(const Battle& battle, json::object& out) {
  const bool voting = battle.phase == Phase::voting;
  out["time_left_s"] = from_thousandths(voting ? battle.on_air.countdown * battle.spec.media.segment_ms : 0);
  out["clock_stopped"] = voting && battle.on_air.clock_stopped;
  json::array& feeding = out["feeding"].emplace_array();
  for (const Host& host : battle.hosts) {
    if (host.seat && (battle.on_air.feeding >> *host.seat & 1U) != 0) feeding.emplace_back(host.spec.id);
  }
}

}  // namespace

json::value parse_json(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  if (text.empty()) throw Refusal(Code::malformed, "the body is empty, and must be JSON");
  json::parser parser;
  boost::system::error_code error;
  const size_t used = parser.write(text, error);
  if (error) {
    throw Refusal(Code::malformed, fmt::format("the body is not JSON: {} at byte {}", error.message(), used));
  }
  return parser.release();
}

json::object spec_to_json(const BattleSpec& spec) {
  json::object out;
  json::array& hosts = out["hosts"].emplace_array();
  for (const HostSpec& host : spec.hosts) {
    json::object entry = host_to_json(host);
    if (host.blanked) entry["blanked"] = true;
    if (host.muted) entry["muted"] = true;
    hosts.emplace_back(std::move(entry));
  }
  write_settings(spec, out);
  if (spec.style != Style()) out["style"] = style_to_json(spec.style, true);
  json::array teams;
  for (const TeamSpec& team : spec.teams) teams.emplace_back(team_to_json(team, spec.hosts));
  if (!teams.empty()) out["teams"] = std::move(teams);
  return out;
}

BattleSpec spec_from_json(const json::value& json) {
  const JsonReader reader(json);
  reader.allow_only({"hosts", "voting_s", "result_s", "reference", "media", "focuses", "sizes", "rooms",
                     "next", "await_sign_off", "free_votes_per_viewer", "start", "overtime_s", "teams",
                     "style"});
  if (const auto style = reader.find("style"))
    style->allow_only({"panel", "top_percent", "tile_shape", "colours", "background", "words", "logo"});
  if (const auto media = reader.find("media")) {
    media->allow_only({"codec", "codec_version", "segment_ms", "fps", "rungs_kbit", "mix_cpu_ms"});
  }
  BattleSpec spec = read_settings(reader);
  for (const JsonReader& host : reader.at("hosts").items(spec.manual_start ? 1 : 2, kSeats)) {
    host.allow_only({"id", "name", "room", "blanked", "muted"});
    spec.hosts.push_back(read_host(host.at("id").text(), host));
  }
  if (const auto teams = reader.find("teams")) join_teams(*teams, spec.hosts);
  return spec;
}

HostSpec host_from_json(std::string id, const json::value& json) {
  const JsonReader reader(json);
  reader.allow_only({"name", "room", "team", "blanked", "muted"});
  return read_host(std::move(id), reader);
}

json::object battle_to_json(const Battle& battle, bool for_platform) {
  // Clients from before 0.9.0 refuse a phase that they do not know.
  const bool in_lobby = for_platform && battle.in_lobby();
  json::object out{{"id", to_string(battle.id)},
                   {"version", battle.version},
                   {"phase", in_lobby ? "lobby" : name_of(battle.phase)},
                   {"taken_down", battle.taken_down},
                   {"outcome", name_of(battle.outcome)},
                   {"newest_index", or_null(battle.newest)},
                   {"next", battle.next ? json::value(to_string(*battle.next)) : json::value()},
                   {"created_ms", battle.created_ms},
                   {"closed_ms", battle.closed_ms != 0 ? json::value(battle.closed_ms) : json::value()}};
  const bool with_points =
      battle.outcome == Outcome::pending ? for_platform : battle.outcome != Outcome::lost;
  out["hosts"] = roster_to_json(battle, with_points);
  add_teams(battle, with_points, out);
  add_course(battle, out);
  if (battle.spec.style != Style()) out["style"] = style_to_json(battle.spec.style, false);
  out["winners"] = list_bits(battle.winners(), battle.hosts.size(),
                             [&](size_t host) { return std::string_view(battle.hosts[host].spec.id); });
  out["seats_used"] = list_bits(battle.seats_used, kSeats, [](size_t seat) { return seat; });
  write_settings(battle.spec, out);
  // Without it, a result may lack gifts that were bought in time. Older results stay as they were published.
  if (battle.spec.await_sign_off || battle.created_in >= 10) out["signed_off"] = battle.signed_off;
  add_voter_count(battle.voter_count, out);
  if (for_platform) {
    add_on_air(battle, out);
    const auto& [peak, viewer_ms, bytes] = battle.usage;
    // Earlier releases did not count it.
    if (battle.ballot.kinds_apart)
      out["usage"] = {{"peak_viewers", peak}, {"viewer_s", viewer_ms / 1000}, {"bytes", bytes}};
    add_awaited(battle.close_awaits, out);
    if (!battle.banned.empty()) out["banned_viewers"] = battle.banned.size();
  } else {
    out.erase("reference");
    out.erase("rooms");
  }
  out["grace_s"] = from_thousandths(deadline::kGrace / 1ms);
  return out;
}

Battle battle_from_json(const json::value& json) {
  const JsonReader reader(json);
  Battle battle{.id = reader.at("id").parsed(parse_battle_id),
                .version = reader.at("version").whole(),
                .spec = read_settings(reader),
                .phase = reader.at("phase").text() == "lobby" ? Phase::voting
                                                              : read_name<Phase>(reader.at("phase"), kPhases),
                .taken_down = reader.at("taken_down").boolean(),
                .outcome = read_name<Outcome>(reader.at("outcome"), kOutcomes),
                .created_ms = reader.at("created_ms").whole()};
  if (const auto newest = reader.find("newest_index")) battle.newest = newest->whole();
  if (const auto next = reader.find("next")) battle.next = next->parsed(parse_battle_id);
  if (const auto closed = reader.find("closed_ms")) battle.closed_ms = closed->whole();
  if (const auto voters = reader.find("voters")) {
    battle.voter_count = {voters->whole(), reader.at("unheard_voters").whole(),
                          reader.at("unheard_recent_voters").whole()};
  }
  if (const auto signed_off = reader.find("signed_off")) battle.signed_off = signed_off->boolean();
  for (const JsonReader& seat : reader.at("seats_used").items(0, kSeats)) {
    battle.seats_used |= 1U << seat.whole(0, kSeats - 1);
  }
  for (const JsonReader& entry : reader.at("hosts").items(0, kMaxHosts)) {
    Host host{read_host(entry.at("id").text(), entry), std::nullopt, entry.at("blanked").boolean(),
              entry.at("removed").boolean()};
    host.spec.blanked = false;
    host.muted = std::exchange(host.spec.muted, false);
    if (const auto seat = entry.find("seat")) host.seat = seat->whole(0, kSeats - 1);
    battle.hosts.push_back(std::move(host));
    if (entry.find("points")) {
      battle.points.push_back({entry.at("free_points").whole(), entry.at("gift_points").whole()});
    }
  }
  read_course(reader, battle);
  if (const auto forfeit = reader.find("forfeit")) battle.forfeit = read_number(*forfeit, battle.hosts);
  if (const auto winners = reader.find("winners"); winners && battle.outcome != Outcome::pending)
    battle.fixed_winners = read_hosts(*winners, battle.hosts);
  return battle;
}

std::string_view name_of(Phase phase) { return name_in(kPhases, phase); }
std::string_view name_of(Outcome outcome) { return name_in(kOutcomes, outcome); }
std::string_view name_of(Verdict verdict) { return name_in(kVerdicts, verdict); }

}  // namespace duelcast
