#include "common/battles/rules.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <set>

#include "common/media/codec.h"
#include "common/media/h264/logo.h"

namespace duelcast::stage {
namespace {

constexpr size_t kMaxNameBytes = 128;
constexpr size_t kMaxReferenceBytes = 256;
// Each change of a battle takes the list to every node that watches it.
constexpr size_t kMaxOwnBans = 1000;
constexpr size_t kMaxBansOfChain = 20'000;
constexpr size_t kMaxExtensions = 64;
constexpr size_t kMaxBanners = 128;
constexpr size_t kMaxFormerNames = 64;
// Longer than any cut is kept.
constexpr Duration kFormerNamesKept = 900s;
constexpr uint32_t kMaxVotingMs = 24 * 3'600'000;
constexpr uint32_t kMaxResultMs = 3'600'000;

template <class... Words>
void require(bool holds, Code code, const Words&... words) {
  if (!holds) throw Refusal(code, absl::StrCat(words...));
}

void check_length(const char* what, const std::string& text, size_t limit) {
  require(text.size() <= limit, Code::malformed, what, " has ", text.size(), " bytes, and the limit is ",
          limit);
}

void check_host(const HostSpec& host) {
  require(!host.id.empty(), Code::malformed, "a host's id is empty");
  check_length("a host's id", host.id, kMaxIdBytes);
  check_length("a host's name", host.name, kMaxNameBytes);
  check_length("a host's room", host.room, kMaxIdBytes);
}

void check_rooms_differ(const HostSpec& a, const HostSpec& b, Code code) {
  require(a.room.empty() || a.room != b.room, code, "hosts '", a.id, "' and '", b.id, "' share the room '",
          a.room, "'");
}

void check_team(const HostSpec& host, const BattleSpec& spec) {
  if (spec.teams.empty()) return require(host.team.empty(), Code::malformed, "the battle has no teams");
  require(std::ranges::count(spec.teams, host.team, &TeamSpec::id) > 0, Code::malformed, "host '", host.id,
          "' must be in one of the battle's teams");
}

void check_teams(const BattleSpec& spec) {
  for (const HostSpec& host : spec.hosts) check_team(host, spec);
  if (spec.teams.empty()) return;
  require(spec.teams.size() >= 2 && spec.teams.size() <= kSeats, Code::malformed, "teams must name 2 to 6");
  require(spec.media.codec_version >= 5, Code::malformed, "teams need a codec_version of 5 or more");
  for (const TeamSpec& team : spec.teams) {
    require(!team.id.empty(), Code::malformed, "a team's id is empty");
    check_length("a team's id", team.id, kMaxIdBytes);
    check_length("a team's name", team.name, kMaxNameBytes);
    require(std::ranges::count(spec.teams, team.id, &TeamSpec::id) == 1, Code::malformed,
            "two teams have the id '", team.id, "'");
    require(spec.manual_start || std::ranges::count(spec.hosts, team.id, &HostSpec::team) > 0,
            Code::malformed, "team '", team.id, "' has no host, which only a lobby allows");
  }
}

void check_style(const BattleSpec& spec) {
  if (spec.style == Style()) return;
  require(spec.media.codec == CodecKind::h264 && spec.media.codec_version >= 5, Code::malformed,
          "a style needs the codec h264, with a codec_version of 5 or more");
  require(spec.style.panel != Style::Panel::strip ||
              (spec.teams.empty() ? spec.hosts.size() : spec.teams.size()) <= 2,
          Code::malformed, "a strip shows two hosts or two teams");
  if (!spec.style.logo.empty()) h264::Logo::read(spec.style.logo.view());
}

void check_banner(const command::ShowBanner& banner) {
  check_length("text", banner.text, kMaxNameBytes);
  require(banner.ms > 0 && banner.ms <= kMaxResultMs, Code::malformed,
          "seconds must be above 0 and at most 3600");
}

void check_extension(const Extension& extension) {
  require(!extension.name.empty(), Code::malformed, "an extension's name is empty");
  check_length("an extension's name", extension.name, kMaxIdBytes);
  require(extension.ms > 0 && extension.ms <= kMaxVotingMs, Code::malformed,
          "seconds must be above 0 and at most 86400 (24 hours)");
}

void check_spec(const BattleSpec& spec) {
  require(spec.hosts.size() >= (spec.manual_start ? 1U : 2U) && spec.hosts.size() <= kSeats, Code::malformed,
          "a battle has six seats and starts with 2 to 6 hosts, not ", spec.hosts.size());
  for (size_t i = 0; i < spec.hosts.size(); ++i) {
    const HostSpec& host = spec.hosts[i];
    check_host(host);
    for (const HostSpec& earlier : std::span(spec.hosts).first(i)) {
      require(earlier.id != host.id, Code::malformed, "two hosts have the id '", host.id, "'");
      check_rooms_differ(earlier, host, Code::malformed);
    }
  }
  check_teams(spec);
  check_style(spec);
  require(spec.rooms.size() <= BattleSpec::kMaxRooms, Code::malformed, "rooms may name ",
          BattleSpec::kMaxRooms, " at most");
  for (const std::string& room : spec.rooms) {
    require(!room.empty(), Code::malformed, "one of the rooms is empty");
    check_length("a room", room, kMaxIdBytes);
  }
  check_length("the reference", spec.reference, kMaxReferenceBytes);
  require(spec.voting_ms > 0 && spec.voting_ms <= kMaxVotingMs, Code::malformed,
          "voting_s must be above 0 and at most 86400 (24 hours)");
  require(spec.overtime_ms <= kMaxVotingMs, Code::malformed, "overtime_s must be at most 86400 (24 hours)");
  require(spec.result_ms <= kMaxResultMs, Code::malformed, "result_s must be at most 3600");
  require(spec.focuses != 0 && spec.focuses >> kFocuses == 0, Code::malformed,
          "focuses must name one or more known focuses");
  require(spec.sizes != 0, Code::malformed, "sizes must name one or more sizes");
  const Codec* codec = find_codec(spec.media);
  require(codec != nullptr, Code::unsupported, "this build has no codec ", static_cast<int>(spec.media.codec),
          " of version ", spec.media.codec_version);
  codec->check_media(spec.media);
}

// The defaults of the codec's version and of the segments' length have changed between releases.
bool repeats(const command::Create& create, const Battle& battle) {
  if (create.request_hash != 0 && create.request_hash == battle.request_hash) return true;
  if (create.next && create.next != battle.next) return false;
  BattleSpec spec = create.spec;
  if (create.request_hash != 0 && std::ranges::count(kCodecVersions, spec.media.codec_version) > 0)
    spec.media.codec_version = battle.spec.media.codec_version;
  if (create.request_hash != 0 && battle.request_hash == 0 && spec.media.segment_ms == Media().segment_ms &&
      battle.spec.media.segment_ms == 500)
    spec.media.segment_ms = 500;
  return spec == battle.spec;
}

// One overload for each command.
struct Amendment {
  Battle& battle;
  WallMs now;

