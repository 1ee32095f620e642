#include "common/media/h264/chunk.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/wire.h"
#include "common/media/h264/conversion.h"
#include "common/media/h264/ffmpeg.h"
#include "common/media/sound/host_track.h"
#include "common/media/tracks.h"

namespace duelcast::h264 {
namespace {

constexpr int kMinSide = 16;
constexpr int kMaxSide = 1280;
constexpr int kMaxPixels = 720 * 1280;
// Slices may overlap, so their number bounds the work of decoding a frame.
constexpr size_t kMaxSlices = 16;
constexpr std::string_view kStartCode("\0\0\1", 3);
constexpr int kSliceUnit = 1;
constexpr int kIdrUnit = 5;
constexpr int kSpsUnit = 7;

void require(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::malformed, problem);
}

av::Ptr<AVCodecContext> quiet_context() {
  av::silence_log();
  return av::own(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)));
}

av::Ptr<AVPacket> padded_packet(std::string_view frame) {
  auto packet = av::own(av_packet_alloc());
  av::check(av_new_packet(packet.get(), frame.size()), "hold a frame");
  frame.copy(reinterpret_cast<char*>(packet->data), frame.size());
  return packet;
}

std::vector<std::string_view> units_of_type(std::string_view frame, int type) {
  std::vector<std::string_view> units;
  for (size_t at = frame.find(kStartCode); at != std::string_view::npos;) {
    const size_t begin = at + kStartCode.size();
    at = frame.find(kStartCode, begin);
    const std::string_view unit = frame.substr(begin, at - begin);
    if (!unit.empty() && (unit[0] & 0x1f) == type)
      units.push_back(unit.substr(0, unit.find_last_not_of('\0') + 1));
  }
  return units;
}

// Its first macroblock is number 0.
bool begins_picture(std::string_view slice) { return slice.size() > 1 && (slice[1] & 0x80) != 0; }

// With a single SPS, the size that the first frame claims holds for them all.
void check_units(const std::vector<std::string_view>& frames) {
  const auto first = units_of_type(frames[0], kSpsUnit);
  require(!first.empty() && !units_of_type(frames[0], kIdrUnit).empty(),
          "a chunk must start with an SPS, a PPS and an IDR frame, in Annex B");
  for (const std::string_view frame : frames) {
    require(
        frame.starts_with(kStartCode) || (frame.starts_with('\0') && frame.substr(1).starts_with(kStartCode)),
        "a frame must begin with a start code");
    auto slices = units_of_type(frame, kSliceUnit);
    std::ranges::copy(units_of_type(frame, kIdrUnit), std::back_inserter(slices));
    require(slices.size() <= kMaxSlices, "a frame may have 16 slices at most");
    require(std::ranges::count_if(slices, begins_picture) == 1,
            "each frame must hold one whole picture, with any headers before it");
    for (const std::string_view sps : units_of_type(frame, kSpsUnit)) {
      require(sps == first[0], "the SPS must not change within a chunk");
    }
  }
}

av::Ptr<AVCodecParserContext> parse_headers(std::string_view first_frame) {
  auto parser = av::own(av_parser_init(AV_CODEC_ID_H264));
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  const auto packet = padded_packet(first_frame);
  uint8_t* parsed = nullptr;
  int parsed_size = 0;
  av_parser_parse2(parser.get(), quiet_context().get(), &parsed, &parsed_size, packet->data, packet->size, 0,
                   0, 0);
  return parser;
}

void check_format(std::string_view first_frame) {
  const auto parser = parse_headers(first_frame);
  require(parser->width > 0, "the chunk's SPS, PPS or first slice header is damaged");
  if (std::min(parser->width, parser->height) < kMinSide ||
      std::max(parser->coded_width, parser->coded_height) > kMaxSide ||
      parser->coded_width * parser->coded_height > kMaxPixels) {
    throw Refusal(Code::malformed,
                  fmt::format("the picture is {}x{}: send from 16x16 up to 720x1280 or 1280x720",
                              parser->width, parser->height));
  }
  require(parser->format == AV_PIX_FMT_YUV420P, "the picture must be 8-bit 4:2:0");
  require(parser->picture_structure == AV_PICTURE_STRUCTURE_FRAME,
          "the picture is interlaced as separate fields: send whole frames");
}

// Older battles keep their bytes: they take every picture as it comes.
bool converts(const Media& media) { return media.codec_version >= 3; }

