#include "common/media/h264/cmaf.h"

#include <utility>

#include "common/media/h264/ffmpeg.h"
#include "common/media/sound/mix.h"

namespace duelcast::h264 {
namespace {

// Without frag_discont, a fresh muxer would start every fragment at time 0.
constexpr const char* kOptions =
    "movflags=cmaf+frag_custom+empty_moov+default_base_moof+frag_discont+skip_trailer:use_editlist=0:"
    "fflags=+bitexact:avoid_negative_ts=disabled:fragment_index=";

// AAC-LC, 48 kHz, mono.
constexpr std::string_view kAacSetup = "\x11\x88";

// Its one unit follows four bytes of length.
bool is_keyframe(std::string_view frame) { return (frame.at(4) & 0x1f) == 5; }

// FFmpeg's MP4 muxer, writing to memory.
class Muxer {
 public:
  // Without an encoding, the stream is sound.
  Muxer(const Encoding* encoding, std::string_view setup, Index index) {
    static const AVOutputFormat* const mp4 = av_guess_format("mp4", nullptr, nullptr);
    av::check(avformat_alloc_output_context2(&format_, mp4, nullptr, nullptr), "start a muxer");
    av::check(avio_open_dyn_buf(&format_->pb), "open a buffer");
    AVStream* stream = avformat_new_stream(format_, nullptr);
    AVCodecParameters& track = *stream->codecpar;
    if (encoding != nullptr) {
      stream->time_base = {1, kTicksPerMs * 1000};
      track.codec_type = AVMEDIA_TYPE_VIDEO;
      track.codec_id = AV_CODEC_ID_H264;
      track.width = encoding->width;
      track.height = encoding->height;
    } else {
      stream->time_base = {1, sound::kSampleRate};
      track.codec_type = AVMEDIA_TYPE_AUDIO;
      track.codec_id = AV_CODEC_ID_AAC;
      track.sample_rate = sound::kSampleRate;
      track.frame_size = sound::kFrameSamples;
      av_channel_layout_default(&track.ch_layout, 1);
    }
    track.extradata = static_cast<uint8_t*>(av_mallocz(setup.size() + AV_INPUT_BUFFER_PADDING_SIZE));
    track.extradata_size = setup.copy(reinterpret_cast<char*>(track.extradata), setup.size());

    AVDictionary* options = nullptr;
    av_dict_parse_string(&options, (kOptions + std::to_string(index % INT_MAX + 1)).c_str(), "=", ":", 0);
    const int result = avformat_write_header(format_, &options);
    av_dict_free(&options);
    av::check(result, "write the init segment");
  }
  Muxer(const Muxer&) = delete;
  Muxer& operator=(const Muxer&) = delete;
  ~Muxer() {
    uint8_t* buffer = nullptr;
    avio_close_dyn_buf(format_->pb, &buffer);
    av_free(buffer);
    avformat_free_context(format_);
  }

  // `time_of` gives each frame's start, and the last one's end.
  std::string fragment(std::vector<std::string> frames, const auto& time_of) {
    const size_t init_size = written().size();
    const bool sound = format_->streams[0]->codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
    const auto packet = av::own(av_packet_alloc());
    for (size_t k = 0; k < frames.size(); ++k) {
      packet->data = reinterpret_cast<uint8_t*>(frames[k].data());
      packet->size = frames[k].size();
      packet->pts = packet->dts = time_of(k);
      packet->duration = time_of(k + 1) - time_of(k);
      packet->flags = sound || is_keyframe(frames[k]) ? AV_PKT_FLAG_KEY : 0;
      av::check(av_write_frame(format_, packet.get()), "write a fragment");
    }
    av::check(av_write_frame(format_, nullptr), "end a fragment");
    return std::string(written().substr(init_size));
  }

  std::string_view written() {
    uint8_t* buffer = nullptr;
    const size_t size = avio_get_dyn_buf(format_->pb, &buffer);
    return {reinterpret_cast<const char*>(buffer), size};
  }

 private:
  AVFormatContext* format_ = nullptr;
};

}  // namespace

std::string cmaf_init(const Encoding& encoding) {
  return std::string(Muxer(&encoding, parameter_sets(encoding), 0).written());
}

std::string cmaf_fragment(const Media& media, Index index, const Encoding& encoding,
                          std::vector<std::string> frames) {
  // This init segment is dropped, so an avcC of only its version will do: it says that units have lengths.
  Muxer muxer(&encoding, std::string_view("\1\0\0\0\0\0\0", 7), index);
  const uint64_t ticks = media.segment_ms * kTicksPerMs;
  const size_t count = frames.size();
  return muxer.fragment(std::move(frames),
                        [&](size_t k) { return static_cast<int64_t>(index * ticks + k * ticks / count); });
}

std::string cmaf_sound_init() { return std::string(Muxer(nullptr, kAacSetup, 0).written()); }

std::string cmaf_sound_fragment(const Cut& cut) {
  const int64_t first = sound::first_frame(cut.media, cut.header.index);
  return Muxer(nullptr, kAacSetup, cut.header.index).fragment(sound::mix_packets(cut), [&](int64_t k) {
    return (first + k) * sound::kFrameSamples;
  });
}

}  // namespace duelcast::h264
