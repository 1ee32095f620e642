#include "common/distortion.h"

#include <cmath>

#include "common/media/h264/scaler.h"
#include "ingest/media/demuxer.h"

namespace duelcast::bench {

using h264::Picture;
using h264::Rect;

void decode_file(const std::string& file, const std::function<void(const AVFrame&)>& take) {
  ingest::Demuxer demuxer(file);
  const AVStream& track = *demuxer.first_track(AVMEDIA_TYPE_VIDEO);
  const auto decoder = ingest::open_decoder(*track.codecpar, track.time_base);
  const auto frame = av::own(av_frame_alloc());
  while (const auto packet = demuxer.next()) {
    if (packet->stream_index != track.index) continue;
    av::check(avcodec_send_packet(decoder.get(), packet.get()), "decode a segment");
    while (av::got(avcodec_receive_frame(decoder.get(), frame.get()), "decode a segment")) take(*frame);
  }
}

JudgedTiles judged_tiles(const Cut& cut, Layout layout) {
  JudgedTiles judged{h264::drawn_tiles(cut, layout.plain()), {0, INT_MAX}};
  if (!judged.tiles.back().inset) return judged;
  judged.covered = judged.tiles.back().picture;
  judged.tiles.pop_back();
  return judged;
}

void Distortion::add(const AVFrame& shown, Picture camera, Rect tile, Rect covered) {
  const Rect place = fitted_in(tile, camera.bounds());
  while (camera.width() >= 2 * place.width && camera.height() >= 2 * place.height) camera = halved(camera);
  const Picture ideal = Picture::allocate(place.width, place.height);
  scale_to_fill(camera, ideal);
  for (int y = 0; y < place.height; ++y) {
    const uint8_t* row = shown.data[0] + (place.y + y) * shown.linesize[0] + place.x;
    const int width = place.y + y < covered.y ? place.width : std::clamp(covered.x - place.x, 0, place.width);
    for (int x = 0; x < width; ++x) {
      const int64_t error = row[x] - ideal.planes[0].row(y)[x];
      squares += error * error;
    }
    pixels += width;
  }
}

double Distortion::psnr_db() const {
  return 10 * std::log10(255.0 * 255 * static_cast<double>(pixels) / static_cast<double>(squares));
}

}  // namespace duelcast::bench