  bool operator()(const command::Create& create) const {
    require(repeats(create, battle), Code::conflict, "a battle with other settings has this ID");
    return false;
  }

  bool operator()(const command::Read& /*read*/) const { return false; }

  bool operator()(const command::Reserve& /*reserve*/) const { return false; }

  // These three change no more than Host::since. See stage/state/seating.h.
  bool operator()(const command::OfferEncoder& /*offer*/) const { return false; }
  bool operator()(const command::LeaveSeat& /*leave*/) const { return false; }
  bool operator()(const command::PickEncoder& /*pick*/) const {
    require_running();
    return false;
  }

  bool operator()(const command::SeatHost& command) const {
    const HostSpec& spec = command.host;
    const Host* known = find_host(battle, spec.id);
    if (known != nullptr) {
      require(!known->removed, Code::forbidden, "host '", spec.id, "' was removed from this battle");
      require(known->spec.room == spec.room, Code::conflict, "host '", spec.id, "' has another room here");
      require(command.renames || known->spec.name == spec.name, Code::conflict, "host '", spec.id,
              "' has a name here: send it again, or a new one");
      check_unchanged(*known, spec);
      if (known->seat) return rename(spec);
    } else {
      check_team(spec, battle.spec);
    }
    require_running();
    const Seat seat = seat_for(spec);
    if (known == nullptr) {
      require(battle.hosts.size() < kMaxHosts, Code::conflict, "a battle can have ", kMaxHosts,
              " hosts in all, those who left included");
      battle.hosts.push_back({.spec = spec, .blanked = spec.blanked, .muted = spec.muted});
      if (battle.outcome != Outcome::lost) battle.points.emplace_back();
    }
    rename(spec);
    host(spec.id).seat = seat;
    battle.seats_used |= 1U << seat;
    return true;
  }

