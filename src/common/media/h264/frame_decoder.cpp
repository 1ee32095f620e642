#include "common/media/h264/frame_decoder.h"

#include <cstring>

#include "common/media/h264/sei.h"

extern "C" {
#include <libavutil/imgutils.h>
}

namespace duelcast::h264 {
namespace {

av::Ptr<AVCodecContext> quiet_context() {
  av::silence_log();
  return av::own(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)));
}

// All of a frame that FFmpeg gets to see.
av::Ptr<AVPacket> packet_of(const Units& units) {
  std::string kept;
  bool timed = false;
  for (const std::string_view unit : units) {
    const int type = type_of(unit);
    if (type == kSliceUnit || type == kIdrUnit || type == kSpsUnit || type == kPpsUnit) {
      kept.append(kStartCode).append(unit);
    } else if (const auto timing = type == kSeiUnit && !timed ? timing_unit(unit) : std::nullopt) {
      kept.append(kStartCode).append(*timing);
      timed = true;
    }
  }
  auto packet = av::own(av_packet_alloc());
  av::check(av_new_packet(packet.get(), kept.size()), "hold a frame");
  kept.copy(reinterpret_cast<char*>(packet->data), kept.size());
  return packet;
}

// FFmpeg may read damaged headers in its own way, and its reading is what bounds its work.
Headers headers_by_ffmpeg(const Units& keyframe) {
  auto parser = av::own(av_parser_init(AV_CODEC_ID_H264));
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  const auto packet = packet_of(keyframe);
  uint8_t* parsed = nullptr;
  int parsed_size = 0;
  av_parser_parse2(parser.get(), quiet_context().get(), &parsed, &parsed_size, packet->data, packet->size, 0,
                   0, 0);
  return {parser->width,
          parser->height,
          parser->coded_width,
          parser->coded_height,
          parser->format == AV_PIX_FMT_YUV420P,
          parser->picture_structure != AV_PICTURE_STRUCTURE_FRAME};
}

Form form_of(const AVFrame& frame) {
  const AVRational given = frame.sample_aspect_ratio;
  const AVRational pixel = given.num > 0 && given.den > 0 ? given : AVRational{1, 1};
  return {.full_range = frame.color_range == AVCOL_RANGE_JPEG,
          .bt601 = frame.colorspace == AVCOL_SPC_BT470BG || frame.colorspace == AVCOL_SPC_SMPTE170M,
          .interlaced = frame.interlaced_frame != 0,
          .pixel_width = pixel.num,
          .pixel_height = pixel.den};
}

Decoded decoded_from(av::Ptr<AVFrame> frame) {
  require(frame->decode_error_flags == 0 && (frame->flags & AV_FRAME_FLAG_CORRUPT) == 0,
          "a frame is damaged");
  Decoded decoded{.form = form_of(*frame)};
  for (int i = 0; i < 3; ++i) {
    const int step = i == 0 ? 1 : 2;
    decoded.picture.planes[i] = {frame->data[i], frame->linesize[i], frame->width / step,
                                 frame->height / step};
  }
  decoded.picture.owner = std::move(frame);
  return decoded;
}

}  // namespace

FrameDecoder::FrameDecoder(std::string_view keyframe, Order order, PictureRoom room)
    : order_(order), room_(std::move(room)), spare_(keyframe), context_(quiet_context()) {
  check_format(headers_by_ffmpeg(spare_.left_out_of(units_of(keyframe))));
  // Otherwise it guesses how far frames are reordered if the SPS does not say, and drops some while it
  // learns.
  if (order == Order::showing) context_->strict_std_compliance = FF_COMPLIANCE_STRICT;
  context_->thread_count = 1;
  context_->flags |= AV_CODEC_FLAG_BITEXACT | AV_CODEC_FLAG_UNALIGNED;
  context_->err_recognition = AV_EF_EXPLODE | AV_EF_BITSTREAM | AV_EF_BUFFER | AV_EF_CAREFUL;
  context_->opaque = this;
  if (room_) context_->get_buffer2 = get_buffer;
  av::check(avcodec_open2(context_.get(), nullptr, nullptr), "open a decoder");
}

int FrameDecoder::get_buffer(AVCodecContext* context, AVFrame* frame, int /*flags*/) {
  auto& self = *static_cast<FrameDecoder*>(context->opaque);
  try {
    return self.place(*frame);
  } catch (const std::bad_alloc&) {
    self.lacks_memory_ = true;
    return AVERROR(ENOMEM);
  }
}

int FrameDecoder::place(AVFrame& frame) {
  const auto format = static_cast<AVPixelFormat>(frame.format);
  int width = frame.width;
  int height = frame.height;
  avcodec_align_dimensions(context_.get(), &width, &height);
  const int bytes = av_image_get_buffer_size(format, width, height, kPictureAlignment);
  // FFmpeg may read a little beyond the last row.
  if (bytes < 0 || static_cast<size_t>(bytes) > kPictureBytes - 2 * kPictureAlignment)
    return AVERROR_INVALIDDATA;
  using Owner = std::shared_ptr<uint8_t[]>;
  auto owner = std::make_unique<Owner>(room_());
  uint8_t* pixels = owner->get();
  begun_.push_back(&frame);
  frame.buf[0] = av_buffer_create(
      pixels, bytes, [](void* kept, uint8_t* /*data*/) { delete static_cast<Owner*>(kept); }, owner.get(), 0);
  if (frame.buf[0] == nullptr) throw std::bad_alloc();
  std::ignore = owner.release();
  // Slices that overlap can leave a part of the picture unwritten, with no error. What the memory held
  // before differs between mixers, and may be another host's.
  std::memset(pixels, 0, bytes);
  av_image_fill_arrays(frame.data, frame.linesize, pixels, format, width, height, kPictureAlignment);
  return 0;
}

void FrameDecoder::decode(std::string_view frame, const Take& take) {
  Units units = spare_.left_out_of(units_of(frame));
  if (order_ == Order::showing) return send(packet_of(units).get(), take);
  if (std::exchange(has_begun_, true))
    std::erase_if(units, [](std::string_view unit) { return type_of(unit) == kSpsUnit; });
  send(packet_of(units).get(), [](const Decoded& /*shown*/) {});
  // FFmpeg makes up a picture for each frame that it finds missing.
  require(begun_.size() == 1 && begun_[0]->buf[0] != nullptr, "a frame is missing");
  auto own = av::own(av_frame_clone(begun_[0]));
  av::check(av_frame_apply_cropping(own.get(), AV_FRAME_CROP_UNALIGNED), "crop a frame");
  own->interlaced_frame = 0;
  take(decoded_from(std::move(own)));
}

void FrameDecoder::drain(const Take& take) { send(nullptr, take); }

void FrameDecoder::send(const AVPacket* packet, const Take& take) {
  const auto passed = [this](int result) { return lacks_memory_ ? AVERROR(ENOMEM) : result; };
  begun_.clear();
  av::check(passed(avcodec_send_packet(context_.get(), packet)), "decode a frame");
  while (true) {
    auto frame = av::own(av_frame_alloc());
    if (!av::got(passed(avcodec_receive_frame(context_.get(), frame.get())), "decode a frame")) return;
    take(decoded_from(std::move(frame)));
  }
}

}  // namespace duelcast::h264
