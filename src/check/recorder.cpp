#include "check/recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/hash.h"
#include "check/pictures.h"

namespace duelcast::check {
namespace {

constexpr WallMs kStillOpen = std::numeric_limits<WallMs>::max() / 2;
constexpr WallMs kAfterOutageMs = 5000;
// The bar has this long to become fresh once the tally is back.
constexpr WallMs kAfterTallyOutageMs = 3000;
// A cut from further in the future has a stepped clock's time, which says nothing.
constexpr WallMs kClockSkewMs = 1000;

Copy copy_of(Layout layout, std::string_view segment) {
  return {layout, static_cast<uint32_t>(hash64(segment))};
}

}  // namespace

Recorder::Recorder(Time now, WallMs now_ms, uint64_t key) : origin_(now), origin_ms_(now_ms), key_(key) {}

WallMs Recorder::wall(Time time) const {
  return origin_ms_ + std::chrono::floor<std::chrono::milliseconds>(time - origin_).count();
}

Bytes Recorder::capture(const BattleId& battle, HostNumber host, const Media& media, Time captured) const {
  return capture_chunk(media, host, wall(captured), mix64(key_, battle.nonce)).chunk;
}

void Recorder::schedule_close(const BattleId& battle, Time when) {
  keep_earliest(record_.battles[battle].scheduled_close, wall(when));
}

void Recorder::read_final(const BattleId& battle, std::vector<uint64_t> points, WallMs closed_ms) {
  record_.battles[battle].finals.push_back(std::move(points));
  keep_earliest(record_.battles[battle].actual_close, closed_ms);
}

void Recorder::miss_final(const BattleId& battle) {
  record_.scores.expect(Promise::votes, false, [&] { return to_string(battle) + " has no exact final"; });
}

void Recorder::sample(const BattleId& battle, std::string_view segment, std::string mixer) {
  try {
    const auto [type, layout, index] = wire::decode<std::tuple<uint8_t, Layout, Index>>(segment);
    record_.battles[battle].samples.push_back({index, copy_of(layout, segment), std::move(mixer)});
  } catch (const Refusal& refusal) {
    record_.scores.violate(Promise::identical, fmt::format("{} made no segment: {}", mixer, refusal.what()));
  }
}

void Recorder::vote_sent(const client::Cast& cast) {
  ++record_.votes_sent;
  record_.battles[cast.battle].sent.add(wall(cast.first_sent), cast.vote.host, cast.vote.points());
}

void Recorder::vote_answered(Time now, const client::Cast& cast, VoteAnswer answer, bool timed) {
  const bool possible =
      !cast.duplicate || answer.verdict == Verdict::already_counted || answer.verdict == Verdict::expired;
  record_.scores.expect(Promise::votes, possible && (!answer.saved() || answer.host == cast.vote.host), [&] {
    return fmt::format("{} {} for host {} got verdict {} for host {}",
                       cast.duplicate ? "the saved vote" : "vote", to_string(cast.vote.id), cast.vote.host,
                       static_cast<int>(answer.verdict), answer.host);
  });
  if (cast.duplicate) return;
  ++record_.votes_answered;
  if (timed && !in_outage(cast.first_sent, now)) record_.timings.vote_ack.add(now - cast.first_sent);
  BattleRecord& battle = record_.battles[cast.battle];
  if (answer.saved()) {
    ++record_.votes_counted;
    battle.saved.add(wall(now), cast.vote.host, cast.vote.points());
  } else if (answer.verdict != Verdict::expired) {
    battle.rejected.add(0, cast.vote.host, cast.vote.points());
  }
  if (answer.verdict == Verdict::closed) keep_earliest(battle.first_closed_answer, wall(now));
}

void Recorder::begin_outage(Outage::Kind kind, Time from) {
  record_.outages.push_back({kind, wall(from), kStillOpen});
}

void Recorder::end_outage(Outage::Kind kind, Time until) {
  for (Outage& outage : record_.outages) {
    if (outage.kind != kind || outage.until != kStillOpen) continue;
    outage.until = wall(until);
    return;
  }
}

bool Recorder::in_outage(Time from, Time until, bool of_picture) const {
  return std::ranges::any_of(record_.outages, [&](const Outage& outage) {
    return (!of_picture || outage.kind != Outage::Kind::tally) && outage.from <= wall(until) &&
           wall(from) <= outage.until + kAfterOutageMs;
  });
}

WallMs Recorder::judged_as_of(Time now, const CutHeader& header, bool behind) const {
  if (behind && header.cut_ms > wall(now) + kClockSkewMs) return 0;
  const WallMs as_of = behind ? std::min(header.cut_ms, wall(now)) : wall(now);
  const bool frozen = std::ranges::any_of(record_.outages, [&](const Outage& outage) {
    return outage.kind == Outage::Kind::tally && outage.from <= as_of &&
           as_of <= outage.until + kAfterTallyOutageMs;
  });
  return frozen ? 0 : as_of;
}

const IndexRecord* Recorder::receive(Time now, const BattleId& id, BattleRecord& battle, const Media& media,
                                     const client::Arrival& segment, bool behind) {
  ++record_.segments_received;
  auto place = battle.indexes.find(segment.index);
  try {
    if (place == battle.indexes.end()) {
      auto [type, layout, header] = wire::decode<std::tuple<uint8_t, Layout, CutHeader>>(segment.bytes);
      place = battle.indexes.emplace(segment.index, IndexRecord{std::move(header), wall(now)}).first;
    }
    IndexRecord& index = place->second;
    index.fresh_at = std::max(index.fresh_at, judged_as_of(now, index.header, behind));
    if (add_copy(id, index, copy_of(segment.layout, segment.bytes), record_.scores)) {
      verify(id, media, segment.bytes, index);
    }
    return &index;
  } catch (const Refusal& refusal) {
    record_.scores.violate(Promise::gapless, describe(id, segment.index) + ": " + refusal.what());
    return nullptr;
  }
}

void Recorder::verify(const BattleId& id, const Media& media, std::string_view segment, IndexRecord& index) {
  wire::Reader reader(segment.substr(1));
  const auto layout = reader.get<Layout>();
  const auto header = reader.get<CutHeader>();
  if (layout.focus > kBridgeFocus || layout.size >= kSizes)
    throw Refusal(Code::malformed, "its layout does not exist");
  if (header != index.header) {
    record_.scores.violate(Promise::identical, describe(id, header.index) + " has two different headers");
  }
  if (media.codec != CodecKind::synthetic) return;
  if (layout.is_bridge()) return verify_bridge(layout, header, reader.rest());
  const Pictures pictures(media, layout, header, reader.rest());
  if (pictures.digest() == index.pictures) return;
  pictures.verify(media, mix64(key_, id.nonce));
  index.pictures = pictures.digest();
  index.live_frames = pictures.first_live_frames();
}

}  // namespace duelcast::check
