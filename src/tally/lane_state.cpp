#include "tally/lane_state.h"

#include <algorithm>

#include "tally/vote_batch.h"

namespace duelcast {

const LaneReport& LaneState::Box::report(LaneReport& report) const {
  report.serial = poll.serial;
  report.state = status == Status::open ? LaneReport::State::open : LaneReport::State::sealed;
  report.points.assign(points.begin(), points.end());
  return report;
}

struct LaneState::Step {
  Poll poll;
  Vote vote;
  // False if the battle is that of the step before.
  bool new_poll = false;
  uint32_t hash = 0;
  Box* box = nullptr;
};

// Among many battles, a vote misses the cache in the index, at its box and at its bucket. Each pass over a
// stretch of votes starts the loads of the next pass, and the last one loads the buckets of later votes while
// it decides earlier ones. Unless flattened, g++ 12 drops Abseil's prefetch.
[[gnu::flatten]] void LaneState::count(std::string_view batch, bool full, std::vector<VoteAnswer>& answers) {
  finish_restoring();
  constexpr size_t kAhead = 16;
  std::array<Step, 192> room;
  Box* box = nullptr;
  for (BatchReader reader(batch); !reader.done();) {
    size_t count = 0;
    for (; count < room.size() && !reader.done(); ++count) {
      Step& step = room[count];
      step.new_poll = reader.read(step.poll, step.vote);
      if (step.new_poll) index_.prefetch(step.poll);
    }
    const std::span steps(room.data(), count);
    for (Step& step : steps) {
      if (step.new_poll) box = box_for(step.poll);
      if (step.new_poll && box != nullptr) {
        __builtin_prefetch(box, 1);
        __builtin_prefetch(&box->ids, 1);
      }
      step.box = box;
    }
    for (size_t i = 0; i < count + kAhead; ++i) {
      if (i < count && steps[i].box != nullptr) steps[i].hash = steps[i].box->ids.prepare(steps[i].vote.id);
      if (i < kAhead) continue;
      const Step& step = steps[i - kAhead];
      answers.push_back(decide(step.box, step.vote, step.hash, full));
    }
  }
}

inline VoteAnswer LaneState::decide(Box* box, const Vote& vote, uint32_t hash, bool full) {
  if (box == nullptr || box->status == Status::expired) return {Verdict::expired};
  const bool taking = box->status == Status::open && !full;
  const HostNumber first = taking ? box->ids.insert(vote.id, hash, vote.host) : box->ids.find(vote.id, hash);
  if (first != kNoHost) return {Verdict::already_counted, first};
  if (!taking) return {box->status == Status::open ? Verdict::retry : Verdict::closed};

  if (vote.host >= box->points.size()) box->points.resize(vote.host + 1);
  Points& points = box->points[vote.host];
  (vote.gift == 0 ? points.free : points.gift) += vote.points();
  ++ids_;
  note_change(*box);
  return {Verdict::counted, vote.host};
}

LaneState::Box* LaneState::box_for(const Poll& poll) {
  if (const auto found = index_.find(poll); found != index_.end()) return found->second;
  if (poll.serial < forgotten_below(poll.shard)) return nullptr;
  return index_[poll] = &boxes_.try_emplace(poll, poll, key_).first->second;
}

void LaneState::obey(const LaneOrders& orders) {
  finish_restoring();
  for (const Poll& poll : orders.seal) {
    if (Box* box = box_for(poll)) {
      box->status = std::max(box->status, Status::sealed);
      note_change(*box);
    }
  }
  for (const Poll& poll : orders.expire) {
    if (Box* box = box_for(poll)) drop_ids(*box);
  }
  for (const Poll& mark : orders.forget_below) forget_below(mark);
}

void LaneState::drop_ids(Box& box) {
  ids_ -= box.ids.size();
  box.ids = IdSet(key_);
  box.status = Status::expired;
}

void LaneState::forget_below(const Poll& mark) {
  if (mark.serial <= forgotten_below(mark.shard)) return;
  marks_[mark.shard] = mark.serial;
  std::erase_if(changed_, [&](const Box* box) { return box->poll.shard == mark.shard && box->poll < mark; });
  for (auto at = boxes_.lower_bound({mark.shard, 0}); at != boxes_.end() && at->first < mark;) {
    drop_ids(at->second);
    index_.erase(at->first);
    at = boxes_.erase(at);
  }
}

uint64_t LaneState::forgotten_below(const LogId& shard) const {
  const auto mark = marks_.find(shard);
  return mark == marks_.end() ? 0 : mark->second;
}

inline void LaneState::note_change(Box& box) {
  if (tracking_ && !box.changed) {
    box.changed = true;
    changed_.push_back(&box);
  }
}

void LaneState::track_changes(bool tracking) {
  tracking_ = tracking;
  for (auto& [poll, box] : boxes_) {
    if (box.status != Status::expired) note_change(box);
  }
}

void LaneState::take_changes(const Visit& visit) {
  LaneReport room;
  for (Box* box : changed_) {
    box->changed = false;
    visit(box->poll.shard, box->report(room));
  }
  changed_.clear();
}

void LaneState::report_shard(const LogId& shard, const Visit& visit) const {
  LaneReport room;
  for (auto at = boxes_.lower_bound({shard, 0}); at != boxes_.end() && at->first.shard == shard; ++at) {
    if (at->second.status != Status::expired) visit(shard, at->second.report(room));
  }
}

bool LaneState::holds(const LogId& shard) const {
  const auto first = boxes_.lower_bound({shard, 0});
  return first != boxes_.end() && first->first.shard == shard;
}

// A snapshot's first piece. The others are the ID records of these battles, in order.
struct LaneState::Saved {
  static constexpr uint8_t kVersion = 1;
  struct Battle {
    Poll poll;
    Status status = Status::open;
    std::vector<Points> points;
    uint64_t pieces = 0;
  };
  absl::btree_map<LogId, uint64_t> marks;
  std::vector<Battle> battles;
};

std::vector<Bytes> LaneState::snapshot() {
  finish_restoring();
  std::vector<Bytes> pieces(1);
  Saved saved{marks_};
  for (const auto& [poll, box] : boxes_) {
    const size_t before = pieces.size();
    box.ids.share_records(pieces);
    saved.battles.push_back(
        {poll, box.status, {box.points.begin(), box.points.end()}, pieces.size() - before});
  }
  pieces[0] = Bytes(wire::encode(Saved::kVersion, saved));
  return pieces;
}

void LaneState::restore(const std::vector<Bytes>& pieces) {
  boxes_.clear();
  index_.clear();
  marks_.clear();
  changed_.clear();
  unrestored_.clear();
  ids_ = 0;
  wire::Reader reader(pieces.at(0));
  invariant(reader.get<uint8_t>() == Saved::kVersion, "this release can read the lane's snapshot");
  auto saved = reader.get<Saved>();
  size_t next = 1;
  for (const Saved::Battle& battle : saved.battles) {
    Box& box = *box_for(battle.poll);
    box.status = battle.status;
    box.points.assign(battle.points.begin(), battle.points.end());
    for (uint64_t left = battle.pieces; left > 0; --left) {
      ids_ += unrestored_.emplace_back(&box, pieces.at(next++)).second.size() / IdSet::kRecordBytes;
    }
  }
  marks_ = std::move(saved.marks);
}

bool LaneState::keep_restoring() {
  for (size_t room = 30'000 * IdSet::kRecordBytes; room > 0 && !unrestored_.empty();) {
    auto& [box, records] = unrestored_.front();
    const std::string_view share = records.view().substr(0, room);
    box->ids.insert_records(share);
    room -= share.size();
    records = records.slice(share.size());
    if (records.empty()) unrestored_.pop_front();
  }
  return !unrestored_.empty();
}

void LaneState::finish_restoring() {
  while (keep_restoring()) {
  }
}

}  // namespace duelcast
