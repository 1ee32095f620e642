#include "ingest/media/coded_frames.h"

#include <algorithm>

#include "common/media/h264/stream_chunk.h"

namespace duelcast::ingest {
namespace {

using namespace h264;

// More than a chunk allows, so a frame that has lost any is refused.
constexpr size_t kMostUnits = 100;
// A longer one is a break in her clock, or a rest.
constexpr Duration kLongestStep = 1s;

bool has(const Units& units, int type) { return std::ranges::count(units, type, type_of) > 0; }

// Of a picture's first slice: its first macroblock is 0, and its type is 1 or 6.
bool is_b_frame(const Units& units) {
  const auto slice = std::ranges::find(units, kSliceUnit, type_of);
  const unsigned bits = slice != units.end() && slice->size() > 1 ? static_cast<uint8_t>((*slice)[1]) : 0;
  return bits >> 4U == 0b1010 || bits >> 2U == 0b100111;
}

// Filler is left out, and so are messages, which may hold captions or anything else of hers.
Units needed_units(std::string_view rest, size_t prefix_bytes) {
  Units units;
  while (!rest.empty() && units.size() < kMostUnits) {
    const std::string_view unit = take_unit(rest, prefix_bytes);
    const int type = type_of(unit);
    if (type == kSliceUnit || type == kIdrUnit || type == kSpsUnit || type == kPpsUnit) units.push_back(unit);
  }
  return units;
}

}  // namespace

void CodedFrames::set_codec(const AVCodecParameters& video) {
  is_h264_ = video.codec_id == AV_CODEC_ID_H264;
  prefix_bytes_ = prefix_bytes_of(video);
  sets_.clear();
  if (is_h264_) note_sets(units_in_header(video));
  has_loose_sets_ = true;
}

void CodedFrames::note_sets(const Units& units) {
  if (has(units, kSpsUnit) && has(units, kPpsUnit)) sets_.clear();
  for (const std::string_view unit : of_types(units, {kSpsUnit, kPpsUnit})) {
    std::erase(sets_, unit);
    if (sets_.size() < kMostUnits) sets_.emplace_back(unit);
  }
}

CodedFrames::Read CodedFrames::take(const AVPacket& packet, const Timing& timing, bool damaged) {
  const Units units = is_h264_ ? needed_units(bytes_of(packet), prefix_bytes_) : Units();
  const bool is_key = has(units, kIdrUnit);
  note_sets(units);
  if (is_h264_ && !damaged && !is_key && !has(units, kSliceUnit)) {
    has_loose_sets_ |= !units.empty();
    return {};
  }

  const auto frame = std::make_shared<CodedFrame>(CodedFrame{.number = ++last_number_, .sent = timing.sent});
  const Duration last = std::exchange(last_decoded_at_, timing.decoded_at).value_or(timing.decoded_at);
  frame->step = std::clamp<Duration>(timing.decoded_at - last, 0us, kLongestStep);
  group_.span += frame->step;
  Read read{frame, {}};
  if (is_key) {
    frame->before = std::exchange(group_, {.key = frame->number, .flaw = Hindrance::none});
    read.in_order = std::exchange(unordered_, {});
  }
  ++group_.frames;
  if (std::exchange(has_loose_sets_, false) && !is_key) group_.flaw = Hindrance::keyframe;
  if (damaged) group_.flaw = Hindrance::loss;
  if (!is_h264_) group_.flaw = Hindrance::codec;
  if (group_.flaw == Hindrance::none) group_.flaw = fill(*frame, units, timing);
  if (group_.flaw != Hindrance::none) frame->bytes = {};
  frame->group = group_;

  const Duration place = timing.shown_at.value_or(timing.decoded_at);
  unordered_.insert(std::ranges::upper_bound(unordered_, place, {}, &TimedFrame::place),
                    {place, nullptr, frame});
  while (!unordered_.empty() &&
         (unordered_.front().place <= timing.decoded_at || unordered_.size() > Showing::kReach)) {
    read.in_order.push_back(std::move(unordered_.front()));
    unordered_.erase(unordered_.begin());
  }
  return read;
}

Hindrance CodedFrames::fill(CodedFrame& frame, const Units& units, const Timing& timing) {
  const bool is_key = frame.number == group_.key;
  if (is_key) {
    std::string format;
    for (const std::string& set : sets_) {
      frame.bytes.append(kStartCode).append(set);
      if (type_of(set) == kSpsUnit) format += set;
    }
    frame.has_same_format = std::exchange(format_, format) == format;
  }
  for (const std::string_view unit : is_key ? of_types(units, {kIdrUnit, kSliceUnit}) : units)
    frame.bytes.append(kStartCode).append(unit);
  try {
    check_stream_frame(frame.bytes);
  } catch (const Refusal&) {
    constexpr size_t kMostSlices = 16;
    return of_types(units, {kIdrUnit, kSliceUnit}).size() > kMostSlices ? Hindrance::slices
                                                                        : Hindrance::format;
  }
  if (!timing.shown_at) return Hindrance::frame_order;
  // No chunk can name a frame that so many have overtaken.
  const auto is_out_of_reach = [&](const TimedFrame& earlier) {
    return earlier.place > *timing.shown_at && earlier.coded->number + Showing::kReach <= frame.number;
  };
  if (std::ranges::any_of(unordered_, is_out_of_reach)) return Hindrance::frame_order;
  const bool is_latest = is_key || *timing.shown_at >= latest_shown_at_;
  if (is_latest) latest_shown_at_ = *timing.shown_at;
  // Some muxers stamp the frames in the order of decoding, and only a decoder then finds their true order.
  return is_latest && is_b_frame(units) ? Hindrance::frame_order : Hindrance::none;
}

}  // namespace duelcast::ingest
