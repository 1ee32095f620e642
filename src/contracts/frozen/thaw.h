// Turns the stored data of earlier releases into today's types. Fields are matched by name, so one that is
// added to a live struct has its default in old data, unless its conversion gives it another value.
#pragma once

#include <algorithm>

#include "base/wire.h"
#include "contracts/frozen/format4.h"
#include "contracts/model/battle.h"

namespace duelcast::frozen {

// The model's conversions, to which a role's `All` adds its own. The overloads are members, so that each sees
// all the others.
template <class All>
struct ModelThaw {
  // Converts to whichever container the live field is.
  template <class Old>
  struct Each {
    const Old& old;

    template <std::ranges::range Live>
    operator Live() const {
      Live live{};
      if constexpr (wire::Map<Old>) {
        for (const auto& [key, item] : old) live.emplace(All::of(key), All::of(item));
      } else {
        if constexpr (wire::kIs<Live, std::vector>) live.resize(old.size());
        std::ranges::transform(old, live.begin(),
                               [](const auto& item) -> Live::value_type { return All::of(item); });
      }
      return live;
    }
  };
  template <std::ranges::range Old>
  static Each<Old> of(const Old& old) {
    return {old};
  }
  template <class Old>
  static auto of(const std::optional<Old>& old) {
    return old ? std::optional(All::of(*old)) : std::nullopt;
  }
  static uint64_t of(uint64_t number) { return number; }

  // Items that lie encoded one after another.
  template <class Old>
  static std::string encoded(std::string_view items) {
    std::string live;
    for (wire::Reader reader(items); !reader.rest().empty();)
      wire::Writer(live).put(All::of(reader.get<Old>()));
    return live;
  }

  static LogId of(const format1::LogId& old) {
    return {.epoch = old.epoch, .cell = old.cell, .log = old.log};
  }
  static BattleId of(const format1::BattleId& old) { return {.shard = of(old.shard), .nonce = old.nonce}; }
  static Poll of(const format1::Poll& old) { return {.shard = of(old.shard), .serial = old.serial}; }
  static Points of(const format1::Points& old) { return {.free = old.free, .gift = old.gift}; }
  static Media of(const format1::Media& old) {
    return {.codec = CodecKind{old.codec},
            .codec_version = old.codec_version,
            .segment_ms = old.segment_ms,
            .fps = old.fps,
            .rung_bits_per_s = old.rung_bits_per_s,
            .mix_cpu_us = old.mix_cpu_us};
  }
  static HostSpec of(const format1::HostSpec& old) {
    return {.id = old.id, .name = old.name, .room = old.room};
  }
  static BattleSpec of(const format1::BattleSpec& old) {
    return {.hosts = of(old.hosts),
            .media = of(old.media),
            .voting_ms = old.voting_ms,
            .result_ms = old.result_ms,
            .focuses = old.focuses,
            .sizes = old.sizes,
            .reference = old.reference};
  }
  static Host of(const format1::Host& old) {
    return {.spec = of(old.spec), .seat = old.seat, .blanked = old.blanked, .removed = old.removed};
  }
  static Ballot of(const format1::Ballot& old) {
    return {.poll = of(old.poll), .lanes = of(old.lanes), .key = old.key};
  }
  static Battle of(const format1::Battle& old) {
    return {.id = of(old.id),
            .version = old.version,
            .spec = of(old.spec),
            .ballot = of(old.ballot),
            .hosts = of(old.hosts),
            .seats_used = old.seats_used,
            .phase = Phase{old.phase},
            .taken_down = old.taken_down,
            .newest = old.newest,
            .outcome = Outcome{old.outcome},
            .points = of(old.points),
            .created_ms = old.created_ms,
            .closed_ms = old.closed_ms,
            .next = of(old.next)};
  }

  static BattleSpec of(const format4::BattleSpec& old) {
    BattleSpec spec = of(old.base);
    spec.rooms = old.rooms;
    return spec;
  }
  static Host of(const format4::Host& old) {
    Host host = of(old.base);
    host.muted = old.muted;
    return host;
  }
  static Ballot of(const format4::Ballot& old) {
    Ballot ballot = of(old.base);
    ballot.added = old.added;
    return ballot;
  }
  static FormerName of(const format4::FormerName& old) {
    return {.host = old.host, .until = old.until, .name = old.name};
  }
  static Battle of(const format4::Battle& old) {
    return {.id = of(old.id),
            .version = old.version,
            .spec = of(old.spec),
            .ballot = of(old.ballot),
            .hosts = of(old.hosts),
            .seats_used = old.seats_used,
            .phase = Phase{old.phase},
            .taken_down = old.taken_down,
            .newest = old.newest,
            .outcome = Outcome{old.outcome},
            .points = of(old.points),
            .created_ms = old.created_ms,
            .closed_ms = old.closed_ms,
            .next = of(old.next),
            .request_hash = old.request_hash,
            .keep_ids_ms = old.keep_ids_ms,
            .ledger = Ledger{old.ledger},
            .former_names = of(old.former_names),
            .on_air = {.feeding = old.on_air.feeding,
                       .countdown = old.on_air.countdown,
                       .clock_stopped = old.on_air.clock_stopped}};
  }

 private:
  friend All;
  ModelThaw() = default;
};

}  // namespace duelcast::frozen
