#include "demo/recording.h"

#include <absl/strings/escaping.h>

namespace duelcast::tools {
namespace {

av::Ptr<AVFormatContext> open_track(const std::string& mp4) {
  AVFormatContext* track = nullptr;
  const std::string address = "data:video/mp4;base64," + absl::Base64Escape(mp4);
  av::check(avformat_open_input(&track, address.c_str(), av_find_input_format("mp4"), nullptr),
            "read a segment");
  av::Ptr<AVFormatContext> owned(track);
  if (track->nb_streams != 1) throw Refusal(Code::malformed, "an init segment must have one track");
  return owned;
}

}  // namespace

void Recording::Close::operator()(AVFormatContext* file) const {
  avio_closep(&file->pb);
  avformat_free_context(file);
}

Recording::Recording(const std::filesystem::path& path, Tracks inits)
    : writing_("write " + path.string()), inits_(std::move(inits)) {
  av::silence_log();
  if (exists(path)) throw Refusal(Code::malformed, path.string() + " exists already");
  AVFormatContext* file = nullptr;
  av::check(avformat_alloc_output_context2(&file, nullptr, "mp4", nullptr), writing_);
  file_.reset(file);
  for (const std::string& init : inits_) {
    const auto track = open_track(init);
    AVStream* stream = avformat_new_stream(file, nullptr);
    av::check(avcodec_parameters_copy(stream->codecpar, track->streams[0]->codecpar), writing_);
    stream->time_base = track->streams[0]->time_base;
  }
  av_opt_set(file->priv_data, "movflags", "frag_keyframe+empty_moov+default_base_moof", 0);
  file->flush_packets = 1;
  av::check(avio_open(&file->pb, ("file:" + path.string()).c_str(), AVIO_FLAG_WRITE), writing_);
  av::check(avformat_write_header(file, nullptr), writing_);
}

void Recording::add(const Tracks& fragments, Duration start, Duration duration) {
  const auto packet = av::own(av_packet_alloc());
  for (size_t number = 0; number < fragments.size(); ++number) {
    const auto track = open_track(inits_[number] + fragments[number]);
    const AVRational unit = file_->streams[number]->time_base;
    const int64_t shift = av_rescale_q((length_ - start) / 1ms, {1, 1000}, unit);
    for (; av_read_frame(track.get(), packet.get()) >= 0; av_packet_unref(packet.get())) {
      av_packet_rescale_ts(packet.get(), track->streams[0]->time_base, unit);
      packet->pts += shift;
      packet->dts += shift;
      packet->stream_index = static_cast<int>(number);
      // Frames of sound do not end with their segment, so two battles' can overlap.
      if (packet->dts <= last_time_[number]) continue;
      last_time_[number] = packet->dts;
      av::check(av_interleaved_write_frame(file_.get(), packet.get()), writing_);
    }
  }
  length_ += duration;
}

void Recording::finish() { av::check(av_write_trailer(file_.get()), writing_); }

}  // namespace duelcast::tools
