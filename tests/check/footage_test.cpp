#include "check/footage.h"

#include "common/media/feed_size.h"
#include "common/media/h264/chunk.h"
#include "media/cuts.h"

namespace duelcast::check {
namespace {

constexpr Media kVideo{.codec = CodecKind::h264, .segment_ms = 500, .fps = 4};
constexpr Layout kGrid{kGridFocus, 0};

Cut cut_with(std::initializer_list<HostNumber> hosts, Index index) {
  std::vector<Bytes> chunks;
  for (const HostNumber host : hosts) chunks.push_back(Footage::of(kVideo).chunk(host, index, {}));
  return cut_of(kVideo, chunks, index);
}

std::string tracks_of(const Cut& cut, Layout layout) {
  return wire::encode(wire::decode<Segment>(mix_afresh(cut, layout).slice(1)).tracks);
}

TEST(Footage, OnlyTheRightHostsAtTheRightIndexPass) {
  Cut cut = cut_with({0, 1, 2, 3, 4, 5}, 16);
  cut.tiles[4].state = TileState::placeholder;
  const std::string tracks = tracks_of(cut, kGrid);
  verify_footage(kVideo, kGrid, cut.header, tracks);
  verify_footage(kVideo, {kBridgeFocus, 0}, cut.header, tracks_of(cut, {kBridgeFocus, 0}));

  const auto verifying = [&](const Media& media, const CutHeader& header, const std::string& shown) {
    return [=] { verify_footage(media, kGrid, header, shown); };
  };
  EXPECT_THAT(verifying(kVideo, cut.header, tracks_of(cut_with({0, 1, 2, 3, 5, 4}, 16), kGrid)),
              is_refused(Code::malformed, "seat 4 does not show host 4"));
  EXPECT_THAT(verifying(kVideo, cut_with({0, 1}, 17).header, tracks),
              is_refused(Code::malformed, "its index"));
  EXPECT_THAT(verifying({.codec = CodecKind::h264, .segment_ms = 500}, cut.header, tracks),
              is_refused(Code::malformed, "frames"));
  EXPECT_THROW(verifying(kVideo, cut.header, tracks.substr(0, tracks.size() / 2))(), Refusal);
}

TEST(Footage, ASmallerFeedCostsLessToDecode) {
  const Bytes small = Footage::of(kVideo).chunk(0, 0, feed_size_for(kVideo, 0));
  EXPECT_EQ(h264::pixels_in(small.view()), 2 * 288 * 512);
  EXPECT_LE(small.size(), kVideo.segment_budget(1));
  const Codec& codec = *find_codec(kVideo);
  const Duration sound = codec.decode_cost(cut_of(kVideo, {}));
  EXPECT_LT((codec.decode_cost(cut_of(kVideo, {small})) - sound) * 3,
            codec.decode_cost(cut_with({0}, 0)) - sound);
}

}  // namespace
}  // namespace duelcast::check
