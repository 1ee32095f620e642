#include "ingest/packets.h"

#include <array>
#include <filesystem>

namespace duelcast::tools {
namespace {

// A longer backlog is dropped whole at the next keyframe, as when nobody takes packets between two battles.
constexpr Duration kLongestBacklog = 15s;
constexpr size_t kMostQueuedBytes = 128 << 20;
constexpr Duration kLongestSilence = 10s;
// As long as a tile holds a silent host's last frame.
constexpr Duration kLongestRest = 2s;
// A busy camera or encoder leaves out frames for so long, which damages none.
constexpr Duration kLongestSkip = 400ms;

// When the oldest thing that a frame may show can have arrived.
class FrameAges {
 public:
  FrameAges(int64_t began, AVRational time_base, Recovery recovery)
      : time_base_(time_base), recovery_(recovery), came_out_{began, began}, last_whole_(began) {}

  int64_t stamp(const AVPacket& packet, int64_t now) {
    const bool timed = packet.dts != AV_NOPTS_VALUE && last_dts_ != AV_NOPTS_VALUE;
    const Duration step = timed ? duration_of(packet.dts - last_dts_, time_base_) : 0us;
    // What follows a loss is drawn over the last whole picture, until all of that is replaced.
    const bool damaged = recovery_.damaged(
        packet, std::exchange(dropped_, false) || (last_step_ > 0us && step > 2 * last_step_ + kLongestSkip));
    // The demuxer and its parser each hold a frame back until the next begins.
    const int64_t stamp = damaged ? last_whole_ : came_out_[0];
    if (!recovery_.recovering()) last_whole_ = stamp;
    came_out_ = {came_out_[1], now};
    last_dts_ = packet.dts;
    last_step_ = step;
    return stamp;
  }

  // The decoder never gets the last packets, so its picture may be of any age.
  void note_drop() {
    dropped_ = true;
    last_whole_ = 0;
  }

 private:
  AVRational time_base_;
  Recovery recovery_;
  std::array<int64_t, 2> came_out_;
  int64_t last_whole_;
  int64_t last_dts_ = AV_NOPTS_VALUE;
  Duration last_step_{};
  bool dropped_ = false;
};

}  // namespace

Packets::Packets(const std::string& path, const std::string& key, const std::atomic<bool>& closing)
    : closing_(closing), began_(arrival_stamp()) {
  AVFormatContext* format = av::own(avformat_alloc_context()).release();
  format->interrupt_callback = {[](void* self) {
                                  auto& packets = *static_cast<Packets*>(self);
                                  packets.past_probe_ = true;
                                  return packets.closing_ || packets.ended_ ? 1 : 0;
                                },
                                this};
  AVDictionary* options = nullptr;
  av_dict_set_int(&options, "rw_timeout", kLongestSilence.count(), 0);
  if (!key.empty()) av_dict_set(&options, "passphrase", key.c_str(), 0);
  // FFmpeg would take what comes before a colon for a protocol.
  std::error_code no_such_name;
  const std::string url = std::filesystem::exists(path, no_such_name) ? "file:" + path : path;
  const int result = avformat_open_input(&format, url.c_str(), nullptr, &options);
  av_dict_free(&options);
  av::check(result, "open " + path);
  format_.reset(format);
  av::check(avformat_find_stream_info(format, nullptr), "read " + path);
}

void Packets::keep_reading(const AVStream& video) {
  video_ = video.index;
  time_base_ = video.time_base;
  past_probe_ = false;
  reader_ = std::jthread([this, recovery = Recovery(*video.codecpar)] { pump(recovery); });
}

av::Ptr<AVPacket> Packets::read() {
  auto packet = av::own(av_packet_alloc());
  return av_read_frame(format_.get(), packet.get()) >= 0 ? std::move(packet) : nullptr;
}

void Packets::pump(const Recovery& recovery) {
  FrameAges ages(began_, time_base_, recovery);
  for (bool more = true; more;) {
    av::Ptr<AVPacket> packet = ended_ ? nullptr : read();
    more = packet != nullptr;
    const bool restarts = more && packet->stream_index == video_ && (packet->flags & AV_PKT_FLAG_KEY) != 0 &&
                          backlog() > kLongestBacklog;
    const std::scoped_lock lock(mutex_);
    if (restarts || bytes_ > kMostQueuedBytes) {
      queue_.clear();
      bytes_ = 0;
      ages.note_drop();
    }
    bytes_ += more ? packet->size : 0;
    if (more && packet->stream_index == video_)
      packet->pos = ages.stamp(*packet, past_probe_ ? arrival_stamp() : began_);
    last_arrival_ = Clock::now();
    queue_.push_back(std::move(packet));
    arrived_.notify_one();
  }
}

av::Ptr<AVPacket> Packets::next(const std::atomic<bool>& interrupted) {
  if (!reader_.joinable()) return read();
  std::unique_lock lock(mutex_);
  while (queue_.empty() && !ended_) {
    if (interrupted) throw WaitInterrupted();
    if (Clock::now() > deadline_ && Clock::now() < last_arrival_ + kLongestRest) throw SenderRests();
    arrived_.wait_for(lock, 20ms);
  }
  if (ended_ || !queue_.front()) return nullptr;
  av::Ptr<AVPacket> packet = std::move(queue_.front());
  queue_.pop_front();
  bytes_ -= packet->size;
  return packet;
}

Duration Packets::backlog() {
  const std::scoped_lock lock(mutex_);
  Duration sum = 0us;
  int64_t last = AV_NOPTS_VALUE;
  for (const auto& packet : queue_) {
    if (!packet || packet->stream_index != video_ || packet->dts == AV_NOPTS_VALUE) continue;
    // A break in the clock adds little.
    if (last != AV_NOPTS_VALUE)
      sum += std::clamp<Duration>(duration_of(packet->dts - last, time_base_), 0s, 1s);
    last = packet->dts;
  }
  return sum;
}

}  // namespace duelcast::tools
