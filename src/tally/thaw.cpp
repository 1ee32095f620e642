#include "tally/thaw.h"

#include "contracts/messages/vote_batch.h"

namespace duelcast::frozen {
namespace {

struct Thaw : ModelThaw<Thaw> {
  using ModelThaw::of;

  static Standing of(const format2::Standing& old) {
    return {.poll = of(old.poll), .position = old.position};
  }
  static tally::SavedLane::Box of(const format3::SavedBox& old) {
    return {.poll = of(old.poll),
            .status = old.status,
            .points = of(old.points),
            .pieces = old.pieces,
            .full = old.full};
  }

  static Standing of(const format4::Standing& old) {
    Standing standing = of(old.base);
    standing.flags = old.capped ? Standing::kCapped : 0;
    return standing;
  }
  static Bar of(const format4::Bar& old) { return {.poll = of(old.poll), .hosts = old.hosts}; }
  static Spill of(const format4::Spill& old) {
    return {.poll = of(old.poll), .to = of(old.to), .key = old.key, .barred = UINT32_MAX, .everywhere = true};
  }
  static tally::SavedLane::Box of(const format4::SavedBox& old) {
    tally::SavedLane::Box box = of(old.base);
    box.barred = old.barred;
    if (old.spill) box.spills = {of(*old.spill)};
    return box;
  }
};

}  // namespace

tally::EntryHead thaw(const format1::LaneHead& old) {
  format2::LaneHead head{.full = old.full, .expire = old.expire, .forget_below = old.forget_below};
  for (const format1::Poll& poll : old.seal) head.seal.push_back({poll, tally::kWhereItStands});
  return thaw(head);
}

tally::EntryHead thaw(const format2::LaneHead& old) {
  return thaw(format3::LaneHead{old.full ? tally::kNoShare : UINT32_MAX, old.seal, old.audit, old.expire,
                                old.forget_below});
}

tally::EntryHead thaw(const format3::LaneHead& old) {
  return {.share = old.share,
          .orders = {.seal = Thaw::of(old.seal),
                     .audit = Thaw::of(old.audit),
                     .expire = Thaw::of(old.expire),
                     .forget_below = Thaw::of(old.forget_below)}};
}

tally::EntryHead thaw(const format4::LaneHead& old) {
  return {.share = old.share,
          .orders = {.seal = Thaw::of(old.seal),
                     .audit = Thaw::of(old.audit),
                     .expire = Thaw::of(old.expire),
                     .forget_below = Thaw::of(old.forget_below),
                     .bar = Thaw::of(old.bar),
                     .abandon = Thaw::of(old.abandon),
                     .spill = Thaw::of(old.spill)},
          .pause = {.battle = old.pause_battle, .lane = old.pause_lane}};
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
    const Vote vote{.id = {.low = id.low, .high = id.high},
                    .host = static_cast<HostNumber>(tag & Tag::kHost),
                    .gift = (tag & Tag::kGift) != 0 ? reader.get<uint32_t>() : 0};
    // Format 3 probed its lanes with votes for serial 0, which no battle has.
    if (poll.serial != 0) batch.add(Thaw::of(poll), vote);
  }
  return batch.take();
}

tally::SavedLane thaw(const format1::SavedLane& old) {
  format3::SavedLane lane{old.marks};
  for (const format1::SavedBox& box : old.battles)
    lane.battles.push_back({box.poll, box.status, box.points, box.pieces});
  return thaw(lane);
}

tally::SavedLane thaw(const format3::SavedLane& old) {
  return {.marks = Thaw::of(old.marks), .battles = Thaw::of(old.battles)};
}

tally::SavedLane thaw(const format4::SavedLane& old) {
  return {.marks = Thaw::of(old.marks), .battles = Thaw::of(old.battles)};
}

}  // namespace duelcast::frozen
