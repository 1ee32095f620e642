// While a fleet upgrades, old and new mixers make the segments of one battle, and nothing compares them. The
// hashes here are those of 0.10.0, and must never change.
#include <set>

#include "base/hash.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/cmaf.h"
#include "common/media/h264/golden.h"
#include "common/media/h264/scaler.h"
#include "common/media/h264/test_picture.h"
#include "common/media/synthetic/frames.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

constexpr Media kVersion6{.codec = CodecKind::h264, .codec_version = 6};
constexpr std::array kAllEfforts{Effort::lean, Effort::standard, Effort::high};

class Version6 : public testing::Test {
 protected:
  // With a `grain`, every frame is new noise of that size.
  static Cut battle_of(const Media& media, size_t hosts, int grain = 0) {
    const std::array names = {"Alexandria Montgomery", "王小明", "محمد عبد الرحمن", "Zoë 🎤", "Зоя", "สมชาย"};
    Cut cut = cut_of(media, std::vector<Bytes>(hosts), 8);
    for (size_t seat = 0; seat < hosts; ++seat) {
      Clip pictures;
      for (size_t k = 0; k < std::min<size_t>(media.frames_in(0), 7); ++k) {
        pictures.push_back(test_picture(96, 160, seat, k));
        if (grain > 0) stretch(noise(96 / grain, 160 / grain, 8 * k + seat), pictures.back());
      }
      auto tracks = wire::decode<std::vector<Track>>(make_chunk(kVersion6, pictures));
      tracks.push_back({TrackKind::sound, opus_noise()});
      cut.tiles[seat] = {TileState::live, names[seat], Bytes(wire::encode(tracks))};
      cut.header.counts[seat] = 68'359 - 9'876 * seat;
      cut.bars.push_back(200 - 30 * seat);
    }
    cut.effort = Effort::lean;
    return cut;
  }

  void add(const Bytes& bytes) { hash = hash64(bytes.view(), hash); }
  // A picture and a bridge, upright and sideways.
  void add_views(const Cut& cut) {
    for (const Layout layout :
         {Layout{kGridFocus, 1}, {kLeaderFocus, 4}, {kBridgeFocus, 1}, {kBridgeFocus, 4}})
      add(mix_afresh(cut, layout));
  }
  // A whole group, with a clock that runs and a score that rises.
  void add_chain(Cut cut, Layout layout) {
    Chain chain;
    for (cut.header.index = 0; cut.header.index < cut.media.group(); ++cut.header.index) {
      --cut.header.countdown;
      cut.header.counts[cut.header.index % 2] += 1'111;
      try {
        add(make_segment(*find_codec(cut.media)->open(std::make_shared<Cut>(cut)), cut, layout.chain(),
                         &chain));
      } catch (const Refusal& refusal) {
        // Every mixer must also give up a chain at the same index.
        return add(Bytes(std::string(refusal.what())));
      }
    }
  }

  uint64_t hash = 0;
};

TEST_F(Version6, KeepsItsInitSegments) {
  for (const uint8_t fps : {4, 30, 60}) {
    Media media = kVersion6;
    media.fps = fps;
    for (Size size = 0; size < kSizes; ++size) add(find_codec(media)->init_segment(media, size));
  }
  add(Bytes(cmaf_sound_init()));
  EXPECT_EQ(hash, 15369536400436952554U);
}

TEST_F(Version6, KeepsItsPlainSegmentsAtEverySizeAndEffort) {
  Cut cut = battle_of(kVersion6, 3);
  for (const Effort effort : kAllEfforts) {
    cut.effort = effort;
    for (Size size = 0; size < kSizes; ++size) add(mix_afresh(cut, {kGridFocus, size}));
  }
  EXPECT_EQ(hash, 12083507945936675524U);
}

