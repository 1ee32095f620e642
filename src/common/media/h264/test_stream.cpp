#include "common/media/h264/test_stream.h"

#include <span>

#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/stream_chunk.h"

namespace duelcast::h264 {

TestStream::TestStream(size_t count, const FrameSource& source, int fps, const std::string& options)
    : order(count) {
  av::silence_log();
  const auto x264 = av::own(avcodec_alloc_context3(avcodec_find_encoder_by_name("libx264")));
  const auto frame = av::own(av_frame_alloc());
  const Rect bounds = source(0).bounds();
  frame->width = x264->width = bounds.width;
  frame->height = x264->height = bounds.height;
  frame->format = x264->pix_fmt = AV_PIX_FMT_YUV420P;
  x264->time_base = {1, fps};
  x264->thread_count = 1;
  av::check(av_opt_set(x264->priv_data, "preset", "veryfast", 0), "set up x264");
  av::check(av_opt_set(x264->priv_data, "x264-params", options.c_str(), 0), "set up x264");
  av::check(avcodec_open2(x264.get(), nullptr, nullptr), "open x264");
  const auto packet = av::own(av_packet_alloc());
  for (size_t k = 0; k <= count; ++k) {
    const Picture picture = k < count ? source(k) : Picture();
    for (size_t i = 0; i < picture.planes.size(); ++i) {
      frame->data[i] = picture.planes[i].data;
      frame->linesize[i] = picture.planes[i].stride;
    }
    frame->pts = static_cast<int64_t>(k);
    av::check(avcodec_send_frame(x264.get(), k < count ? frame.get() : nullptr), "encode a frame");
    while (av::got(avcodec_receive_packet(x264.get(), packet.get()), "encode a frame")) {
      order.at(packet->pts) = frames.size();
      frames.emplace_back(packet->data, packet->data + packet->size);
    }
  }
}

std::vector<Bytes> TestStream::chunks(const Media& media, const std::function<Bytes(Index)>& sound) const {
  std::vector<Bytes> all;
  for (size_t sent = 0; media.first_frame(all.size() + 1) <= order.size();) {
    const auto numbers = std::span(order).subspan(media.first_frame(all.size()), media.frames_in(all.size()));
    const size_t first = std::exchange(sent, std::max(sent, std::ranges::max(numbers) + 1));
    const auto own = std::span(frames).subspan(first, sent - first);
    std::vector<uint64_t> shown;
    for (const size_t number : numbers) shown.push_back(sent - 1 - number);
    all.push_back(make_stream_chunk({own.begin(), own.end()}, shown, sound ? sound(all.size()) : Bytes()));
  }
  return all;
}

Tile tile_of_stream(const Media& media, const std::vector<Bytes>& chunks, size_t number) {
  Tile tile{.state = TileState::live, .chunk = chunks.at(number)};
  for (bool needs = link_of(media, tile.chunk.view()).follows; needs && number > 0;) {
    tile.earlier.insert(tile.earlier.begin(), chunks[--number]);
    needs = !link_of(media, chunks[number].view()).has_key;
  }
  return tile;
}

}  // namespace duelcast::h264
