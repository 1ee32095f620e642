#include "frozen/thaw.h"

#include "tally/vote_batch.h"

namespace duelcast::frozen {
namespace {

namespace step = stage::step;

// The overloads are members, so that each sees all the others.
struct Thaw {
  // Converts to whichever container the live field is.
  template <class Old>
  struct Each {
    const Old& old;

    template <std::ranges::range Live>
    operator Live() const {
      Live live{};
      if constexpr (wire::Map<Old>) {
        for (const auto& [key, item] : old) live.emplace(of(key), of(item));
      } else {
        if constexpr (wire::kIs<Live, std::vector>) live.resize(old.size());
        std::ranges::transform(old, live.begin(),
                               [](const auto& item) -> Live::value_type { return of(item); });
      }
      return live;
    }
  };
  template <std::ranges::range Old>
  static Each<Old> of(const Old& old) {
    return {old};
  }
  static uint64_t of(uint64_t number) { return number; }

  // Items that lie encoded one after another.
  template <class Old>
  static std::string encoded(std::string_view items) {
    std::string live;
    for (wire::Reader reader(items); !reader.rest().empty();) wire::Writer(live).put(of(reader.get<Old>()));
    return live;
  }

  static LogId of(const format1::LogId& old) {
    return {.epoch = old.epoch, .cell = old.cell, .log = old.log};
  }
  static BattleId of(const format1::BattleId& old) { return {.shard = of(old.shard), .nonce = old.nonce}; }
  static std::optional<BattleId> of(const std::optional<format1::BattleId>& old) {
    return old ? std::optional(of(*old)) : std::nullopt;
  }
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

  static command::Create of(const format1::Create& old) { return {.spec = of(old.spec)}; }
  static command::Read of(format1::Read /*old*/) { return {}; }
  static command::SeatHost of(const format1::SeatHost& old) { return {.host = of(old.host)}; }
  static command::UnseatHost of(const format1::UnseatHost& old) {
    return {.host = old.host, .remove = old.remove};
  }
  static command::BlankHost of(const format1::BlankHost& old) {
    return {.host = old.host, .blanked = old.blanked};
  }
  static command::Close of(format1::Close /*old*/) { return {}; }
  static command::End of(const format1::End& old) { return {.next = of(old.next)}; }
  static command::TakeDown of(format1::TakeDown /*old*/) { return {}; }
  static command::NameNext of(const format1::NameNext& old) { return {.next = of(old.next)}; }

  template <class Live>
  static Live one_of(const auto& old) {
    return std::visit([](const auto& item) -> Live { return of(item); }, old);
  }

  static step::Run of(const format1::Run& old) {
    return {.request = old.request,
            .battle = of(old.battle),
            .command = one_of<command::Command>(old.command),
            .searched = old.searched,
            .lanes = of(old.lanes),
            .key = old.key,
            .window = old.window};
  }
  static stage::Feed of(const format1::Feed& old) {
    return {.edge = NodeId{old.edge}, .id = old.id, .ticket = old.ticket};
  }
  static step::OpenFeed of(const format1::OpenFeed& old) {
    return {.battle = of(old.battle), .host = old.host, .feed = of(old.feed)};
  }
  static step::AddChunk of(const format1::AddChunk& old) {
    return {.source = of(old.source), .sequence = old.sequence, .chunk = old.chunk};
  }
  static stage::Digest of(const format2::Digest& old) { return {.salt = old.salt, .hash = old.hash}; }
  static step::TakeChunk of(const format2::TakeChunk& old) {
    return {.source = of(old.source), .sequence = old.sequence, .digest = of(old.digest)};
  }
  static step::LoseChunk of(const format2::LoseChunk& old) {
    return {.serial = old.serial, .chunk = old.chunk};
  }
  static step::MakeCut of(const format1::MakeCut& old) {
    return {.serial = old.serial, .stale = old.stale, .skips = old.skips};
  }
  static step::MakeCut of(const format2::MakeCut& old) {
    return {.serial = old.serial, .stale = old.stale, .skips = old.skips, .stopped = old.stopped};
  }
  static LaneReport of(const format1::LaneReport& old) {
    return {.serial = old.serial, .state = LaneReport::State{old.state}, .points = of(old.points)};
  }
  static step::Count of(const format1::Count& old) {
    return {.lane = of(old.lane), .reports = Bytes(encoded<format1::LaneReport>(old.reports.view()))};
  }
  static step::CloseVoting of(const format1::CloseVoting& old) { return {.serial = old.serial}; }
  static step::FinalizeSealed of(const format1::Finalize& old) {
    return {.serial = old.serial, .sealed = of(old.sealed), .lost = old.lost, .notify = old.notify};
  }
  static step::Finalize of(const format2::Finalize& old) {
    return {.serial = old.serial, .notify = old.notify};
  }
  static step::Notified of(const format1::Notified& old) { return {.serial = old.serial}; }
  static step::Settle of(const format1::Settle& old) { return {.serial = old.serial}; }
  static step::Retire of(const format1::Retire& old) { return {.sequence = old.sequence}; }

