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
  void operator()(AVIOContext* reader) const {
    av_freep(static_cast<void*>(&reader->buffer));
    avio_context_free(&reader);
  }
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

inline std::string cause_of(int error) {
  char cause[AV_ERROR_MAX_STRING_SIZE];
  av_strerror(error, cause, sizeof cause);
  return cause;
}

// Passes a result on, or throws Refusal(malformed) for an error. A lack of memory says nothing about the
// input, so it must not become a placeholder that other mixers would not show.
inline int check(int result, std::string_view doing) {
  if (result >= 0) return result;
  if (result == AVERROR(ENOMEM)) throw std::bad_alloc();
  throw Refusal(Code::malformed, "cannot " + std::string(doing) + ": " + cause_of(result));
}

// For a loop that reads packets or frames: whether it got one. An error is not the end, and throws.
inline bool got(int result, std::string_view doing) {
  return result != AVERROR_EOF && result != AVERROR(EAGAIN) && check(result, doing) >= 0;
}

}  // namespace duelcast::av