av::Ptr<AVCodecContext> open_decoder(const Media& media) {
  auto decoder = quiet_context();
  // Otherwise it guesses how far frames are reordered if the SPS does not say, and drops some while it
  // learns.
  if (converts(media)) decoder->strict_std_compliance = FF_COMPLIANCE_STRICT;
  decoder->thread_count = 1;
  decoder->flags |= AV_CODEC_FLAG_BITEXACT | AV_CODEC_FLAG_UNALIGNED;
  decoder->err_recognition = AV_EF_EXPLODE | AV_EF_BITSTREAM | AV_EF_BUFFER | AV_EF_CAREFUL;
  av::check(avcodec_open2(decoder.get(), nullptr, nullptr), "open a decoder");
  return decoder;
}

Form form_of(const Media& media, const AVFrame& frame) {
  if (!converts(media)) {
    require(frame.interlaced_frame == 0, "a frame is interlaced");
    return {};
  }
  const AVRational given = frame.sample_aspect_ratio;
  const AVRational pixel = given.num > 0 && given.den > 0 ? given : AVRational{1, 1};
  return {.full_range = frame.color_range == AVCOL_RANGE_JPEG,
          .bt601 = frame.colorspace == AVCOL_SPC_BT470BG || frame.colorspace == AVCOL_SPC_SMPTE170M,
          .interlaced = frame.interlaced_frame != 0,
          .pixel_width = pixel.num,
          .pixel_height = pixel.den};
}

Picture picture_of(av::Ptr<AVFrame> frame) {
  require(frame->decode_error_flags == 0 && (frame->flags & AV_FRAME_FLAG_CORRUPT) == 0,
          "a frame is damaged");
  Picture picture;
  for (int i = 0; i < 3; ++i) {
    const int step = i == 0 ? 1 : 2;
    picture.planes[i] = {frame->data[i], frame->linesize[i], frame->width / step, frame->height / step};
  }
  picture.owner = std::move(frame);
  return picture;
}

}  // namespace

Bytes make_chunk(const Media& media, const Clip& pictures, const sound::Samples& sound) {
  std::vector<Track> tracks(1);
  if (!sound.empty()) tracks.push_back({TrackKind::sound, sound::make_host_track(sound)});
  Encoding encoding{pictures.at(0).width(), pictures[0].height(), media.fps, Packing::chunk};
  Bytes chunk;
  // A host's picture will be encoded a second time, so it starts fine.
  for (const int finest : {18, 38, 51}) {
    encoding.finest = finest;
    tracks[0].data = Bytes(wire::encode(encode(encoding, pictures.size(), media.segment_budget(kRungs - 1),
                                               [&](size_t k) { return pictures[k]; })));
    chunk = Bytes(wire::encode(tracks));
    if (chunk.size() <= media.max_chunk_bytes()) break;
  }
  return chunk;
}

size_t pixels_in(std::string_view chunk) {
  try {
    const auto frames = wire::decode<std::vector<std::string_view>>(video_track(chunk));
    if (frames.empty()) return 0;
    const auto parser = parse_headers(frames[0]);
    return frames.size() * parser->width * parser->height;
  } catch (const Refusal&) {
    return 0;
  }
}

std::vector<std::string_view> read_frames(const Media& media, std::string_view track) {
  const auto count = wire::decode<uint64_t>(track);
  const uint64_t most = 2 * media.first_frame(1) + 2;
  if (count == 0 || count > most) {
    throw Refusal(Code::malformed, fmt::format("the chunk has {} frames: send 1 to {}", count, most));
  }
  auto frames = wire::decode<std::vector<std::string_view>>(track);
  check_units(frames);
  check_format(frames[0]);
  return frames;
}

void decode_chunk(const Media& media, std::string_view chunk, size_t shown, bool held,
                  const std::function<void(const Picture&)>& take) {
  const auto frames = read_frames(media, video_track(chunk));
  const size_t kept = held ? 1 : std::min(shown, frames.size());
  const auto decoder = open_decoder(media);
  size_t taken = 0;
  size_t decoded = 0;
  for (size_t sent = 0; sent <= frames.size(); ++sent) {
    // The last round drains the decoder.
    const auto packet = sent < frames.size() ? padded_packet(frames[sent]) : nullptr;
    av::check(avcodec_send_packet(decoder.get(), packet.get()), "decode a frame");
    while (true) {
      auto frame = av::own(av_frame_alloc());
      const int result = avcodec_receive_frame(decoder.get(), frame.get());
      if (result == AVERROR(EAGAIN) || result == AVERROR_EOF) break;
      av::check(result, "decode a frame");
      const Form form = form_of(media, *frame);
      const Picture picture = picture_of(std::move(frame));
      if (decoded++ != (held ? frames.size() - 1 : taken * frames.size() / kept)) continue;
      ++taken;
      take(converted(picture, form));
    }
  }
  require(decoded == frames.size(), "a frame gave no picture");
}

}  // namespace duelcast::h264