  static stage::SeatQueue of(const format1::SeatQueue& old) {
    return {.feed = of(old.feed),
            .sequence = old.sequence,
            .waiting = old.waiting,
            .shown = old.shown,
            .held = old.held};
  }
  static CutHeader of(const format1::CutHeader& old) {
    return {.index = old.index,
            .phase = Phase{old.phase},
            .flags = old.flags,
            .cut_ms = old.cut_ms,
            .countdown = old.countdown,
            .version = old.version,
            .seating = old.seating,
            .counts = old.counts};
  }
  static TileState of(format1::TileState old) { return static_cast<TileState>(old); }
  static stage::KeptCut of(const format1::KeptCut& old) {
    return {.header = of(old.header), .states = of(old.states), .chunks = old.chunks};
  }
  static stage::BareCut of(const format2::BareCut& old) {
    return {.header = of(old.header), .states = of(old.states)};
  }
  static stage::Timeline of(const format2::Timeline& old) {
    return {.window = old.window,
            .seats = of(old.seats),
            .cuts = of(old.cuts),
            .last_chunk = old.last_chunk,
            .chunks = of(old.chunks)};
  }

  static Standing of(const format2::Standing& old) {
    return {.poll = of(old.poll), .position = old.position};
  }
  static tally::SavedLane::Box of(const format1::SavedBox& old) {
    return {.poll = of(old.poll), .status = old.status, .points = of(old.points), .pieces = old.pieces};
  }
};

}  // namespace

Battle thaw(const format1::Battle& old) { return Thaw::of(old); }

BattleId thaw(const format1::BattleId& old) { return Thaw::of(old); }

ThawedStep thaw(const format1::Step& old) { return Thaw::one_of<ThawedStep>(old); }

stage::Step thaw(const format2::Step& old) { return Thaw::one_of<stage::Step>(old); }

stage::ShardBooks thaw(const format1::ShardBooks& old) {
  return {.last_serial = old.last_serial,
          .last_ticket = old.last_ticket,
          .retired = old.retired,
          .settled = old.settled,
          .unnotified = Thaw::of(old.unnotified)};
}

stage::BattleState thaw(const format1::BattleState& old, const std::function<stage::Digest()>& next_chunk) {
  const format1::Timeline& timeline = old.timeline;
  format2::BattleState state{
      old.battle, {timeline.window, timeline.seats, timeline.cuts, timeline.last_chunk},
      old.maxima, old.result_cuts,
      old.ending, old.sequence};
  for (const auto& [number, empty] : timeline.chunks) {
    const stage::Digest digest = next_chunk();
    state.timeline.chunks[number] = {digest.salt, digest.hash};
  }
  if (Outcome{old.battle.outcome} == Outcome::pending) state.unheard = old.battle.ballot.lanes;
  return thaw(state);
}

stage::BattleState thaw(const format2::BattleState& old) {
  stage::BattleState state{.battle = Thaw::of(old.battle),
                           .timeline = Thaw::of(old.timeline),
                           .maxima = Thaw::of(old.maxima),
                           .result_cuts = old.result_cuts,
                           .ending = old.ending,
                           .sequence = old.sequence,
                           .stopped_cuts = old.stopped_cuts,
                           .lost = old.lost,
                           .unheard = Thaw::of(old.unheard)};
  // The grace began again at `resumed`.
  const Duration restarted = state.period() * (static_cast<int64_t>(old.resumed) - old.stopped_cuts);
  state.waited_ms = std::max<int64_t>(0, (restarted - state.voting_time()) / 1ms);
  state.age_ms = state.battle.newest.value_or(0) * (state.period() / 1ms);
  return state;
}

stage::Reel thaw(const format2::Reel& old) {
  stage::Reel reel{.media = Thaw::of(old.media), .names = old.names, .newest = old.newest, .over = old.over};
  for (const auto& [first, page] : old.pages) reel.pages[first] = Thaw::encoded<format2::BareCut>(page);
  return reel;
}

tally::EntryHead thaw(const format1::LaneHead& old) {
  format2::LaneHead head{.full = old.full, .expire = old.expire, .forget_below = old.forget_below};
  for (const format1::Poll& poll : old.seal) head.seal.push_back({poll, tally::kWhereItStands});
  return thaw(head);
}

tally::EntryHead thaw(const format2::LaneHead& old) {
  return {.share = old.full ? tally::kNoShare : UINT32_MAX,
          .orders = {.seal = Thaw::of(old.seal),
                     .audit = Thaw::of(old.audit),
                     .expire = Thaw::of(old.expire),
                     .forget_below = Thaw::of(old.forget_below)}};
}

Bytes thaw_votes(std::string_view old) {
  using Tag = format1::VoteTag;
  BatchWriter batch;
  format1::Poll poll;
  for (wire::Reader reader(old); !reader.rest().empty();) {
    const auto tag = reader.get<uint8_t>();
    if ((tag & Tag::kShard) != 0) reader.get(poll.shard);
    if ((tag & Tag::kSerial) != 0) reader.get(poll.serial);
    const auto id = reader.get<format1::VoteId>();
    batch.add(Thaw::of(poll), {.id = {.low = id.low, .high = id.high},
                               .host = static_cast<HostNumber>(tag & Tag::kHost),
                               .gift = (tag & Tag::kGift) != 0 ? reader.get<uint32_t>() : 0});
  }
  return batch.take();
}

tally::SavedLane thaw(const format1::SavedLane& old) {
  return {.marks = Thaw::of(old.marks), .battles = Thaw::of(old.battles)};
}

}  // namespace duelcast::frozen