  bool operator()(const command::UnseatHost& command) const {
    Host& leaving = host(command.host);
    if (!leaving.seat && (leaving.removed || !command.remove)) return false;
    require_running();
    if (leaving.seat) battle.on_air.feeding &= ~(1U << *leaving.seat);
    leaving.seat.reset();
    leaving.removed = command.remove;
    return true;
  }

  bool operator()(const command::BlankHost& command) const {
    Host& target = host(command.host);
    if (target.blanked == command.blanked) return false;
    require_running();
    target.blanked = command.blanked;
    return true;
  }

  bool operator()(const command::MuteHost& command) const {
    Host& target = host(command.host);
    if (target.muted == command.muted) return false;
    require_running();
    target.muted = command.muted;
    return true;
  }

  bool operator()(const command::Start& /*start*/) const {
    if (battle.started()) return false;
    require_open();
    const std::vector<Team> teams = battle.teams();
    std::set<HostSet> sides;
    for (size_t number = 0; number < battle.hosts.size(); ++number) {
      if (battle.hosts[number].seat) sides.insert(side_of(number, teams));
    }
    require(sides.size() >= 2, Code::conflict, "a battle needs seated hosts on two sides to start");
    battle.started_ms = std::max<WallMs>(now, 1);
    battle.signed_off = false;
    return true;
  }

  // From zero on, the close tells voters apart by whether their screens can still show time.
  bool operator()(const command::Extend& command) const {
    const auto& [name, ms] = command.extension;
    if (const auto known = std::ranges::find(battle.extensions, name, &Extension::name);
        known != battle.extensions.end()) {
      require(known->ms == ms, Code::conflict, "the extension '", name, "' has other seconds");
      return false;
    }
    require_open();
    require(battle.on_air.countdown > 0, Code::conflict, "the countdown has run out");
    require(battle.extensions.size() < kMaxExtensions, Code::conflict, "a battle can have ", kMaxExtensions,
            " extensions");
    require(battle.added_ms() + ms <= kMaxVotingMs, Code::conflict, "a battle can gain 24 hours at most");
    battle.extensions.push_back(command.extension);
    battle.on_air.countdown += ms / battle.spec.media.segment_ms;
    battle.signed_off = false;
    return true;
  }

  bool operator()(const command::ShowBanner& command) const {
    const Index next = battle.newest.value_or(0) + 1;
    if (banner_at(next, battle.banners) == command.text) return false;
    require_running();
    const Duration period = battle.spec.media.segment();
    std::vector<Banner> banners = battle.banners;
    if (!banners.empty()) banners.back().until = std::min(banners.back().until, next);
    std::erase_if(banners, [&](const Banner& old) {
      return old.until == old.from || (next - old.until) * period > kFormerNamesKept;
    });
    if (!command.text.empty())
      banners.push_back({next, next + (1ms * command.ms + period - 1us) / period, command.text});
    require(banners.size() <= kMaxBanners, Code::conflict, "a battle can show ", kMaxBanners,
            " banners in a quarter of an hour");
    battle.banners = std::move(banners);
    return true;
  }

  bool operator()(const command::Close& close) const {
    if (!close.forfeit.empty()) {
      const auto number = static_cast<HostNumber>(&host(close.forfeit) - battle.hosts.data());
      if (battle.forfeit != number) require_open();
      battle.forfeit = number;
    }
    if (battle.phase != Phase::voting) return false;
    battle.phase = Phase::counting;
    battle.closed_ms = now;
    return true;
  }

  bool operator()(const command::SignOff& sign_off) const {
    if (battle.phase != Phase::voting) return false;
    require(sign_off.added_ms == battle.added_ms(), Code::conflict, "the battle has gained ",
            battle.added_ms() / 1000.0, " s: once that is over too, sign off with it as added_s");
    return !std::exchange(battle.signed_off, true);
  }

