#include "ingest/node/output.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace duelcast::ingest {
namespace {

constexpr Duration kStillAfter = 500ms;
// While nobody watches. The first viewer's mixer raises it within a few cuts.
constexpr size_t kUnwatchedRung = 1;

size_t rung_for(const Output::Wishes& wishes) {
  return wishes.terms.watched() ? wishes.rung : std::min(wishes.rung, kUnwatchedRung);
}

}  // namespace

Output::Output(ChunkSource& source, uint64_t own_number, const Media& media, std::string host,
               ChunkCounts& counts)
    : number(own_number), source_(source), host_(std::move(host)), counts_(counts) {
  source_.start(number, media);
}

// The chunks must be large and early enough for every battle.
void Output::follow_wishes() {
  const auto all = std::views::values(lines);
  const ChunkSource::Advice advice{
      .rung = std::ranges::max(std::views::transform(all, rung_for)),
      .spare = std::ranges::min(all, {}, &Wishes::spare).spare,
      // They can suit only one battle's counts of frames, and the later one is mostly a lobby.
      .offset = std::ranges::min(all, {}, &Wishes::since).offset,
      .permit = permit()};
  if (advice != advised_) source_.advise(number, advice);
  advised_ = advice;
}

Permit Output::permit() {
  Duration longest = Duration::max();
  for (const auto& [line, wishes] : lines) {
    longest = std::min(longest, wishes.terms.longest_group(source_.now()));
    if (!wishes.terms.forbid() && picture_sent_ >= wishes.unblanked) continue;
    if (advised_.permit.number == permit_number_) ++permit_number_;
    stream_began_.reset();
    return {};
  }
  return {permit_number_, static_cast<uint16_t>(longest / 1ms)};
}

void Output::note_loss(uint32_t chunk) {
  if (!stream_began_ || chunk < *stream_began_) return;
  stream_began_.reset();
  ++permit_number_;
}

void Output::deliver(const ChunkSource::Chunk& chunk) {
  const bool is_passed = chunk.hindrance == Hindrance::none;
  // It was under way when its permit ended.
  if (is_passed && (chunk.permit == 0 || chunk.permit != advised_.permit.number)) return;
  stream_began_ = is_passed ? std::optional(stream_began_.value_or(chunk.number)) : std::nullopt;
  account_for(chunk.hindrance);
  const Time now = source_.now();
  // A spare time counts for one chunk.
  advised_.spare = {};
  if (std::exchange(picture_sent_, chunk.sent) != chunk.sent) picture_changed_ = now;
  using Captured = stage::FeedLine::Captured;
  const Captured captured = chunk.is_dated ? Captured{chunk.sound_sent, chunk.sent} : Captured();
  // A starved line leaves the map.
  for (const auto& [line, wishes] : std::map(lines)) {
    const Media& media = line->media();
    const size_t most_bytes = is_passed ? media.max_stream_chunk_bytes() : media.max_chunk_bytes();
    if (chunk.sent >= wishes.since && chunk.bytes.size() <= most_bytes)
      line->send(chunk.number, chunk.bytes, captured);
    const Time wanted = std::max(wishes.since, wishes.unblanked);
    if (chunk.sent < wanted && now >= std::max(wanted, picture_changed_ + kStillAfter)) wishes.on_starved();
  }
}

void Output::account_for(Hindrance hindrance) {
  for (const auto& [line, wishes] : lines) {
    if (hindrance == Hindrance::no_permit && wishes.terms.hindrance(source_.now()) != Hindrance::none)
      hindrance = wishes.terms.hindrance(source_.now());
  }
  counts_.count(hindrance);
  const auto place = static_cast<size_t>(hindrance);
  // Every feed begins with those two.
  if (hindrance == Hindrance::no_permit || hindrance == Hindrance::keyframe || told_.test(place)) return;
  told_.set(place);
  if (hindrance == Hindrance::none) return spdlog::info("host {}'s video passes through", host_);
  spdlog::info("host {}'s video is transcoded, since {}", host_, kHindrances[place].cause);
}

}  // namespace duelcast::ingest
