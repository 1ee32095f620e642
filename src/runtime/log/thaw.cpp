#include "runtime/log/thaw.h"

namespace duelcast::raft {
namespace {

namespace log1 = frozen::log1;

struct Thawer {
  Bytes body;

  Record operator()(const log1::FileHead& old) const {
    return {FileHead{.version = old.version, .epoch = old.epoch, .cell = old.cell, .logs = old.logs}};
  }
  // That disk has served, under an admission that no roll knows.
  Record operator()(const log1::BallotHead& old) const {
    return {BallotHead{old.log, {.term = old.term, .voted = old.voted, .tenure = 1}}};
  }
  Record operator()(const log1::EntryHead& old) const {
    static constexpr std::array kKinds = {Kind::command, Kind::opening, Kind::rejoin};
    if (old.kind >= kKinds.size()) throw Refusal(Code::malformed, "an entry is of an unknown kind");
    return {EntryHead{old.log, {old.previous.term, old.previous.index}, old.term, kKinds[old.kind]},
            old.kind == 0 ? body : Bytes(wire::encode(std::vector<Admission>()))};
  }
  Record operator()(const log1::SnapshotHead& old) const {
    return {SnapshotHead{old.log, {old.last.term, old.last.index}, old.term, old.pieces}};
  }
  Record operator()(const log1::PieceHead& /*old*/) const { return {PieceHead{}, body}; }
};

}  // namespace

Record thaw(const log1::Head& head, Bytes body) { return std::visit(Thawer{std::move(body)}, head); }

}  // namespace duelcast::raft
