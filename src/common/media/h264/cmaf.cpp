#include "common/media/h264/cmaf.h"

#include <utility>

#include "common/media/h264/ffmpeg.h"

namespace duelcast::h264 {
namespace {

// Without frag_discont, a fresh muxer would start every fragment at time 0.
constexpr const char* kOptions =
    "movflags=cmaf+frag_custom+empty_moov+default_base_moof+frag_discont+skip_trailer:use_editlist=0:"
    "fflags=+bitexact:avoid_negative_ts=disabled:fragment_index=";

// FFmpeg's MP4 muxer, writing to memory.
class Muxer {
 public:
  Muxer(const Encoding& encoding, std::string_view parameter_sets, Index index) {
    av::check(avformat_alloc_output_context2(&format_, nullptr, "mp4", nullptr), "start a muxer");
    av::check(avio_open_dyn_buf(&format_->pb), "open a buffer");
    AVStream* stream = avformat_new_stream(format_, nullptr);
    stream->time_base = {1, kTicksPerMs * 1000};
    AVCodecParameters& video = *stream->codecpar;
    video.codec_type = AVMEDIA_TYPE_VIDEO;
    video.codec_id = AV_CODEC_ID_H264;
    video.width = encoding.width;
    video.height = encoding.height;
    video.extradata = static_cast<uint8_t*>(av_mallocz(parameter_sets.size() + AV_INPUT_BUFFER_PADDING_SIZE));
    video.extradata_size =
        parameter_sets.copy(reinterpret_cast<char*>(video.extradata), parameter_sets.size());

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

  // A null packet ends the fragment.
  void write(AVPacket* packet) { av::check(av_write_frame(format_, packet), "write a fragment"); }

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
  return std::string(Muxer(encoding, parameter_sets(encoding), 0).written());
}

std::string cmaf_fragment(const Media& media, Index index, const Encoding& encoding,
                          std::vector<std::string> frames) {
  // This init segment is dropped, so an avcC of only its version will do: it says that units have lengths.
  Muxer muxer(encoding, std::string_view("\1\0\0\0\0\0\0", 7), index);
  const size_t init_size = muxer.written().size();
  const uint64_t ticks = media.segment_ms * kTicksPerMs;
  const auto time_of = [&](size_t k) {
    return static_cast<int64_t>(index * ticks + k * ticks / frames.size());
  };
  const auto packet = av::own(av_packet_alloc());
  for (size_t k = 0; k < frames.size(); ++k) {
    packet->data = reinterpret_cast<uint8_t*>(frames[k].data());
    packet->size = frames[k].size();
    packet->pts = packet->dts = time_of(k);
    packet->duration = time_of(k + 1) - time_of(k);
    packet->flags = k == 0 ? AV_PKT_FLAG_KEY : 0;
    muxer.write(packet.get());
  }
  muxer.write(nullptr);
  return std::string(muxer.written().substr(init_size));
}

}  // namespace duelcast::h264
