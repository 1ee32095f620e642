#include "stage/state/thaw.h"

namespace duelcast::frozen {
namespace {

namespace step = stage::step;

struct Thaw : ModelThaw<Thaw> {
  using ModelThaw::of;

  static command::Create of(const format1::Create& old) { return {.spec = of(old.spec)}; }
  static command::Read of(format1::Read /*old*/) { return {}; }
  static command::SeatHost of(const format1::SeatHost& old) {
    return {.host = of(old.host), .renames = false};
  }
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
  static command::Create of(const format4::Create& old) {
    return {.spec = of(old.spec), .request_hash = old.request_hash};
  }
  static command::SeatHost of(const format4::SeatHost& old) {
    return {.host = of(old.host), .renames = old.renames};
  }
  static command::MuteHost of(const format4::MuteHost& old) { return {.host = old.host, .muted = old.muted}; }

  template <class Live>
  static Live one_of(const auto& old) {
    return std::visit([](const auto& item) -> Live { return of(item); }, old);
  }

  static step::RunCommand run_of(const auto& old) {
    return {.request = old.request,
            .battle = of(old.battle),
            .command = one_of<command::Command>(old.command),
            .searched = old.searched,
            .lanes = of(old.lanes),
            .key = old.key,
            .window = old.window};
  }
  static step::RunCommand of(const format1::Run& old) { return run_of(old); }
  static step::RunCommand of(const format4::Run& old) {
    step::RunCommand run = run_of(old);
    run.keep_ids_ms = old.keep_ids_ms;
    return run;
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
  static step::MakeCut of(const format3::MakeCut& old) {
    return {.serial = old.serial,
            .stale = old.stale,
            .skips = old.skips,
            .stopped = old.stopped,
            .age_ms = old.age_ms};
  }
  static stage::Roll of(const format4::Roll& old) {
    stage::Roll roll{.lost_ms = old.lost_ms};
    for (const uint32_t watcher : old.watchers) roll.watchers.push_back(NodeId{watcher});
    return roll;
  }
  static step::MakeCut of(const format4::MakeCut& old) {
    return {.serial = old.serial,
            .stale = old.stale,
            .skips = old.skips,
            .stopped = old.stopped,
            .age_ms = old.age_ms,
            .roll = of(old.roll)};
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
  static step::CloseVoting of(const format4::CloseVoting& old) {
    return {.serial = old.serial, .forced = old.forced};
  }
  static step::DecideLedger of(const format4::DecideLedger& old) {
    return {.serial = old.serial, .ledger = Ledger{old.ledger}};
  }
  static step::DropResults of(const format4::DropResults& old) { return {.before = old.before}; }
  static stage::Outlet of(const format4::Outlet& old) { return {.from = of(old.from), .to = of(old.to)}; }
  static step::SpillLanes of(const format4::SpillLanes& old) {
    return {.serial = old.serial, .outlets = of(old.outlets)};
  }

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
  static stage::KeptCut of(const format4::KeptCut& old) {
    stage::KeptCut cut = of(old.base);
    cut.muted = old.muted;
    cut.removed = old.removed;
    return cut;
  }
  static stage::BareCut of(const format4::BareCut& old) {
    stage::BareCut cut = of(old.base);
    cut.removed = old.removed;
    return cut;
  }
  static stage::Timeline timeline_of(const auto& old) {
    return {.window = old.window,
            .seats = of(old.seats),
            .cuts = of(old.cuts),
            .last_chunk = old.last_chunk,
            .chunks = of(old.chunks)};
  }
  template <class Cut>
  static stage::Reel reel_of(const format2::Reel& old) {
    stage::Reel reel{.media = of(old.media), .names = old.names, .newest = old.newest, .over = old.over};
    for (const auto& [first, page] : old.pages) reel.pages[first] = encoded<Cut>(page);
    return reel;
  }
};

}  // namespace

Battle thaw(const format1::Battle& old) {
  Battle battle = Thaw::of(old);
  if (awaits_ledger(battle)) battle.ledger = Ledger::missing;
  return battle;
}

Battle thaw(const format4::Battle& old) { return Thaw::of(old); }

BattleId thaw(const format1::BattleId& old) { return Thaw::of(old); }

ThawedStep thaw(const format1::Step& old) { return Thaw::one_of<ThawedStep>(old); }

stage::Step thaw(const format2::Step& old) { return Thaw::one_of<stage::Step>(old); }

stage::Step thaw(const format3::Step& old) { return Thaw::one_of<stage::Step>(old); }

stage::Step thaw(const format4::Step& old) { return Thaw::one_of<stage::Step>(old); }

stage::ShardBooks thaw(const format1::ShardBooks& old) {
  return {.last_serial = old.last_serial,
          .last_ticket = old.last_ticket,
          .retired = old.retired,
          .settled = old.settled,
          .unnotified = Thaw::of(old.unnotified),
          .created = old.last_serial};
}

stage::ShardBooks thaw(const format4::ShardBooks& old) {
  stage::ShardBooks books = thaw(old.base);
  books.dropped_before = old.dropped_before;
  return books;
}

stage::ShardBooks thaw(const format5::ShardBooks& old) {
  stage::ShardBooks books = thaw(old.base);
  books.created = old.created;
  return books;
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
  stage::BattleState state = thaw(format3::BattleState{.battle = old.battle,
                                                       .timeline = old.timeline,
                                                       .maxima = old.maxima,
                                                       .result_cuts = old.result_cuts,
                                                       .ending = old.ending,
                                                       .sequence = old.sequence,
                                                       .stopped_cuts = old.stopped_cuts,
                                                       .lost = old.lost,
                                                       .unheard = old.unheard});
  state.age_ms = state.battle.newest.value_or(0) * (state.period() / 1ms);
  return state;
}

stage::BattleState thaw(const format3::BattleState& old) {
  stage::BattleState state{.battle = old.sequence != 0 ? thaw(old.battle) : Thaw::of(old.battle),
                           .timeline = Thaw::timeline_of(old.timeline),
                           .maxima = Thaw::of(old.maxima),
                           .result_cuts = old.result_cuts,
                           .ending = old.ending,
                           .sequence = old.sequence,
                           .stopped_cuts = old.stopped_cuts,
                           .age_ms = old.age_ms,
                           .lost = old.lost,
                           .capped = old.capped,
                           .unheard = Thaw::of(old.unheard),
                           .rank = old.battle.ballot.poll.serial - 1};
  for (auto& [index, cut] : state.timeline.cuts) cut.date_back(state.battle.spec.media);
  return state;
}

stage::BattleState thaw(const format4::BattleState& old) {
  return {.battle = Thaw::of(old.battle),
          .timeline = Thaw::timeline_of(old.timeline),
          .maxima = Thaw::of(old.maxima),
          .result_cuts = old.result_cuts,
          .ending = old.ending,
          .sequence = old.sequence,
          .stopped_cuts = old.stopped_cuts,
          .age_ms = old.age_ms,
          .roll = Thaw::of(old.roll),
          .outlets = Thaw::of(old.outlets),
          .lost = old.lost,
          .capped = old.capped,
          .forced = old.forced,
          .unheard = Thaw::of(old.unheard),
          .rank = old.battle.ballot.base.poll.serial - 1};
}

stage::Reel thaw(const format2::Reel& old) { return Thaw::reel_of<format2::BareCut>(old); }

stage::Reel thaw(const format4::Reel& old) {
  stage::Reel reel = Thaw::reel_of<format4::BareCut>(old.base);
  for (const format4::FormerName& name : old.former_names) reel.former_names.push_back(Thaw::of(name));
  return reel;
}

}  // namespace duelcast::frozen
