#include "decoders.h"

#include <gtest/gtest.h>
#include <wels/codec_api.h>

#include <boost/endian/conversion.hpp>

#include "common/media/h264/ffmpeg.h"

namespace duelcast::h264 {
namespace {

const uint8_t* bytes_at(const std::string& text, size_t at) {
  return reinterpret_cast<const uint8_t*>(&text[at]);
}

std::vector<std::string> in_annex_b(const std::string& parameter_sets, std::vector<std::string> frames) {
  for (std::string& frame : frames) {
    for (size_t at = 0, length = 0; at < frame.size(); at += 4 + length) {
      length = boost::endian::load_big_u32(bytes_at(frame, at));
      frame.replace(at, 4, "\0\0\0\1", 4);
    }
  }
  frames[0].insert(0, parameter_sets);
  return frames;
}

Picture copy_of(uint8_t* const* planes, int luma_stride, int chroma_stride, int width, int height) {
  return Picture{{Plane{planes[0], luma_stride, width, height},
                  Plane{planes[1], chroma_stride, width / 2, height / 2},
                  Plane{planes[2], chroma_stride, width / 2, height / 2}}}
      .copy();
}

}  // namespace

Clip decode_with_ffmpeg(const std::string& parameter_sets, const std::vector<std::string>& frames) {
  const auto decoder = av::own(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)));
  decoder->err_recognition = AV_EF_EXPLODE | AV_EF_BITSTREAM | AV_EF_BUFFER | AV_EF_CAREFUL | AV_EF_COMPLIANT;
  av::check(avcodec_open2(decoder.get(), nullptr, nullptr), "open a decoder");
  Clip pictures;
  for (const std::string& bytes : in_annex_b(parameter_sets, frames)) {
    const auto packet = av::own(av_packet_alloc());
    const auto frame = av::own(av_frame_alloc());
    av::check(av_new_packet(packet.get(), bytes.size()), "make a packet");
    std::ranges::copy(bytes, packet->data);
    av::check(avcodec_send_packet(decoder.get(), packet.get()), "decode");
    av::check(avcodec_receive_frame(decoder.get(), frame.get()), "decode at once");
    EXPECT_EQ(frame->decode_error_flags, 0);
    pictures.push_back(
        copy_of(frame->data, frame->linesize[0], frame->linesize[1], frame->width, frame->height));
  }
  return pictures;
}

Clip decode_with_openh264(const std::string& parameter_sets, const std::vector<std::string>& frames) {
  ISVCDecoder* made = nullptr;
  WelsCreateDecoder(&made);
  const std::unique_ptr<ISVCDecoder, decltype(&WelsDestroyDecoder)> decoder(made, WelsDestroyDecoder);
  const SDecodingParam settings{.eEcActiveIdc = ERROR_CON_DISABLE};
  EXPECT_EQ(decoder->Initialize(&settings), 0);
  Clip pictures;
  const auto take = [&](auto decode) {
    uint8_t* planes[3] = {};
    SBufferInfo output{};
    EXPECT_EQ(decode(planes, &output), dsErrorFree);
    const SSysMEMBuffer& shape = output.UsrData.sSystemBuffer;
    if (output.iBufferStatus == 1)
      pictures.push_back(copy_of(planes, shape.iStride[0], shape.iStride[1], shape.iWidth, shape.iHeight));
  };
  for (const std::string& bytes : in_annex_b(parameter_sets, frames))
    take([&](auto... out) { return decoder->DecodeFrameNoDelay(bytes_at(bytes, 0), bytes.size(), out...); });
  // In High profile it holds a picture back.
  if (pictures.size() < frames.size()) take([&](auto... out) { return decoder->FlushFrame(out...); });
  return pictures;
}

}  // namespace duelcast::h264
