#include "common/media/h264/still.h"

#include "common/media/h264/ffmpeg.h"
#include "common/media/sandbox/decoding.h"

namespace duelcast::h264 {
namespace {

constexpr int kQuantizer = 4;

// JPEG has the full range and the colours of BT.601.
av::Ptr<AVFrame> in_jpeg_colours(const Picture& picture) {
  auto frame = av::own(av_frame_alloc());
  frame->format = AV_PIX_FMT_YUVJ420P;
  // The colour planes of a picture with an odd side leave its last line out.
  frame->width = picture.width() / 2 * 2;
  frame->height = picture.height() / 2 * 2;
  av::check(av_frame_get_buffer(frame.get(), 0), "make a frame");
  const auto scaler =
      av::own(sws_getContext(frame->width, frame->height, AV_PIX_FMT_YUV420P, frame->width, frame->height,
                             AV_PIX_FMT_YUVJ420P, SWS_BILINEAR, nullptr, nullptr, nullptr));
  sws_setColorspaceDetails(scaler.get(), sws_getCoefficients(SWS_CS_ITU709), 0,
                           sws_getCoefficients(SWS_CS_ITU601), 1, 0, 1 << 16, 1 << 16);
  const auto& [y, u, v] = picture.planes;
  const std::array<const uint8_t*, 4> planes{y.data, u.data, v.data};
  const std::array<int, 4> strides{y.stride, u.stride, v.stride};
  av::check(
      sws_scale(scaler.get(), planes.data(), strides.data(), 0, frame->height, frame->data, frame->linesize),
      "convert a frame");
  return frame;
}

}  // namespace

Bytes still_of(const Media& media, const Bytes& chunk, std::vector<Bytes> earlier) {
  decoding::HostStream stream;
  const Tile tile{.state = TileState::held, .chunk = chunk, .earlier = std::move(earlier)};
  const auto frame = in_jpeg_colours(decoding::pictures_of(media, tile, 1, stream, 0)[0]);
  const auto encoder = av::own(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_MJPEG)));
  encoder->width = frame->width;
  encoder->height = frame->height;
  encoder->pix_fmt = AV_PIX_FMT_YUVJ420P;
  encoder->time_base = {1, 1};
  encoder->flags |= AV_CODEC_FLAG_QSCALE;
  frame->quality = kQuantizer * FF_QP2LAMBDA;
  const auto packet = av::own(av_packet_alloc());
  av::check(avcodec_open2(encoder.get(), nullptr, nullptr), "open the JPEG encoder");
  av::check(avcodec_send_frame(encoder.get(), frame.get()), "encode a still");
  av::check(avcodec_receive_packet(encoder.get(), packet.get()), "encode a still");
  return Bytes(std::string(reinterpret_cast<const char*>(packet->data), packet->size));
}

}  // namespace duelcast::h264
