#include "common/media/h264/logo.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>

#include "common/media/h264/ensure.h"
#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/paint.h"

namespace duelcast::h264 {
namespace {

av::Ptr<AVFrame> decode(std::string_view png) {
  av::silence_log();
  const auto decoder = av::own(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_PNG)));
  decoder->max_pixels = Logo::kLongestSide * Logo::kLongestSide;
  const auto packet = av::own(av_packet_alloc());
  auto frame = av::own(av_frame_alloc());
  av::check(av_new_packet(packet.get(), static_cast<int>(png.size())), "read the logo");
  std::memcpy(packet->data, png.data(), png.size());
  constexpr std::string_view kReading = "read the logo as a PNG file of 256x256 at most";
  av::check(avcodec_open2(decoder.get(), nullptr, nullptr), kReading);
  av::check(avcodec_send_packet(decoder.get(), packet.get()), kReading);
  av::check(avcodec_receive_frame(decoder.get(), frame.get()), kReading);
  av::check(std::max(frame->width, frame->height) <= Logo::kLongestSide ? 0 : AVERROR(EINVAL), kReading);
  return frame;
}

// The mean colour of a part, and how much it covers in 255ths.
std::pair<Colour, int> mean_of(const Logo& logo, int column, int row, int columns, int rows) {
  const int left = column * logo.width / columns;
  const int top = row * logo.height / rows;
  const int right = std::max(left + 1, (column + 1) * logo.width / columns);
  const int bottom = std::max(top + 1, (row + 1) * logo.height / rows);
  std::array<int64_t, 3> sum{};
  int64_t cover = 0;
  for (int y = top; y < bottom; ++y) {
    for (int x = left; x < right; ++x) {
      const auto& pixel = logo.rgba[y * logo.width + x];
      for (size_t channel = 0; channel < sum.size(); ++channel) sum[channel] += pixel[channel] * pixel[3];
      cover += pixel[3];
    }
  }
  if (cover == 0) return {kBlack, 0};
  const auto mean = [&](size_t channel) { return static_cast<int>(sum[channel] / cover); };
  return {rgb(mean(0), mean(1), mean(2)), cover / ((right - left) * (bottom - top))};
}

}  // namespace

Logo Logo::read(std::string_view png) {
  const auto frame = decode(png);
  const auto rgba = av::own(av_frame_alloc());
  const av::Ptr<SwsContext> scaler(sws_getContext(
      frame->width, frame->height, static_cast<AVPixelFormat>(frame->format), frame->width, frame->height,
      AV_PIX_FMT_RGBA, SWS_POINT | SWS_BITEXACT | SWS_ACCURATE_RND, nullptr, nullptr, nullptr));
  ensure(scaler != nullptr, "cannot convert the logo's colours");
  av::check(sws_scale_frame(scaler.get(), rgba.get(), frame.get()), "convert the logo");
  Logo logo{frame->width, frame->height};
  logo.rgba.resize(logo.width * logo.height);
  for (int y = 0; y < logo.height; ++y)
    std::memcpy(&logo.rgba[y * logo.width], rgba->data[0] + y * rgba->linesize[0], 4 * logo.width);
  return logo;
}

std::shared_ptr<const Logo> Logo::cached(std::string_view png) {
  // Up to 34 MB.
  constexpr size_t kMostCached = 128;
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<const Logo>, std::less<>> logos;
  const std::scoped_lock lock(mutex);
  if (const auto found = logos.find(png); found != logos.end()) return found->second;
  if (logos.size() == kMostCached) logos.clear();
  return logos.emplace(png, std::make_shared<Logo>(read(png))).first->second;
}

int Logo::draw(const Picture& box) const {
  const int wide = std::clamp(even(box.height() * width / height), 2, box.width());
  const int high = std::clamp(even(box.width() * height / width), 2, box.height());
  const Picture place = box.part({0, even((box.height() - high) / 2), wide, high});
  for (size_t number = 0; number < place.planes.size(); ++number) {
    const Plane& plane = place.planes[number];
    for (int y = 0; y < plane.height; ++y) {
      for (int x = 0; x < plane.width; ++x) {
        const auto [colour, cover] = mean_of(*this, x, y, plane.width, plane.height);
        plane.row(y)[x] = covered(plane.row(y)[x], colour[number], cover);
      }
    }
  }
  return wide;
}

}  // namespace duelcast::h264
