#include "ingest/media/passage.h"

#include "common/media/h264/stream_chunk.h"

namespace duelcast::ingest {
namespace {

// A mixer that starts late must decode them all.
constexpr size_t kMostInGroup = 256;
constexpr double kMostFramesPerS = 30;
// For clocks and rate controls that are a little off.
constexpr double kTolerance = 1.05;
// Of the top rung's. That is 6 Mbit/s by default, which costs a mixer about twice what a transcoded feed
// does.
constexpr double kMostBitrate = 2.5;
// An encoder's buffer holds about a second.
constexpr double kBytesBurstS = 1.5;
constexpr double kFramesBurstS = 0.6;
// The frames that come after such a rest are mostly a backlog, which only a decoder can skip.
constexpr Duration kLongestRest = 750ms;
constexpr size_t kMostUnsent = 1000;

}  // namespace

void Passage::Debt::add(double amount, double per_s, Duration step) {
  constexpr double kMostS = 3;
  seconds = std::min(std::max(seconds - to_seconds(step), 0.0) + amount / (per_s * kTolerance), kMostS);
}

void Passage::allow(const Permit& permit, Time now) {
  if (std::exchange(permit_, permit).number == permit.number) return;
  permitted_ = permit.number != 0 ? now : kNever;
  end_run();
}

void Passage::see(const CodedFrames::Read& read) {
  if (read.frame) unsent_.push_back(read.frame);
  if (unsent_.size() > kMostUnsent) unsent_.pop_front();
  for (const TimedFrame& frame : read.in_order) add_frame(queue_, frame);
}

void Passage::end_run() {
  if (std::exchange(running_, false) && hindrance_ == Hindrance::none) hindrance_ = Hindrance::keyframe;
}

std::optional<Passed> Passage::take(const Order& order, Duration from, Pictures pictures) {
  const Media& media = order.media;
  charge(media);
  const Picks picks = pick_frames(queue_, shown_, from, media.segment(), order.frames);
  if (!shown_.coded) return std::nullopt;
  std::optional<Passed> passed = running_ ? go_on(media, picks, pictures) : std::nullopt;
  if (!passed) passed = begin_run(media, picks, pictures);
  running_ = passed.has_value();
  while (!running_ && !unsent_.empty() && unsent_.front()->group.key <= shown_.coded->group.key)
    unsent_.pop_front();
  if (!passed) return std::nullopt;

  since_key_ = std::ranges::any_of(passed->frames, &CodedFrame::is_key) ? 1 : since_key_ + 1;
  since_frame_ = passed->frames.empty() ? since_frame_ + 1 : 0;
  if (since_key_ > media.most_earlier()) end_run();
  return passed;
}

void Passage::charge(const Media& media) {
  for (const auto& frame : unsent_) {
    if (frame->number <= last_charged_) continue;
    last_charged_ = frame->number;
    frames_.add(1, std::min(kMostFramesPerS, 2.0 * media.fps), frame->step);
    bytes_.add(static_cast<double>(frame->bytes.size()), kMostBitrate * media.rung_bits_per_s.back() / 8,
               frame->step);
  }
}

Hindrance Passage::judge(const Group& group) const {
  if (permit_.number == 0 || permit_.longest_group_ms == 0) return Hindrance::no_permit;
  if (group.flaw != Hindrance::none) return group.flaw;
  if (frames_.seconds > kFramesBurstS) return Hindrance::frame_rate;
  if (bytes_.seconds > kBytesBurstS) return Hindrance::bitrate;
  const bool is_long = group.frames > kMostInGroup || group.span > permit_.longest_group_ms * 1ms;
  return is_long ? Hindrance::long_groups : Hindrance::none;
}

std::optional<Passed> Passage::go_on(const Media& media, const Picks& picks, Pictures pictures) {
  if (hindrance_ != Hindrance::none && pictures.ready) return std::nullopt;
  if (hindrance_ == Hindrance::none) hindrance_ = judge(shown_.coded->group);
  if (hindrance_ == Hindrance::none && media.segment() * since_frame_ >= kLongestRest)
    hindrance_ = Hindrance::stall;
  if (auto passed = cut(media, picks, 0)) return passed;
  if (pictures.ready) return std::nullopt;
  // Her sound goes on under the last picture.
  return Passed{.shown = std::vector(picks.size(), next_ - 1 - last_shown_->number),
                .oldest = last_shown_->sent};
}

std::optional<Passed> Passage::begin_run(const Media& media, Picks picks, Pictures pictures) {
  const Group& group = shown_.coded->group;
  const auto key = std::ranges::find(unsent_, group.key, &CodedFrame::number);
  const bool is_new = key != unsent_.end() && (*key)->sent >= permitted_ && (*key)->has_same_format;
  Hindrance found = judge(group);
  if (found == Hindrance::none && is_new) found = judge((*key)->before);
  if (found == Hindrance::none && !pictures.plain) found = Hindrance::picture;
  // The cause that has ended a run, or has kept one from beginning, holds until the next keyframe.
  if (found != Hindrance::none || hindrance_ == Hindrance::no_permit)
    hindrance_ = found != Hindrance::none ? found : Hindrance::keyframe;
  if (found != Hindrance::none || !is_new) return std::nullopt;

  last_shown_ = *key;
  next_ = group.key;
  unsent_.erase(unsent_.begin(), key);
  const auto is_in_group = [&](const TimedFrame& pick) { return pick.coded->group.key == group.key; };
  hindrance_ = Hindrance::none;
  const auto first = std::ranges::find_if(picks, is_in_group);
  if (pictures.ready) return cut(media, picks, first - picks.begin());
  // So a decoder that is short of CPU is relieved at her next keyframe.
  std::fill(picks.begin(), first, *first);
  return cut(media, picks, 0);
}

std::optional<Passed> Passage::cut(const Media& media, const Picks& picks, size_t first) {
  const auto refuse = [this](Hindrance why) {
    if (hindrance_ == Hindrance::none) hindrance_ = why;
    return std::nullopt;
  };
  uint64_t end = next_;
  uint64_t key = last_shown_->group.key;
  for (const TimedFrame& pick : std::span(picks).subspan(first)) {
    const CodedFrame& frame = *pick.coded;
    if (std::exchange(key, frame.group.key) > frame.group.key || frame.number + Showing::kReach < next_)
      return refuse(Hindrance::frame_order);
    end = std::max(end, frame.number + 1);
  }
  if (picks.back().coded->number + Showing::kReach < end) return refuse(Hindrance::frame_order);
  const size_t count = end - next_;
  if (first + count > 2 * media.first_frame(1) + 2 + Showing::kReach || count > unsent_.size() ||
      (count > 0 && unsent_.front()->number != next_))
    return refuse(Hindrance::stall);

  const auto last = unsent_.begin() + static_cast<ptrdiff_t>(count);
  Passed passed{.lead = first, .frames = {unsent_.begin(), last}, .oldest = last_shown_->sent};
  size_t bytes = 0;
  for (const auto& frame : passed.frames) {
    if (frame->group.flaw != Hindrance::none) return refuse(frame->group.flaw);
    // Only decoded pictures show whether a new format needs fitting.
    if (frame->is_key() && !frame->has_same_format) return refuse(Hindrance::keyframe);
    bytes += frame->bytes.size();
  }
  // The rest is for her sound and the decoded pictures.
  if (bytes + media.max_chunk_bytes() > media.max_stream_chunk_bytes()) return refuse(Hindrance::bitrate);

  for (const TimedFrame& pick : std::span(picks).subspan(first))
    passed.shown.push_back(end - 1 - pick.coded->number);
  unsent_.erase(unsent_.begin(), last);
  next_ = end;
  last_shown_ = picks.back().coded;
  return passed;
}

}  // namespace duelcast::ingest