  bool operator()(const command::Ban& ban) const {
    if (battle.phase == Phase::ended) return false;
    // The two lists share one limit, so a ban that holds here can always be completed.
    std::vector<uint64_t> all = battle.banned;
    add_bans(all, battle.banned_here, battle.created_in);
    const size_t before = all.size();
    bool grew = add_bans(all, ban.people, battle.created_in);
    if (grew && battle.created_in >= 10 && !ban.ahead) {
      require(ban.passed_on || battle.own_bans < kMaxOwnBans, Code::conflict, "a battle can ban ",
              kMaxOwnBans, " viewers, besides those of the battles before it");
      battle.own_bans += all.size() - before;
    }
    if (!ban.here_only) grew = add_bans(battle.banned, ban.people, battle.created_in);
    battle.banned_here.clear();
    std::ranges::set_difference(all, battle.banned, std::back_inserter(battle.banned_here));
    return grew;
  }

  bool operator()(const command::NameNext& command) const {
    check_next(battle.id, command.next);
    if (command.next == battle.next) return false;
    require_running();
    battle.next = command.next;
    return true;
  }

  bool operator()(const command::End& end) const {
    const bool names_next = end.next && (*this)(command::NameNext{end.next});
    return (*this)(command::Close{}) || names_next;
  }

  bool operator()(const command::TakeDown& /*take_down*/) const {
    if (battle.taken_down) return false;
    (*this)(command::Close{});
    battle.phase = Phase::ended;
    battle.taken_down = true;
    battle.on_air = {};
    return true;
  }

  void require_running() const { require(battle.phase != Phase::ended, Code::ended, "the battle has ended"); }

  void require_open() const {
    require(battle.phase == Phase::voting, Code::conflict, "the battle has closed already");
  }

  static void check_unchanged(const Host& known, const HostSpec& spec) {
    require(spec.team.empty() || spec.team == known.spec.team, Code::conflict, "host '", spec.id,
            "' cannot change her team");
    require((known.blanked || !spec.blanked) && (known.muted || !spec.muted), Code::conflict, "host '",
            spec.id, "' is known here: blank or mute her by the call for that");
  }

  Host& host(const std::string& id) const {
    const Host* found = find_host(battle, id);
    require(found != nullptr, Code::unknown_host, "the battle has no host '", id.substr(0, kMaxIdBytes), "'");
    return battle.hosts[found - battle.hosts.data()];
  }

  bool rename(const HostSpec& spec) const {
    Host& target = host(spec.id);
    if (target.spec.name == spec.name) return false;
    require_running();
    const Index newest = battle.newest.value_or(0);
    const auto number = static_cast<HostNumber>(&target - battle.hosts.data());
    std::vector<FormerName>& former = battle.former_names;
    std::erase_if(former, [&](const FormerName& old) {
      return (newest - old.until) * battle.spec.media.segment() > kFormerNamesKept;
    });
    require(former.size() < kMaxFormerNames, Code::conflict, "a battle can change ", kMaxFormerNames,
            " names in a quarter of an hour");
    former.push_back({number, newest, std::exchange(target.spec.name, spec.name)});
    return true;
  }

  Seat seat_for(const HostSpec& spec) const {
    unsigned taken = 0;
    for (const Host& other : battle.hosts) {
      if (!other.seat) continue;
      check_rooms_differ(other.spec, spec, Code::conflict);
      taken |= 1U << *other.seat;
    }
    const Seat lowest = std::countr_one(taken);
    require(lowest < kSeats, Code::conflict, "all six seats are taken");
    require(lowest < 2 || battle.spec.style.panel != Style::Panel::strip || !battle.spec.teams.empty(),
            Code::conflict, "a strip shows two hosts or two teams");
    return lowest;
  }
};

// The thing of each command that can undo another.
struct Subject {
  using Kind = Thing::Kind;
  using Found = std::optional<Thing>;

