// Ownership and errors for FFmpeg's C interface.
#pragma once

#include <memory>
#include <mutex>
#include <string_view>

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/opt.h>
#include <libswresample/swresample.h>
#include <libswscale/swscale.h>
}

#include "base/error.h"

namespace duelcast::av {

struct Free {
  void operator()(AVCodecContext* context) const { avcodec_free_context(&context); }
  void operator()(AVCodecParserContext* parser) const { av_parser_close(parser); }
  void operator()(AVFormatContext* format) const { avformat_close_input(&format); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(SwrContext* resampler) const { swr_free(&resampler); }
  void operator()(SwsContext* scaler) const { sws_freeContext(scaler); }
};

template <class T>
using Ptr = std::unique_ptr<T, Free>;

template <class T>
Ptr<T> own(T* allocated) {
  if (allocated == nullptr) throw std::bad_alloc();
  return Ptr<T>(allocated);
}

// A host's damage is reported to that host, and must not fill a node's log.
inline void silence_log() {
  static std::once_flag silenced;
  std::call_once(silenced, av_log_set_level, AV_LOG_FATAL);
}

// Passes a result on, or throws Refusal(malformed) for an error. A lack of memory says nothing about the
// input, so it must not become a placeholder that other mixers would not show.
inline int check(int result, std::string_view doing) {
  if (result >= 0) return result;
  if (result == AVERROR(ENOMEM)) throw std::bad_alloc();
  char cause[AV_ERROR_MAX_STRING_SIZE];
  av_strerror(result, cause, sizeof cause);
  throw Refusal(Code::malformed, "cannot " + std::string(doing) + ": " + cause);
}

}  // namespace duelcast::av
