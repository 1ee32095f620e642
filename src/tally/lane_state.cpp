#include "tally/lane_state.h"

#include <algorithm>

#include "tally/thaw.h"

namespace duelcast {
namespace {

// Of each battle. Lost votes pass unnoticed only if so many leaders count votes before its stage hears of
// any.
constexpr size_t kReignsKept = 8;

VoteAnswer repeated(const IdSet::Counted& first, const Vote& vote) {
  const bool other = first.points != vote.points();
  return {Verdict::already_counted, first.host, other, other ? first.points : 0};
}

LaneReport::State sealed_as(uint8_t flags) {
  if ((flags & Standing::kForced) != 0) return LaneReport::State::forced;
  if ((flags & Standing::kInTime) == 0) return LaneReport::State::sealed;
  return (flags & Standing::kCapped) != 0 ? LaneReport::State::capped : LaneReport::State::exact;
}

tally::EntryHead read_head(Format format, wire::Reader& reader) {
  if (format == 1) return frozen::thaw(reader.get<frozen::format1::LaneHead>());
  if (format == 2) return frozen::thaw(reader.get<frozen::format2::LaneHead>());
  if (format == 3) return frozen::thaw(reader.get<frozen::format3::LaneHead>());
  if (format == 4) return frozen::thaw(reader.get<frozen::format4::LaneHead>());
  invariant(format >= 5 && format <= kFormat, "this release can read the lane's log");
  return reader.in_format(format).get<tally::EntryHead>();
}

}  // namespace

tally::EntryHead LaneState::apply(const Bytes& entry, std::vector<VoteAnswer>& answers) {
  wire::Reader reader(entry);
  const auto format = reader.get<Format>();
  tally::EntryHead head = read_head(format, reader);
  format_ = format;
  answers.clear();
  if (head.from_backup) {
    heard_since_backup_.emplace();
    restored_ms_ = std::max(restored_ms_, head.wall_ms);
  }
  for (const auto& [shard, reports] : head.roster_reports) {
    roster_reports_[shard] = reports;
    if (is_from_backup_for(shard)) heard_since_backup_->push_back(shard);
  }
  bar(head.orders.bar);
  count(format <= 4 ? frozen::thaw_votes(reader.rest()).view() : reader.rest(), head, answers);
  obey(head.orders);
  return head;
}

const LaneReport& LaneState::Box::report(LaneReport& report) const {
  report.serial = poll.serial;
  report.state = status == Status::open ? LaneReport::State::open : sealed_as(seal);
  if (status == Status::open && full) report.state = LaneReport::State::full;
  if (status == Status::lost) report.state = LaneReport::State::lost;
  report.points.assign(points.begin(), points.end());
  report.reigns = reigns;
  return report;
}

uint16_t LaneState::Box::quota_left(const Vote& vote, uint32_t round) const {
  const auto found = spent.find(key_of(vote.id, round));
  return found == spent.end() ? vote.quota : vote.quota - std::min(vote.quota, found->second);
}

struct LaneState::Step {
  Poll poll;
  Vote vote;
  // False if the battle is that of the step before.
  bool new_poll = false;
  uint32_t hash = 0;
  Box* box = nullptr;
  // The IDs that the battle may hold.
  uint32_t most = 0;
};

// Among many battles, a vote misses the cache in the index, at its box and at its bucket. Each pass over a
// stretch of votes starts the loads of the next pass, and the last one loads the buckets of later votes while
// it decides earlier ones. Unless flattened, g++ 12 drops Abseil's prefetch.
[[gnu::flatten]] void LaneState::count(std::string_view batch, const tally::EntryHead& head,
                                       std::vector<VoteAnswer>& answers) {
  finish_restoring();
  if (head.reign != reign_) begin_reign(head.reign);
  constexpr size_t kAhead = 48;
  std::array<Step, 192> room;
  Box* box = nullptr;
  uint32_t most = 0;
  for (BatchReader reader(batch); !reader.done();) {
    size_t count = 0;
    for (; count < room.size() && !reader.done(); ++count) {
      Step& step = room[count];
      step.new_poll = reader.read(step.poll, step.vote);
      if (step.new_poll) index_.prefetch(step.poll);
    }
    const std::span steps(room.data(), count);
    for (Step& step : steps) {
      if (step.new_poll) {
        box = box_for(step.poll);
        most = (head.round & Spill::kLookOnly) != 0 ? 0 : std::min(head.share, head.pause.of(step.poll));
      }
      if (step.new_poll && box != nullptr) {
        __builtin_prefetch(box, 1);
        __builtin_prefetch(&box->ids, 1);
      }
      step.box = box;
      step.most = most;
    }
    for (size_t i = 0; i < count + kAhead; ++i) {
      if (i < count && steps[i].box != nullptr) steps[i].hash = steps[i].box->ids.prepare(steps[i].vote.id);
      if (i < kAhead) continue;
      const Step& step = steps[i - kAhead];
      answers.push_back(step.vote.limited() ? decide_limited(step, steps[std::min(i, count - 1)], head)
                                            : decide<false>(step, head));
    }
  }
}

void LaneState::begin_reign(uint32_t reign) {
  reign_ = reign;
  for (auto& [poll, box] : boxes_) {
    std::vector<Reign>& reigns = box.reigns;
    if (box.status != Status::open || (!reigns.empty() && reigns.back().id == reign)) continue;
    if (!reigns.empty() && reigns.back().from == box.position()) reigns.pop_back();
    if (reigns.size() == kReignsKept) reigns.erase(reigns.begin());
    reigns.push_back({reign, box.position()});
  }
}

template <bool kLimited>
inline VoteAnswer LaneState::decide(const Step& step, const tally::EntryHead& head) {
  Box* const box = step.box;
  const Vote& vote = step.vote;
  if (box == nullptr || box->status >= Status::expired) return {Verdict::expired};
  const bool barred = (box->barred >> vote.host & 1U) != 0;
  const Spill* spill = box->shut ? spill_of(box->poll, head.round) : nullptr;
  const bool spilled =
      spill != nullptr && (!spill->to.empty() || (!spill->everywhere && box->status == Status::open));
  if (box->has_refusals || vote.objection != Objection::none) {
    if (const auto answer = decide_objection(step, spilled, head.round)) return *answer;
  }
  const bool taking = box->status == Status::open && !barred && spill == nullptr && !box->full &&
                      box->ids.size() < step.most && ids_ < head.pause.lane;
  const bool over_quota = kLimited && box->quota_left(vote, head.round) == 0;
  const IdSet::Counted first = !taking || over_quota ? box->ids.find(vote.id, step.hash)
                               : kLimited ? box->ids.insert_limited(vote.id, step.hash, vote.host, head.round)
                                          : box->ids.insert(vote.id, step.hash, vote.host, vote.gift);
  if (first.host != kNoHost) return repeated(first, vote);
  if (spilled) return kSpilled;
  if (barred && box->status == Status::open) return {Verdict::unknown_host};
  // It would not have counted with room either, so it must not cap the battle.
  if (over_quota && box->status == Status::open && format_ >= 10) return {Verdict::forbidden};
  if (!taking) return {refuse(*box, head.share, spill != nullptr)};
  if (over_quota) return {Verdict::forbidden};

  if (kLimited) box->spend(vote.id, head.round);
  if (vote.host >= box->points.size()) box->points.resize(vote.host + 1);
  Points& points = box->points[vote.host];
  (vote.gift == 0 ? points.free : points.gift) += vote.points();
  if (vote.gift != 0 && (box->gift_times.empty() ? 0 : box->gift_times.back().wall_ms) < head.wall_ms)
    box->gift_times.push_back({box->ids.size() - 1, head.wall_ms});
  ++ids_;
  note_change(*box);
  return {Verdict::counted, vote.host};
}

// Out of line, so that the loop of `count` stays small for all other votes.
[[gnu::noinline, gnu::flatten]] VoteAnswer LaneState::decide_limited(const Step& step, const Step& later,
                                                                     const tally::EntryHead& head) {
  if (later.box != nullptr) later.box->spent.prefetch(Box::key_of(later.vote.id, head.round));
  return decide<true>(step, head);
}

// Gives nothing if the vote has no objection, and no refusal holds for it. A refusal that is not stored would
// bind no later copy, so without room the vote gets no lasting answer until the close.
[[gnu::noinline]] std::optional<VoteAnswer> LaneState::decide_objection(const Step& step, bool spilled,
                                                                        uint32_t round) {
  Box& box = *step.box;
  const Vote& vote = step.vote;
  const std::optional<Verdict> earlier = refusals_.find(box.poll, vote);
  if (!earlier && vote.objection == Objection::none) return std::nullopt;
  if (const auto first = box.ids.find(vote.id, step.hash); first.host != kNoHost)
    return repeated(first, vote);
  if (earlier) return VoteAnswer{*earlier};
  if (spilled) return kSpilled;
  if (box.status == Status::open) {
    if ((round & Spill::kLookOnly) != 0) return VoteAnswer{Verdict::retry};
    if (vote.objection == Objection::impossible_host) return VoteAnswer{Verdict::unknown_host};
    // `retry` would tell the close that votes are being held up.
    const bool room = vote.gift != 0 && format_ >= 11 ? refusals_.has_room_to_withdraw(box.poll)
                                                      : refusals_.has_room(box.poll, vote.sender);
    if (!room) return VoteAnswer{Verdict::rate_limited};
    refusals_.add(box.poll, {vote.id, vote.host, vote.objection, vote.sender});
    box.has_refusals = true;
    if (vote.gift != 0 && format_ >= 12) note_withdrawal(box);
  }
  return VoteAnswer{verdict_on(vote.objection)};
}

// It is a change like a count, so the platform is told only once the stage has committed it.
void LaneState::note_withdrawal(Box& box) {
  auto& [count, reigns] = withdrawals_[box.poll];
  if (reigns.empty() || reigns.back().id != reign_) reigns.push_back({reign_, count});
  if (reigns.size() > kReignsKept) reigns.erase(reigns.begin());
  ++count;
  note_change(box);
}

void LaneState::add_withdrawals(const Poll& poll, WithdrawalsOf& to) const {
  if (const auto found = withdrawals_.find(poll); found != withdrawals_.end())
    to[poll.serial] = found->second;
}

uint64_t LaneState::roster_reports(const LogId& shard) const {
  const auto found = roster_reports_.find(shard);
  return found != roster_reports_.end() ? found->second : 0;
}

bool LaneState::has_decided(const Box& box, const Vote& vote) const {
  return box.ids.find(vote.id, box.ids.prepare(vote.id)).host != kNoHost ||
         (box.has_refusals && refusals_.find(box.poll, vote));
}

// Becoming full is a change like a count, so no voter is told until the stage has committed it.
Verdict LaneState::refuse(Box& box, uint32_t share, bool capped) {
  if (box.status != Status::open) return box.full ? Verdict::full : Verdict::closed;
  if ((share == tally::kNoShare || box.ids.size() < share) && !capped && !box.full) {
    // So that its stage hears of the lack of room.
    refused_.insert(box.poll);
    note_change(box);
    return Verdict::retry;
  }
  if (!std::exchange(box.full, true)) note_change(box);
  return Verdict::full;
}

Bytes LaneState::look_up(std::string_view batch, std::vector<VoteAnswer>& answers) {
  finish_restoring();
  BatchWriter others;
  Poll poll;
  Vote vote;
  const Box* box = nullptr;
  for (BatchReader reader(batch); !reader.done();) {
    if (reader.read(poll, vote)) box = find(poll);
    const auto first = box != nullptr ? box->ids.find(vote.id, box->ids.prepare(vote.id)) : IdSet::Counted();
    answers.push_back(first.host != kNoHost ? repeated(first, vote) : VoteAnswer{Verdict::retry});
    if (first.host == kNoHost) others.add(poll, vote);
  }
  return others.take();
}

std::vector<VoteAnswer> LaneState::foresee(std::string_view batch) {
  std::vector<VoteAnswer> answers;
  look_up(batch, answers);
  BatchReader reader(batch);
  Poll poll;
  Vote vote;
  const Box* box = nullptr;
  for (VoteAnswer& answer : answers) {
    if (reader.read(poll, vote)) box = find(poll);
    if (answer.saved() || box == nullptr || box->status != Status::open || box->shut) continue;
    if (const std::optional<Verdict> earlier = refusals_.find(poll, vote)) {
      answer = {*earlier};
    } else if (vote.objection == Objection::none && (box->barred >> vote.host & 1U) != 0) {
      answer = {Verdict::unknown_host};
    }
  }
  return answers;
}

std::map<LaneState::Place, LaneState::Part> LaneState::split(std::string_view batch, const Place& own,
                                                             std::span<const uint64_t> unspilled) {
  Poll poll;
  Vote vote;
  const auto outlet_of = [&](const Poll& named) {
    const Spill* spill = spill_of(named, own.second);
    return spill != nullptr && !spill->to.empty() ? spill : nullptr;
  };
  const auto leaves = [&](const Poll& named) {
    return outlet_of(named) != nullptr || (std::ranges::count(unspilled, named.serial) > 0 && open(named));
  };
  bool any = false;
  for (BatchReader reader(batch); !(spills_.empty() && unspilled.empty()) && !any && !reader.done();)
    any = reader.read(poll, vote) && leaves(poll);
  if (!any) return {};

  finish_restoring();
  std::map<Place, Part> parts;
  bool leaving = false;
  const Spill* spill = nullptr;
  const Box* box = nullptr;
  uint32_t place = 0;
  for (BatchReader reader(batch); !reader.done(); ++place) {
    if (reader.read(poll, vote)) {
      leaving = leaves(poll);
      spill = outlet_of(poll);
      box = leaving ? find(poll) : nullptr;
    }
    Place next = kNowhere;
    if (!leaving || (box != nullptr && has_decided(*box, vote))) {
      next = own;
    } else if (spill != nullptr) {
      next = {spill->to[lane_of_vote(vote, spill->key, spill->to.size())],
              spill->to_round | (own.second & Spill::kLookOnly)};
      if (vote.limited()) vote.quota = box->quota_left(vote, own.second);
    }
    Part& part = parts[next];
    part.batch.add(poll, vote);
    part.places.push_back(place);
  }
  return parts;
}

std::optional<size_t> LaneState::open_ids(const Poll& poll) const {
  const Box* box = find(poll);
  if (box == nullptr || box->status != Status::open || box->full) return std::nullopt;
  if (box->shut && spills_.at(poll).back().to.empty()) return std::nullopt;
  return box->ids.size();
}

uint32_t LaneState::round_of(const Poll& poll) const {
  const auto found = spills_.find(poll);
  return found != spills_.end() ? static_cast<uint32_t>(found->second.size()) : 0;
}

const Spill* LaneState::spill_of(const Poll& poll, uint32_t round) const {
  round &= ~Spill::kLookOnly;
  const auto found = spills_.find(poll);
  return found != spills_.end() && round < found->second.size() ? &found->second[round] : nullptr;
}

// An order from before a host's removal could send a vote that was refused here to a lane that still takes
// it. So could any order to forward from a lane that is full.
bool LaneState::needs(const Spill& order) const {
  const Box* box = find(order.poll);
  const Spill* logged = spill_of(order.poll, order.round);
  const bool news =
      logged != nullptr ? order.everywhere && !logged->everywhere : order.round == round_of(order.poll);
  if (!news || !open(order.poll)) return false;
  return box == nullptr || ((!box->full || order.to.empty()) && (box->barred & ~order.barred) == 0);
}

bool LaneState::all_closed(std::string_view batch) const {
  Poll poll;
  Vote vote;
  for (BatchReader reader(batch); !reader.done();) {
    if (reader.read(poll, vote) && status_of(poll) == Status::open) return false;
  }
  return true;
}

size_t LaneState::revise(std::string_view batch, bool confirmed, std::span<VoteAnswer> answers) const {
  BatchReader reader(batch);
  Poll poll;
  Vote vote;
  const Box* box = nullptr;
  size_t withheld = 0;
  for (VoteAnswer& answer : answers) {
    if (reader.read(poll, vote)) box = find(poll);
    if (!answer.saved() && answer.verdict != Verdict::full && answer.verdict != Verdict::forbidden) continue;
    if (box == nullptr || box->status >= Status::expired) {
      answer = {Verdict::expired};
    } else if (box->status == Status::sealed) {
      if (box->ids.find(vote.id, box->ids.prepare(vote.id)).host == kNoHost)
        answer = {refusals_.find(poll, vote).value_or(box->full ? Verdict::full : Verdict::closed)};
    } else if (!confirmed) {
      answer = {Verdict::retry};
      ++withheld;
    }
  }
  return withheld;
}

LaneState::Box* LaneState::box_for(const Poll& poll) {
  if (const auto found = index_.find(poll); found != index_.end()) return found->second;
  if (poll.serial < forgotten_below(poll.shard)) return nullptr;
  Box& box = boxes_.try_emplace(poll, poll, key_).first->second;
  if (reign_ != 0) box.reigns = {{reign_, 0}};
  return index_[poll] = &box;
}

const LaneState::Box* LaneState::find(const Poll& poll) const {
  const auto found = index_.find(poll);
  return found == index_.end() ? nullptr : found->second;
}

LaneState::Status LaneState::status_of(const Poll& poll) const {
  if (const Box* box = find(poll)) return box->status;
  return poll.serial < forgotten_below(poll.shard) ? Status::expired : Status::open;
}

bool LaneState::sift(const LaneOrders& orders, LaneOrders& open) const {
  bool any = false;
  const auto keep = [&](const auto& from, auto& to, auto needed) {
    const size_t before = to.size();
    std::ranges::copy_if(from, std::back_inserter(to), needed);
    any |= to.size() > before;
  };
  keep(orders.seal, open.seal, [this](const Standing& order) { return !obeys(order); });
  keep(orders.audit, open.audit, [this](const Standing& order) {
    const Box* box = find(order.poll);
    return status_of(order.poll) == Status::open && (box != nullptr ? box->position() : 0) < order.position;
  });
  keep(orders.expire, open.expire, [this](const Poll& poll) { return status_of(poll) != Status::expired; });
  keep(orders.forget_below, open.forget_below,
       [this](const Poll& mark) { return mark.serial > forgotten_below(mark.shard); });
  keep(orders.bar, open.bar, [this](const Bar& order) { return !obeys(order); });
  keep(orders.abandon, open.abandon, [this](const Poll& poll) { return status_of(poll) < Status::expired; });
  // The battle's later rounds go with the first that it lacks, since a seal may follow.
  std::optional<Poll> lacking;
  keep(orders.spill, open.spill, [&](const Spill& order) {
    if (needs(order)) lacking = order.poll;
    return lacking == order.poll;
  });
  return any;
}

bool LaneState::obeys(const Bar& bar) const {
  const Box* box = find(bar.poll);
  return !open(bar.poll) ||
         (box != nullptr && (bar.hosts & ~box->barred) == 0 && bar.added_ms <= box->added_ms);
}

bool LaneState::obeys(const Standing& seal) const {
  const Status status = status_of(seal.poll);
  const Box* box = find(seal.poll);
  if (box != nullptr && seal.ending.taken_down && !box->ending.taken_down) return false;
  return status == Status::sealed ? !seal.winners || box->winners : status != Status::open;
}

void LaneState::bar(std::span<const Bar> bars) {
  for (const Bar& bar : bars) {
    Box* box = box_for(bar.poll);
    if (box == nullptr) continue;
    box->barred |= bar.hosts;
    box->added_ms = std::max(box->added_ms, bar.added_ms);
  }
}

// The stage hears only of committed votes, so an order's entry comes after all those that it speaks of.
void LaneState::obey(const LaneOrders& orders) {
  finish_restoring();
  for (const Spill& order : orders.spill) {
    if (!needs(order)) continue;
    Box& box = *box_for(order.poll);
    box.shut = true;
    std::vector<Spill>& spills = spills_[order.poll];
    (order.round < spills.size() ? spills[order.round] : spills.emplace_back()) = order;
    note_change(box);
    refused_.erase(order.poll);
  }
  for (const Standing& order : orders.audit) {
    Box* box = box_for(order.poll);
    if (box != nullptr && box->status == Status::open && box->position() < order.position) lose(*box);
  }
  for (const Standing& order : orders.seal) {
    Box* box = box_for(order.poll);
    if (box != nullptr && box->status == Status::open) seal(*box, order);
    if (box != nullptr) box->ending.taken_down |= order.ending.taken_down;
    if (box == nullptr || box->status != Status::sealed || box->winners) continue;
    box->winners = order.winners;
    box->ending.forfeit = order.ending.forfeit;
  }
  for (const Poll& poll : orders.expire) {
    if (Box* box = box_for(poll)) drop_ids(*box);
  }
  for (const Poll& mark : orders.forget_below) forget_below(mark);
  for (const Poll& poll : orders.abandon) {
    Box* box = box_for(poll);
    if (box != nullptr && box->status == Status::open) lose(*box);
    if (box != nullptr && box->status == Status::sealed) drop_ids(*box);
  }
}

void LaneState::seal(Box& box, const Standing& order) {
  const uint64_t position = order.position;
  box.status = Status::sealed;
  box.seal = order.flags;
  box.full &= (order.flags & Standing::kCapped) != 0;
  if (position == tally::kWhereItStands) return;
  uint64_t own = box.position();
  box.ids.drop_newest([&](const IdSet::Counted& newest) {
    if (own <= position || newest.points == 0) return false;
    Points& points = box.points[newest.host];
    (newest.gift ? points.gift : points.free) -= newest.points;
    own -= newest.points;
    --ids_;
    return true;
  });
  if (own != position || order.contradicts(box.reigns)) lose(box);
}

void LaneState::lose(Box& box) {
  drop_ids(box);
  box.status = Status::lost;
  note_change(box);
}

void LaneState::drop_ids(Box& box) {
  ids_ -= box.ids.size();
  box.ids = IdSet(key_);
  box.spent = {};
  refusals_.drop(box.poll);
  withdrawals_.erase(box.poll);
  box.gift_times = std::vector<tally::GiftTime>();
  box.status = Status::expired;
  box.reigns = std::vector<Reign>();
  spills_.erase(box.poll);
  refused_.erase(box.poll);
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
  for (Box* box : std::exchange(changed_, {})) box->changed = false;
  for (auto& [poll, box] : boxes_) box.taken = box.position();
}

void LaneState::take_changes(const VisitChange& visit) {
  LaneReport room;
  for (Box* box : changed_) {
    box->changed = false;
    visit(box->poll.shard, box->report(room), std::exchange(box->taken, box->position()));
  }
  changed_.clear();
}

std::pair<uint64_t, uint64_t> LaneState::positions(const Poll& poll) const {
  const Box* box = find(poll);
  return box != nullptr ? std::pair(box->position(), box->taken) : std::pair<uint64_t, uint64_t>();
}

void LaneState::report_shard(const LogId& shard, const Visit& visit) const {
  LaneReport room;
  for (auto at = boxes_.lower_bound({shard, 0}); at != boxes_.end() && at->first.shard == shard; ++at) {
    if (at->second.status != Status::expired) visit(shard, at->second.report(room));
  }
}

tally::Obeyed LaneState::obeyed(const LogId& shard) const {
  tally::Obeyed obeyed{.forgotten_below = forgotten_below(shard), .restored_ms = restored_ms_};
  for (auto at = boxes_.lower_bound({shard, 0}); at != boxes_.end() && at->first.shard == shard; ++at) {
    const auto& [poll, box] = *at;
    const bool expired = box.status == Status::expired;
    if (expired || box.barred != 0 || box.shut || box.winners || box.ending.taken_down || box.added_ms != 0)
      obeyed.items.push_back(
          {poll.serial, expired, box.barred, round_of(poll), box.winners, {}, box.ending, box.added_ms});
  }
  return obeyed;
}

std::vector<tally::Holdings> LaneState::holdings(const LogId& lane) const {
  std::vector<tally::Holdings> all;
  for (const auto& [poll, box] : boxes_) {
    if (all.empty() || all.back().pair.shard != poll.shard) {
      all.push_back({{poll.shard, lane}, forgotten_below(poll.shard)});
    }
    if (box.status != Status::expired) all.back().serials.push_back(poll.serial);
  }
  for (const auto& [shard, serial] : marks_) {
    if (!holds(shard)) all.push_back({{shard, lane}, serial});
  }
  return all;
}

uint64_t LaneState::unused_serial(CellNumber stage) const {
  uint64_t unused = 0;
  for (const auto& [poll, box] : boxes_) {
    if (poll.shard.cell == stage) unused = std::max(unused, poll.serial + 1);
  }
  for (const Poll& mark : marks_of(stage)) unused = std::max(unused, mark.serial);
  return unused;
}

std::vector<Poll> LaneState::marks_of(CellNumber stage) const {
  std::vector<Poll> marks;
  for (const auto& [shard, serial] : marks_) {
    if (shard.cell == stage) marks.push_back({shard, serial});
  }
  return marks;
}

std::optional<std::vector<Bytes>> LaneState::sealed_records(const Poll& poll) {
  if (status_of(poll) != Status::sealed) return std::nullopt;
  finish_restoring();
  std::vector<Bytes> records;
  find(poll)->ids.share_records(records);
  return records;
}

bool LaneState::holds(const LogId& shard) const {
  const auto first = boxes_.lower_bound({shard, 0});
  return first != boxes_.end() && first->first.shard == shard;
}

std::vector<Bytes> LaneState::snapshot(Format format) {
  finish_restoring();
  std::vector<Bytes> pieces(1);
  tally::SavedLane saved{.marks = marks_,
                         .roster_reports = roster_reports_,
                         .withdrawals = withdrawals_,
                         .heard_since_backup = heard_since_backup_,
                         .restored_ms = restored_ms_};
  for (const auto& [poll, box] : boxes_) {
    const size_t before = pieces.size();
    box.ids.share_records(pieces);
    saved.battles.push_back({poll,
                             static_cast<uint8_t>(static_cast<unsigned>(box.status) | box.seal << 4U),
                             {box.points.begin(), box.points.end()},
                             pieces.size() - before,
                             box.full,
                             box.barred});
    if (const auto spill = spills_.find(poll); spill != spills_.end())
      saved.battles.back().spills = spill->second;
    saved.battles.back().reigns = box.reigns;
    saved.battles.back().winners = box.winners;
    saved.battles.back().ending = box.ending;
    saved.battles.back().added_ms = box.added_ms;
    saved.battles.back().gift_times = box.gift_times;
    saved.battles.back().refused = refusals_.of(poll);
  }
  pieces[0] = Bytes(wire::encode_in(format, format, saved));
  return pieces;
}

void LaneState::restore(const std::vector<Bytes>& pieces) {
  boxes_.clear();
  index_.clear();
  marks_.clear();
  spills_.clear();
  refused_.clear();
  refusals_ = {};
  reign_ = 0;
  changed_.clear();
  unrestored_.clear();
  ids_ = 0;
  wire::Reader reader(pieces.at(0));
  const auto version = reader.get<uint8_t>();
  invariant(version >= 1 && version <= kFormat, "this release can read the lane's snapshot");
  auto saved = version <= 2   ? frozen::thaw(reader.get<frozen::format1::SavedLane>())
               : version == 3 ? frozen::thaw(reader.get<frozen::format3::SavedLane>())
               : version == 4 ? frozen::thaw(reader.get<frozen::format4::SavedLane>())
                              : reader.in_format(version).get<tally::SavedLane>();
  size_t next = 1;
  for (const tally::SavedLane::Box& battle : saved.battles) {
    Box& box = *box_for(battle.poll);
    box.status = static_cast<Status>(battle.status & 15U);
    box.seal = battle.status >> 4U;
    box.full = battle.full;
    box.barred = battle.barred;
    box.shut = !battle.spills.empty();
    if (box.shut) spills_.emplace(battle.poll, battle.spills);
    box.reigns = battle.reigns;
    box.winners = battle.winners;
    box.ending = battle.ending;
    box.added_ms = battle.added_ms;
    box.gift_times = battle.gift_times;
    box.has_refusals = !battle.refused.empty();
    for (const tally::Refused& refused : battle.refused) refusals_.add(battle.poll, refused);
    box.points.assign(battle.points.begin(), battle.points.end());
    uint32_t unknown = 0;
    for (size_t host = 0; version == 1 && host < std::min(box.points.size(), kMaxHosts); ++host) {
      if (box.points[host].gift != 0) unknown |= 1U << host;
    }
    for (uint64_t left = battle.pieces; left > 0; --left)
      unrestored_.push_back({&box, pieces.at(next++), unknown});
  }
  marks_ = std::move(saved.marks);
  roster_reports_ = std::move(saved.roster_reports);
  withdrawals_ = std::move(saved.withdrawals);
  heard_since_backup_ = std::move(saved.heard_since_backup);
  restored_ms_ = saved.restored_ms;
}

bool LaneState::keep_restoring() {
  for (const size_t enough = ids_ + 30'000; ids_ < enough && !unrestored_.empty(); unrestored_.pop_front()) {
    const auto& [box, records, unknown] = unrestored_.front();
    const size_t before = box->ids.size();
    box->ids.insert_records(records.view(), unknown, std::bind_front(&Box::spend, box));
    ids_ += box->ids.size() - before;
  }
  return !unrestored_.empty();
}

void LaneState::finish_restoring() {
  while (keep_restoring()) {
  }
}

}  // namespace duelcast
