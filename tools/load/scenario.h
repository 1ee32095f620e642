// A scenario file, as scenarios/README.md defines it.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>

#include "contracts/model/media.h"
#include "contracts/placement/fleet.h"

namespace duelcast::load {

// A battle's place by audience, from 1.
using Rank = uint32_t;

// From 0, in the order of their names.
using Region = uint8_t;

struct Ranks {
  Rank first = 1;
  Rank last = 1;

  bool holds(Rank rank) const { return rank >= first && rank <= last; }
  bool operator==(const Ranks&) const = default;
};

struct Event {
  enum class Kind : uint8_t {
    storm,
    flip,
    burst,
    end,
    join,
    drop_viewers,
    dip,
    hold,
    drop_hosts,
    kill,
    restart,
    pause,
    slow,
    cut,
    apart,
    blackout,
    lag
  };
  enum class Target : uint8_t { leader, any };
  enum class Role : uint8_t { edge, relay, mixer, stage, tally, other, machine, zone, twin, region };
  enum class Pick : uint8_t { one, minority, majority, all };
  enum class Disk : uint8_t { intact, old, empty };

  Kind kind = Kind::storm;
  Duration at{};
  // Empty for all of them.
  std::optional<Ranks> battles;
  uint64_t count = 1;
  Duration over{};
  Target to = Target::leader;
  Duration outage = 5s;
  // A link's speed in a dip, as a multiple of the bitrate that its viewer asked for. In a slow, the CPU that
  // is left, as a multiple of what the victims used.
  double ratio = 0.7;
  // If it is not 0, a slow leaves so many cores instead.
  double cores = 0;
  // What a lag adds each way.
  Duration delay = 150ms;
  Role role = Role::edge;
  // The roles that the victims of `apart` cannot reach.
  std::vector<duelcast::Role> from;
  Pick pick = Pick::one;
  Disk disk = Disk::intact;

  // Whether it befalls some nodes.
  bool is_fault() const { return kind >= Kind::kill && !is_hiccup(); }
  // Whether it befalls the whole network.
  bool is_hiccup() const { return kind >= Kind::blackout; }
  // Whether it befalls some viewers' paths.
  bool needs_phones() const { return kind == Kind::dip || kind == Kind::hold; }
  // Whether whole machines fail.
  bool takes_machines() const { return is_fault() && kind != Kind::slow && role >= Role::machine; }
  // Such a region keeps its own links and clients, so none of its nodes fails.
  bool isolates_a_region() const { return kind == Kind::cut && role == Role::region; }
  bool loses_a_region() const { return role == Role::region && kind >= Kind::kill && kind <= Kind::pause; }
  // A machine that crashes has lost its power, and so closes no connection.
  bool needs_firewall() const { return kind >= Kind::cut || (takes_machines() && kind != Kind::pause); }
  // Whether it is a fault that can hit nodes of this role.
  bool hits(duelcast::Role victim) const;
};

std::string_view name_of(Event::Kind kind);

struct Scenario {
  struct Battles {
    uint32_t count = 40'000;
    std::array<double, 5> host_mix = {30, 10, 35, 5, 20};
    uint32_t top_hosts = 0;
    Duration length = 300s;
    double timed_share = 0.5;
  };
  struct Hosts {
    double late_share = 0;
    Duration late = 500ms;
    double drop_share = 0;
    Duration drop = 3s;
  };
  struct Viewers {
    uint32_t count = 8'000'000;
    double battle_skew = 1.1;
    double focus_skew = 1.5;
    double size_skew = 1.5;
    Duration stay = 180s;
    double switches_per_s = 33'333;
    double auto_share = 0;
    Duration round_trip{};
    double loss_share = 0;
    double link_ratio = 0;
    Duration queue = 300ms;
    double bucket_bytes = 0;
    Duration jitter{};
    Duration burst{};
    double proxy_share = 0;
    double slow_share = 0;
    double slow_ratio = 0.7;
    double stall_share = 0;
    Duration stall = 4s;

    bool lose_packets() const { return loss_share > 0 || bucket_bytes > 0; }
  };
  struct Votes {
    double per_s = 100'000;
    double gift_share = 0;
    Duration timeout = 1s;
    double duplicate_share = 0;
    double elsewhere_share = 0.5;
  };
  struct Regions {
    static constexpr Region kMost = 10;

    Region count = 1;
    Duration round_trip = 150ms;
    double loss_share = 0;
    double abroad_share = 0.2;

    Region of_rank(Rank rank) const { return (rank - 1) % count; }
    // Of the rank's viewers.
    double share_in(Region region, Rank rank) const {
      return count == 1 ? 1 : region == of_rank(rank) ? 1 - abroad_share : abroad_share / (count - 1);
    }
    // Where one of the rank's viewers or hosts lives. `draw` is its own random number.
    Region residence(Rank rank, uint64_t draw) const;
  };

  // Tells the records of this file and scale from others.
  uint64_t hash = 0;
  // No key of the file. A run that turns viewers away sets it, to time the taps of those who watch.
  bool picture_first = false;
  // Viewers take no chains.
  bool plain = false;
  uint64_t seed = 1;
  double scale = 1;
  Duration duration = 60s;
  // The span in which the report counts the live viewers. It is empty by default.
  Duration live_from{};
  Duration live_until{};
  std::string profile = "thin";
  Media media;
  Battles battles;
  Hosts hosts;
  Viewers viewers;
  Votes votes;
  Regions regions;
  // By time, and then in file order.
  std::vector<Event> events;

  bool has_regions() const { return regions.count > 1; }
  bool has_faults() const { return std::ranges::any_of(events, &Event::is_fault); }
  bool loses_a_zone() const { return std::ranges::count(events, Event::Role::zone, &Event::role) > 0; }
  bool has_hiccups() const { return std::ranges::any_of(events, &Event::is_hiccup); }
  // Whether viewers' packets are delayed, dropped, queued or proxied.
  bool has_phones() const {
    return viewers.round_trip + viewers.jitter > 0s || viewers.loss_share > 0 || viewers.link_ratio > 0 ||
           viewers.proxy_share > 0 || std::ranges::any_of(events, &Event::needs_phones);
  }
  // By when the last battle has closed and the last outage is over.
  Duration calm_from() const;
  Ranks ranks_of(const Event& event) const { return event.battles.value_or(Ranks{1, battles.count}); }
};

// Throws Refusal, naming the line and the key. Events that start after the run are left out, with a warning.
Scenario read_scenario(const std::filesystem::path& file, double scale);

}  // namespace duelcast::load