  Found operator()(const command::SeatHost& command) const { return of(Kind::seat, command.host.id); }
  Found operator()(const command::UnseatHost& command) const { return of(Kind::seat, command.host); }
  Found operator()(const command::BlankHost& command) const { return of(Kind::picture, command.host); }
  Found operator()(const command::MuteHost& command) const { return of(Kind::sound, command.host); }
  Found operator()(const command::ShowBanner& /*command*/) const { return Thing{Kind::banner}; }
  Found operator()(const command::NameNext& /*command*/) const { return Thing{Kind::next}; }
  Found operator()(const command::End& end) const { return end.next ? Found(Thing{Kind::next}) : Found(); }
  Found operator()(const auto& /*command*/) const { return {}; }

  // No host can have a longer ID.
  static Found of(Kind kind, const std::string& host) {
    return host.size() <= kMaxIdBytes ? Found(Thing{kind, host}) : Found();
  }
};

}  // namespace

void check_command(const command::Command& command) {
  if (const auto* create = std::get_if<command::Create>(&command)) check_spec(create->spec);
  if (const auto* seat = std::get_if<command::SeatHost>(&command)) check_host(seat->host);
  if (const auto* extend = std::get_if<command::Extend>(&command)) check_extension(extend->extension);
  if (const auto* banner = std::get_if<command::ShowBanner>(&command)) check_banner(*banner);
}

void check_next(const BattleId& battle, const std::optional<BattleId>& next) {
  require(next != battle, Code::malformed, "a battle cannot name itself as the next");
}

Battle new_battle(const BattleId& id, const BattleSpec& spec, WallMs now) {
  Battle battle{.id = id, .version = 1, .spec = spec, .created_ms = now};
  for (const HostSpec& host : spec.hosts) Amendment{battle, now}(command::SeatHost{host});
  return battle;
}

bool amend(Battle& battle, const command::Command& command, WallMs now) {
  const bool changed = std::visit(Amendment{battle, now}, command);
  if (changed) ++battle.version;
  return changed;
}

std::optional<Thing> thing_of(const command::Command& command) { return std::visit(Subject{}, command); }

std::string to_string(const Thing& thing) {
  static constexpr auto kNames =
      std::to_array({"the seat", "the picture", "the sound", "`next`", "the banner"});
  const char* name = kNames.at(static_cast<size_t>(thing.kind));
  return thing.host.empty() ? name : absl::StrCat(name, " of host '", thing.host, "'");
}

bool wish_holds(Battle battle, const command::Command& command) {
  const auto* end = std::get_if<command::End>(&command);
  return !amend(battle, end != nullptr ? command::NameNext{end->next} : command, 0);
}

bool add_bans(std::vector<uint64_t>& banned, std::span<const uint64_t> people, Format format) {
  std::vector<uint64_t> all;
  std::ranges::set_union(banned, std::set(people.begin(), people.end()), std::back_inserter(all));
  const size_t most = format >= 10 ? kMaxBansOfChain : kMaxOwnBans;
  require(all.size() <= most, Code::conflict, "a battle can ban ", most,
          " viewers, those of the battles before it included");
  const bool grew = all.size() > banned.size();
  banned = std::move(all);
  return grew;
}

std::optional<BattleId> next_named_by(const command::Command& command) {
  if (const auto* create = std::get_if<command::Create>(&command)) return create->next;
  if (const auto* naming = std::get_if<command::NameNext>(&command)) return naming->next;
  if (const auto* end = std::get_if<command::End>(&command)) return end->next;
  return std::nullopt;
}

std::optional<command::Legacy> legacy_of(const Battle& battle, const command::Command& command) {
  const auto* ban = std::get_if<command::Ban>(&command);
  if (std::holds_alternative<command::Create>(command)) return std::nullopt;
  const std::optional<BattleId> heir =
      ban != nullptr && !ban->here_only ? battle.next : next_named_by(command);
  const std::vector<uint64_t>& people = ban != nullptr ? ban->people : battle.banned;
  if (!heir || people.empty() || battle.phase == Phase::ended) return std::nullopt;
  return command::Legacy{*heir, people};
}

const Host* find_host(const Battle& battle, std::string_view id) {
  const auto found = std::ranges::find_if(battle.hosts, [&](const Host& host) { return host.spec.id == id; });
  return found == battle.hosts.end() ? nullptr : &*found;
}

}  // namespace duelcast::stage
