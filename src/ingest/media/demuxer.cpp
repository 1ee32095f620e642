#include "ingest/media/demuxer.h"

#include <spdlog/spdlog.h>

#include <filesystem>
#include <utility>

#include "ingest/media/source.h"

namespace duelcast::ingest {
namespace {

constexpr Duration kLongestSilence = 10s;
constexpr int kPipeBufferBytes = 32 << 10;
constexpr int64_t kMostUnfinishedBytes = 16 << 20;
// Beyond any clock that counts from 1970, and far below an overflow.
constexpr Duration kLatestTime = std::chrono::years(100);

bool is_unknown(const AVStream& track) {
  return track.codecpar->codec_id == AV_CODEC_ID_NONE || track.codecpar->codec_id == AV_CODEC_ID_BIN_DATA;
}

}  // namespace

Demuxer::Demuxer(const std::string& path, std::stop_token stop)
    : stop_(std::move(stop)), began_(steady_now()) {
  // FFmpeg would take what comes before a colon for a protocol.
  std::error_code no_such_name;
  open(std::filesystem::exists(path, no_such_name) ? "file:" + path : path, nullptr, path);
  av::check(avformat_find_stream_info(format_.get(), nullptr), "read " + path);
  past_probe_ = false;
  const bool seekable = format_->pb != nullptr && format_->pb->seekable != 0 && format_->duration > 0;
  live_ = path.find("://") != std::string::npos && !seekable;
  if (first_track(AVMEDIA_TYPE_VIDEO) == nullptr)
    throw Refusal(Code::malformed, "cannot find video in " + path);
}

Demuxer::Demuxer(std::shared_ptr<Pipe> pipe, const char* format)
    : pipe_(std::move(pipe)), container_(format), began_(steady_now()) {
  const auto read = [](void* self, uint8_t* room, int size) {
    auto& demuxer = *static_cast<Demuxer*>(self);
    demuxer.past_probe_ = true;
    demuxer.overgrown_ |= demuxer.unfinished_bytes() > kMostUnfinishedBytes;
    if (demuxer.overgrown_) return AVERROR_EOF;
    const size_t count = demuxer.pipe_->read({reinterpret_cast<char*>(room), static_cast<size_t>(size)});
    demuxer.types_.read({reinterpret_cast<char*>(room), count});
    return count > 0 ? static_cast<int>(count) : AVERROR_EOF;
  };
  auto* buffer = static_cast<uint8_t*>(av_malloc(kPipeBufferBytes));
  pipe_reader_ = av::own(avio_alloc_context(buffer, kPipeBufferBytes, 0, this, read, nullptr, nullptr));
  if (buffer == nullptr) throw std::bad_alloc();
}

void Demuxer::open(const std::string& url, const AVInputFormat* container, const std::string& name) {
  AVFormatContext* format = av::own(avformat_alloc_context()).release();
  format->pb = pipe_reader_.get();
  // FFmpeg holds back all tracks for as long as it probes one.
  if (pipe_) format->max_probe_packets = 1;
  // FFmpeg calls it at each read of an address.
  format->interrupt_callback = {[](void* self) {
                                  auto& demuxer = *static_cast<Demuxer*>(self);
                                  if (!demuxer.pipe_) demuxer.past_probe_ = true;
                                  return demuxer.closed_ || demuxer.stop_.stop_requested() ? 1 : 0;
                                },
                                this};
  AVDictionary* options = nullptr;
  av_dict_set_int(&options, "rw_timeout", kLongestSilence.count(), 0);
  // FFmpeg would ask an unprobed pipe of images, such as MJPEG, for its whole size.
  if (pipe_) av_dict_set_int(&options, "frame_size", 4096, 0);
  const int result = avformat_open_input(&format, url.c_str(), container, &options);
  av_dict_free(&options);
  if (result < 0) check_pipe();
  av::check(result, "open " + name);
  format_.reset(format);
  ++openings_;
  past_probe_ = false;
}

int64_t Demuxer::unfinished_bytes() const {
  if (!format_) return 0;
  int64_t bytes = 0;
  for (const AVStream* track : std::span(format_->streams, format_->nb_streams)) {
    if (const auto* parser = av_stream_get_parser(track))
      bytes += parser->cur_offset - parser->next_frame_offset;
  }
  return bytes;
}

void Demuxer::check_pipe() const {
  if (overgrown_) throw Refusal(Code::too_large, "a frame of the stream is too large");
  if (const auto fault = pipe_ ? pipe_->fault() : std::nullopt) throw Refusal(fault->code, fault->message);
}

av::Ptr<AVPacket> Demuxer::next() {
  if (format_ && is_mpegts() && types_.changed()) {
    types_ = {};
    container_ = "mpegts";
    format_.reset();
  }
  if (!format_) open("", container_ != nullptr ? av_find_input_format(container_) : nullptr, "the stream");
  auto packet = av::own(av_packet_alloc());
  int result = AVERROR(EAGAIN);
  // Damage ends nothing, since a failed read has moved on. Only a live address is opened again instead.
  for (int64_t place = -1; !closed_;) {
    result = av_read_frame(format_.get(), packet.get());
    const bool damaged = result == AVERROR(EAGAIN) || result == AVERROR_INVALIDDATA;
    if (!damaged || format_->pb == nullptr || avio_feof(format_->pb) != 0) break;
    const int64_t before = std::exchange(place, avio_tell(format_->pb));
    if (!pipe_ && (live_ || place <= before)) break;
  }
  if (result < 0 || overgrown_) check_pipe();
  if (result < 0 && result != AVERROR_EOF && !live_ && !closed_ && !stop_.stop_requested())
    spdlog::warn("the rest of the video cannot be read: {}", av::cause_of(result));
  read_at_ = steady_now();
  return result >= 0 ? std::move(packet) : nullptr;
}

void Demuxer::close(const Error& why) {
  closed_ = true;
  if (pipe_) pipe_->close(why);
}

std::vector<AVStream*> Demuxer::tracks() const {
  std::vector<AVStream*> tracks;
  // FFmpeg keeps the tracks that the tables of MPEG-TS no longer list.
  for (const AVProgram* program : std::span(format_->programs, pipe_ ? format_->nb_programs : 0)) {
    for (const unsigned index : std::span(program->stream_index, program->nb_stream_indexes))
      tracks.push_back(format_->streams[index]);
  }
  if (tracks.empty()) tracks.assign(format_->streams, format_->streams + format_->nb_streams);
  return tracks;
}

size_t Demuxer::count_tracks(AVMediaType type) const {
  return std::ranges::count(tracks(), type,
                            [](const AVStream* track) { return track->codecpar->codec_type; });
}

AVStream* Demuxer::first_track(AVMediaType type) const {
  AVStream* first = nullptr;
  AVStream* unknown = nullptr;
  for (AVStream* track : tracks()) {
    if (unknown == nullptr && is_mpegts() && is_unknown(*track)) unknown = track;
    if (track->codecpar->codec_type != type) continue;
    if (type == AVMEDIA_TYPE_AUDIO) return unknown != nullptr ? unknown : track;
    if (first == nullptr || (is_cover(*first) && !is_cover(*track))) first = track;
  }
  return first;
}

// One in the demuxer and one in its parser, unless the container states each packet's length.
size_t Demuxer::held_packets() const { return std::string_view(format_->iformat->name) == "flv" ? 0 : 2; }

std::optional<Duration> time_of(int64_t ticks, AVRational time_base) {
  if (ticks == AV_NOPTS_VALUE) return std::nullopt;
  const Duration time(av_rescale_q(ticks, time_base, {1, 1'000'000}));
  return time > -kLatestTime && time < kLatestTime ? std::optional(time) : std::nullopt;
}

av::Ptr<AVCodecContext> open_decoder(const AVCodecParameters& codec, AVRational time_base, int threads,
                                     int64_t most_pixels) {
  const std::string doing = std::string("decode ") + avcodec_get_name(codec.codec_id);
  auto decoder = av::own(avcodec_alloc_context3(avcodec_find_decoder(codec.codec_id)));
  av::check(avcodec_parameters_to_context(decoder.get(), &codec), doing);
  decoder->pkt_timebase = time_base;
  decoder->thread_count = threads;
  decoder->max_pixels = most_pixels;
  av::check(avcodec_open2(decoder.get(), nullptr, nullptr), doing);
  return decoder;
}

}  // namespace duelcast::ingest