TEST_F(Version6, KeepsEveryFocusAndStateOfATile) {
  Cut cut = battle_of(kVersion6, 5);
  cut.tiles[1].state = TileState::held;
  cut.tiles[2].state = TileState::blanked;
  cut.tiles[3].state = TileState::placeholder;
  cut.tiles[4].muted = true;
  for (Focus focus = 0; focus < kFocuses; ++focus)
    add(mix_afresh(cut, {focus, static_cast<Size>(focus % 2 * kRungs)}));
  add(mix_afresh(battle_of(kVersion6, 2), {seat_focus(1), 1}));
  EXPECT_EQ(hash, 4968440361178678355U);
}

TEST_F(Version6, KeepsItsChainsOfCalmAndBusyHosts) {
  for (const int grain : {0, 8, 2}) {
    Cut cut = battle_of(kVersion6, 6, grain);
    for (const Effort effort : kAllEfforts) {
      cut.effort = effort;
      add_chain(cut, {kGridFocus, static_cast<Size>(grain == 8 ? 1 : 0)});
    }
  }
  EXPECT_EQ(hash, 4736424898862958070U);
}

TEST_F(Version6, KeepsItsOtherLengthsAndFrameRates) {
  for (const auto& [segment_ms, fps] : {std::pair<uint16_t, uint8_t>{250, 4}, {450, 60}, {1000, 10}}) {
    Cut cut =
        battle_of({.codec = CodecKind::h264, .codec_version = 6, .segment_ms = segment_ms, .fps = fps}, 2);
    for (const Effort effort : kAllEfforts) {
      cut.effort = effort;
      for (cut.header.index = 0; cut.header.index < 2; ++cut.header.index)
        add(mix_afresh(cut, {kGridFocus, 0}));
      add_chain(cut, {kGridFocus, 0});
    }
  }
  EXPECT_EQ(hash, 5515783550752922842U);
}

