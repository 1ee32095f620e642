#include "app/replay.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "runtime/log/recovery.h"
#include "stage/state/shard_state.h"
#include "tally/lane_state.h"

namespace duelcast {
namespace {

std::vector<Bytes> commands_of(const raft::StoredLog& log) {
  std::vector<Bytes> commands;
  for (LogIndex index = log.entries.base().index + 1; index <= log.entries.last().index; ++index) {
    const raft::Entry& entry = log.entries.at(index);
    if (entry.kind == raft::Kind::command) commands.push_back(entry.data);
  }
  return commands;
}

std::vector<Bytes> replay_shard(const raft::StoredLog& log, Format format) {
  stage::ShardState state;
  if (log.snapshot) {
    std::vector<Bytes> pieces = log.snapshot->pieces;
    // The reels come first, under a number that is no format's.
    if (wire::decode<Format>(pieces.at(0)) > kFormat) pieces.erase(pieces.begin());
    state.restore(std::move(pieces), {});
  }
  for (const Bytes& entry : commands_of(log)) state.apply(entry, {}, {});
  return state.snapshot(format);
}

std::vector<Bytes> replay_lane(const raft::StoredLog& log, Format format) {
  LaneState state(0);
  if (log.snapshot) state.restore(log.snapshot->pieces);
  std::vector<VoteAnswer> answers;
  for (const Bytes& entry : commands_of(log)) state.apply(entry, answers);
  return state.snapshot(format);
}

}  // namespace

std::string replay_logs(Disk& disk, Role role) {
  const raft::Stored stored = raft::recover(disk);
  const Format format = std::max(stored.format, kOldestFormat);
  const auto replay = role == Role::stage ? replay_shard : replay_lane;
  std::string text;
  for (size_t number = 0; number < stored.logs.size(); ++number) {
    uint64_t digest = 0;
    size_t bytes = 0;
    for (const Bytes& piece : replay(stored.logs[number], format)) {
      digest = hash64(piece.view(), digest);
      bytes += piece.size();
    }
    text +=
        fmt::format("log {} replays to a state of {} bytes, with digest {:016x}\n", number, bytes, digest);
  }
  return text;
}

}  // namespace duelcast
