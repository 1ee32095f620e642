#include "check/recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "check/footage.h"
#include "check/pictures.h"

namespace duelcast::check {
namespace {

// A cut from further in the future has a stepped clock's time, which says nothing.
constexpr WallMs kClockSkewMs = 1000;
// A vote that waits longer makes a spell.
constexpr Duration kSlowVote = 1s;

// A cut comes after its chunks were sent, and the timeline runs at most one segment ahead of real time.
void date_cut(IndexRecord& index, const IndexRecord* before, WallMs segment_ms, bool believed) {
  const WallMs seen = index.first_received;
  WallMs sent = 0;
  for (const uint32_t captured : index.live_frames) {
    sent = std::max(sent, seen - static_cast<int32_t>(seen - captured) + segment_ms);
  }
  const bool paced = before != nullptr && before->paced != 0;
  const WallMs due = paced ? before->paced + (index.header.index - before->header.index) * segment_ms : 0;
  index.paced = std::min(std::max(sent, due), seen);
  const WallMs earliest = std::min(std::max(sent, due - std::min(due, segment_ms)), seen);
  const WallMs stated = index.header.cut_ms;
  const bool credible = believed && stated + segment_ms >= earliest && stated <= seen + kClockSkewMs;
  index.cut_from = credible ? std::clamp(stated, earliest, seen) : earliest;
  index.cut_by = credible ? index.cut_from : seen;
}

Copy copy_of(Layout layout, std::string_view segment) {
  return {layout, static_cast<uint32_t>(hash64(segment))};
}

}  // namespace

Recorder::Recorder(Time now, WallMs now_ms, uint64_t key) : origin_(now), origin_ms_(now_ms), key_(key) {}

WallMs Recorder::wall(Time time) const {
  return origin_ms_ + std::chrono::floor<std::chrono::milliseconds>(time - origin_).count();
}

Time Recorder::time(WallMs wall) const {
  return origin_ + std::chrono::milliseconds(static_cast<int64_t>(wall - origin_ms_));
}

Bytes Recorder::capture(const BattleId& battle, HostNumber host, const Media& media, Time captured,
                        std::optional<protocol::FeedSize> size) const {
  if (media.codec == CodecKind::h264)
    return Footage::of(media).chunk(host, wall(captured) / media.segment_ms, size);
  return capture_chunk(media, host, wall(captured), mix64(key_, battle.nonce)).chunk;
}

void Recorder::create(const BattleId& battle, const BattleSpec& spec, Time now) {
  BattleRecord& created = record_.battles[battle];
  keep_earliest(created.created, wall(now));
  created.voting_ms = spec.voting_ms;
  created.segment_ms = spec.media.segment_ms;
}

void Recorder::schedule_close(const BattleId& battle, Time when, Close by) {
  BattleRecord& closed = record_.battles[battle];
  keep_earliest(by == Close::call ? closed.close.called : closed.close.timed, wall(when));
}

void Recorder::read_final(const BattleId& battle, std::vector<uint64_t> points, WallMs closed_ms,
                          Outcome outcome) {
  BattleRecord& read = record_.battles[battle];
  read.close.outcomes.push_back(outcome);
  read.finals.push_back(std::move(points));
  if (believes_stated_times_) keep_earliest(read.close.stated, closed_ms);
}

void Recorder::miss_final(const BattleId& battle) {
  record_.scores.expect(Promise::votes, false, [&] { return to_string(battle) + " has no final"; }, {battle});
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

Vantage Recorder::vantage_of(const client::Cast& cast, const Standing& standing) const {
  const uint8_t home = record_.regions.sides(0, cast.battle).battle;
  return standing.vantage.value_or(Vantage{{home, home}});
}

void Recorder::vote_answered(Time now, const client::Cast& cast, VoteAnswer answer,
                             const Standing& standing) {
  const bool possible = cast.duplicate ? answer.verdict == Verdict::already_counted
                                       : answer.saved() || answer.verdict == Verdict::closed;
  record_.scores.expect(Promise::votes, possible && (!answer.saved() || answer.host == cast.vote.host),
                        [&] {
                          return fmt::format("{} {} for host {} got verdict {} for host {}",
                                             cast.duplicate ? "the saved vote" : "vote",
                                             to_string(cast.vote.id), cast.vote.host,
                                             static_cast<int>(answer.verdict), answer.host);
                        },
                        {cast.battle, wall(now)});
  if (cast.duplicate) return;
  ++record_.votes_answered;
  const Vantage vantage = vantage_of(cast, standing);
  if (const auto wait = timed_part(cast.battle, cast.first_sent, now, vantage); wait && standing.timed) {
    Timings& timings = record_.timings_of(vantage.sides);
    timings.vote_ack.add(*wait);
    timings.votes_by_second[{wall(cast.first_sent) / 1000, answer.verdict}].add(*wait);
  } else {
    record_.scores.leave_out(standing.timed ? Excuse::outage : Excuse::own_link);
  }
  BattleRecord& battle = record_.battles[cast.battle];
  const Time on_working_link = std::min(now, standing.link_failed);
  if (on_working_link - cast.first_sent > kSlowVote)
    battle.close.slow_votes.add(wall(cast.first_sent), wall(on_working_link));
  if (answer.saved()) {
    ++record_.votes_counted;
    battle.saved.add(wall(now), cast.vote.host, cast.vote.points());
    battle.close.last_saved_sent = std::max(battle.close.last_saved_sent, wall(cast.first_sent));
  } else if (answer.verdict != Verdict::expired) {
    battle.rejected.add(0, cast.vote.host, cast.vote.points());
  }
  if (answer.verdict != Verdict::closed) return;
  keep_earliest(battle.close.first_closed_answer, wall(now));
  if (!standing.timely) return;
  MissedVote missed{.tapped = (wall(cast.first_sent) / Plea::kStepMs + 1) * Plea::kStepMs,
                    .link_failed = standing.link_failed == kNever ? kStillOpen : wall(standing.link_failed),
                    .screen_behind = standing.screen_behind,
                    .lossy = standing.lossy,
                    .round_trip_ms = standing.round_trip_ms,
                    .edge = standing.edge};
  if (standing.edges) missed.edges.assign(standing.edges->begin(), standing.edges->end());
  ++battle.close.missed[missed];
  ++battle.close.short_voters[standing.voter];
}

void Recorder::begin_outage(Fault::Kind kind, Time from, Scope battles, std::optional<uint8_t> region) {
  record_.faults.push_back({kind, wall(from), kStillOpen, std::move(battles), {}, region});
}

void Recorder::end_outage(Fault::Kind kind, Time until, const Scope& battles, std::optional<uint8_t> region) {
  for (Fault& outage : record_.faults) {
    if (outage.kind != kind || outage.until != kStillOpen || outage.battles != battles ||
        outage.region != region)
      continue;
    outage.until = wall(until);
    return;
  }
}

bool Recorder::in_outage(const BattleId& battle, Time from, Time until, Sides sides) const {
  return std::ranges::any_of(record_.faults, [&](const Fault& fault) {
    return fault.is_outage() && fault.reaches(sides) && fault.overlaps(wall(from), wall(until)) &&
           fault.battles.holds(battle);
  });
}

std::optional<Duration> Recorder::timed_part(const BattleId& battle, Time from, Time until,
                                             const Vantage& vantage) const {
  const WallMs start = timed_from(record_.faults, battle, wall(from), wall(until), vantage);
  if (start == wall(from)) return until - from;
  return start > wall(until) ? std::nullopt : std::optional(until - time(start));
}

const Fault* Recorder::last_blackout(const BattleId& battle, Time now) const {
  const Fault* last = nullptr;
  for (const Fault& fault : record_.faults) {
    if (fault.kind != Fault::Kind::blackout || fault.from > wall(now) || !fault.battles.holds(battle))
      continue;
    if (last == nullptr || fault.from > last->from) last = &fault;
  }
  return last;
}

IndexRecord* Recorder::receive(Time now, const BattleId& id, BattleRecord& battle, const Media& media,
                               const client::Arrival& segment) {
  ++record_.segments_received;
  // It is nearly always one of the newest two, and a search from the root reads far more memory.
  auto place = battle.indexes.end();
  for (int tried = 0; tried < 2 && place != battle.indexes.begin(); ++tried) {
    if ((--place)->first == segment.index) break;
  }
  if (place == battle.indexes.end() || place->first != segment.index)
    place = battle.indexes.find(segment.index);
  try {
    if (place == battle.indexes.end()) {
      auto [type, layout, header] = wire::decode<std::tuple<uint8_t, Layout, CutHeader>>(segment.bytes);
      place = battle.indexes.emplace(segment.index, IndexRecord{std::move(header), wall(now)}).first;
    }
    IndexRecord& index = place->second;
    if (add_copy(id, index, copy_of(segment.chained ? segment.layout.chain() : segment.layout, segment.bytes),
                 record_.scores)) {
      verify(id, media, segment.bytes, index);
      date_cut(index, place == battle.indexes.begin() ? nullptr : &std::prev(place)->second, media.segment_ms,
               believes_stated_times_);
    }
    return &index;
  } catch (const Refusal& refusal) {
    record_.scores.violate(Promise::gapless, describe(id, segment.index) + ": " + refusal.what(), 1,
                           {id, wall(now)});
    return nullptr;
  }
}

void Recorder::verify(const BattleId& id, const Media& media, std::string_view segment, IndexRecord& index) {
  wire::Reader reader(segment.substr(1));
  const auto layout = reader.get<Layout>();
  const auto header = reader.get<CutHeader>();
  if (!layout.exists()) throw Refusal(Code::malformed, "its layout does not exist");
  if (header != index.header) {
    record_.scores.violate(Promise::identical, describe(id, header.index) + " has two different headers", 1,
                           {id, index.first_received});
  }
  if (media.codec == CodecKind::h264) return verify_footage(media, layout, header, reader.rest());
  const Pictures pictures(media, layout, header, reader.rest());
  if (layout.is_bridge() || pictures.digest() == index.pictures) return;
  pictures.verify(media, mix64(key_, id.nonce));
  index.pictures = pictures.digest();
  index.live_frames = pictures.first_live_frames();
}

}  // namespace duelcast::check