TEST_F(Version6, KeepsItsThinRungs) {
  Cut cut = battle_of(kVersion6, 6, 8);
  for (const uint32_t bits_per_s : {100'000, 150'000, 300'000}) {
    cut.media.rung_bits_per_s.fill(bits_per_s);
    for (const Effort effort : {Effort::lean, Effort::standard}) {
      cut.effort = effort;
      for (const Size size : {0, 2, 7}) add(mix_afresh(cut, {kGridFocus, size}));
      add_chain(cut, {kGridFocus, 0});
    }
  }
  EXPECT_EQ(hash, 7108355016681188692U);
}

TEST_F(Version6, KeepsTheLastStepsOfItsThinnestChains) {
  Cut cut = battle_of(kVersion6, 6);
  cut.media.rung_bits_per_s.fill(100'000);
  add_chain(cut, {kGridFocus, 7});
  EXPECT_EQ(hash, 12052849503617015759U);
}

TEST_F(Version6, KeepsItsBridges) {
  Cut cut = battle_of(kVersion6, 6);
  cut.header.counts[2] = uint64_t{1} << 60U;
  for (const uint32_t bits_per_s : {100'000, 300'000, 600'000, 2'500'000}) {
    cut.media.rung_bits_per_s.fill(bits_per_s);
    for (Size size = 0; size < kSizes; ++size) add(mix_afresh(cut, {kBridgeFocus, size}));
  }
  EXPECT_EQ(hash, 5761485092150781259U);
}

TEST_F(Version6, KeepsItsClocksAndBanners) {
  Cut cut = battle_of(kVersion6, 2);
  cut.header.countdown = 20;
  for (const Phase phase : {Phase::voting, Phase::counting}) {
    cut.header.phase = phase;
    for (const uint8_t flags :
         {CutHeader::kStale, CutHeader::kClockStopped, CutHeader::kLobby, CutHeader::kOvertime}) {
      cut.header.flags = flags;
      add_views(cut);
    }
  }
  cut.banner = "Double points";
  add_views(cut);
  EXPECT_EQ(hash, 6158672101676194566U);
}

TEST_F(Version6, KeepsItsResultsAndForfeitsOfHostsAndTeams) {
  const Cut whole = battle_of(kVersion6, 4);
  // Those who cannot win, and whether the first host has left her seat.
  for (const auto& [out, gone] :
       {std::pair<HostSet, bool>{0, false}, {0, true}, {1, true}, {5, false}, {5, true}, {15, false}}) {
    for (const auto& teams : {std::vector<Team>(), std::vector<Team>{{"Red", 5}, {"Blue", 10}}}) {
      for (const Phase phase : {Phase::voting, Phase::result}) {
        Cut cut = whole;
        cut.removed = out;
        cut.teams = teams;
        cut.header.phase = phase;
        if (gone) cut.header.seating[0] = kNoHost;
        if (phase == Phase::result) cut.winners = in_front(cut.header.counts, ~out, teams);
        cut.name_absent([](HostNumber /*host*/) { return "Gone"; });
        add_views(cut);
      }
    }
  }
  EXPECT_EQ(hash, 8758941295009466314U);
}

TEST_F(Version6, KeepsItsTiesAndResultsInDoubt) {
  Cut cut = battle_of(kVersion6, 2);
  for (const uint64_t points : {0, 500}) {
    cut.header.counts = {points, points};
    add_views(cut);
  }
  cut.header.phase = Phase::result;
  cut.winners = 3;
  add_views(cut);
  cut.header.counts = {5'000, 500};
  cut.winners = 1;
  for (const uint8_t flags : {CutHeader::kLast, CutHeader::kCapped, CutHeader::kForced, CutHeader::kLost}) {
    cut.header.flags = flags;
    add_views(cut);
  }
  EXPECT_EQ(hash, 15941813176942472080U);
}

TEST_F(Version6, KeepsItsStyles) {
  Cut cut = battle_of(kVersion6, 2, 8);
  cut.style = {.top_percent = 10,
               .tile_shape = 750,
               .colours = {0xff2d55, 0x20d5ec},
               .background = 0x160a24,
               .words = {{"leads by {}", "领先{}"}},
               .logo = small_logo()};
  for (const Style::Panel panel : {Style::Panel::cards, Style::Panel::strip}) {
    cut.style.panel = panel;
    for (const uint32_t bits_per_s : {100'000, 600'000}) {
      cut.media.rung_bits_per_s.fill(bits_per_s);
      for (const Effort effort : {Effort::lean, Effort::standard}) {
        cut.effort = effort;
        add_views(cut);
        add_chain(cut, {kGridFocus, 0});
      }
    }
  }
  EXPECT_EQ(hash, 16191813088720595208U);
}

TEST_F(Version6, KeepsItsSound) {
  for (const uint32_t bits_per_s : {100'000, 300'000, 600'000}) {
    Cut cut = battle_of(kVersion6, 3);
    cut.media.rung_bits_per_s[0] = bits_per_s;
    std::set<std::string> sounds;
    for (Seat muted = 0; muted <= 3; ++muted) {
      const Bytes sound(cmaf_sound_fragment(cut));
      add(sound);
      sounds.emplace(sound.view());
      cut.tiles[muted].muted = true;
    }
    EXPECT_EQ(sounds.size(), 4);
  }
  EXPECT_EQ(hash, 5330712261662118268U);
}

TEST_F(Version6, KeepsItsSyntheticSegmentsAndThoseOfVersion5) {
  for (const uint16_t version : {5, 6}) {
    hash = 0;
    for (const Media& media :
         {Media{.codec_version = version}, Media{.codec_version = version,
                                           .segment_ms = 500,
                                           .fps = 8,
                                           .rung_bits_per_s = {10'000, 15'000, 20'000, 40'000}}}) {
      Cut cut = cut_of(media, std::vector<Bytes>(kSeats));
      for (Seat seat = 0; seat < kSeats; ++seat) {
        cut.tiles[seat].state = static_cast<TileState>(seat % 4);
        cut.tiles[seat].chunk = synthetic::make_chunk(media, seat, 0, media.frames_in(0), 1).chunk;
      }
      add_views(cut);
      add_chain(cut, {seat_focus(0), 3});
    }
    EXPECT_EQ(hash, 7813063461504787657U);
  }
}

}  // namespace
}  // namespace duelcast::h264
