// A feed's packets on their way through Uplink, to the recorder and to a listener, when her numbers change or
// packets are lost.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/files.h"
#include "ingest/webrtc/downlink.h"
#include "ingest/webrtc/octets.h"
#include "ingest/webrtc/recorder.h"
#include "ingest/webrtc/uplink.h"

namespace duelcast::test {
namespace {

using namespace std::string_literals;
using call::Codec, call::kPicture, call::kSound;
using webrtc::Rtp;
namespace rtcp = webrtc::rtcp;

webrtc::Agreement agreed(const std::string& client, webrtc::Purpose purpose) {
  return webrtc::negotiate(
      read_whole_file(std::string(DUELCAST_SOURCE_DIR) + "/tests/fixtures/offers/" + client + ".sdp"),
      {{"name", "password"}, "AB:CD", "192.0.2.1", 1938, purpose});
}

// She sends 50 frames a second, each of three slices and with one packet of sound.
class Rig {
 public:
  static constexpr int kGroup = 25;
  static constexpr Duration kFrame = 20ms;
  // It may change a packet, and says whether that arrives.
  using Change = std::function<bool(Rtp& rtp, call::Kind kind, int frame, int slice)>;

  static std::string slice_of(int frame, int slice) {
    return fmt::format("{}{}<{}.{}>", frame % kGroup == 0 ? '\x65' : '\x41', slice == 0 ? '\x88' : '\x12',
                       frame, slice);
  }

  void send_until(int end, const Change& change = {}) {
    for (; frame < end; ++frame, now += kFrame) {
      const auto send = [&](call::Kind kind, int slice, const std::string& payload) {
        const Codec codec = kind == kSound ? Codec::opus : Codec::h264;
        Rtp rtp{agreement.sent[kind]->types[static_cast<size_t>(codec)],
                slice == 2,
                sequences[kind]++,
                call::ticks_in(kind, frame * kFrame) - 50'000,
                7U + kind,
                {},
                payload};
        if (!change || change(rtp, kind, frame, slice)) unsent.push_back(webrtc::write_rtp(rtp, 0));
      };
      send(kSound, 0, fmt::format("\xf8[{}]", frame));
      if (frame % kGroup == 0) send(kPicture, -1, std::string{0x67} + "sps");
      for (int slice = 0; slice < 3; ++slice) send(kPicture, slice, slice_of(frame, slice));
      if (is_stalled) continue;
      for (const std::string& packet : std::exchange(unsent, {})) uplink.take(packet, now);
      uplink.report(now);
      recorder.look_after(now);
    }
  }

  // By her wall clock, her sound has reached that timestamp now.
  void report_sound(Duration place) {
    rtcp::SenderReport report{7, static_cast<uint64_t>(to_seconds(now.time_since_epoch()) * 0x1p32),
                              call::ticks_in(kSound, place) - 50'000};
    uplink.take(report, now);
  }

  // The time that the recorder has given that frame, if it has written all of it as one.
  std::optional<Duration> recorded(int number) const {
    std::string whole;
    for (int slice = 0; slice < 3; ++slice) whole += "\0\0\0\1"s + slice_of(number, slice);
    const size_t at = stream.find(whole);
    if (at == std::string::npos) return std::nullopt;
    const size_t time = stream.rfind("\0\0\1\xe0"s, at) + 9;
    const uint64_t ticks = uint64_t{webrtc::number_at(stream, time + 1, 2) >> 1U} << 15U |
                           webrtc::number_at(stream, time + 3, 2) >> 1U;
    return Duration(1s) * ticks / 90'000;
  }

  const webrtc::Agreement agreement = agreed("gstreamer", webrtc::Purpose::feed);
  const webrtc::Agreement listeners = agreed("chromium-call", webrtc::Purpose::call);
  Time now{1h};
  int frame = 0;
  std::array<uint16_t, 2> sequences{65'500, 65'400};
  bool is_stalled = false;
  std::vector<std::string> unsent;
  std::string stream;
  // The frame's number of each packet of sound that a listener gets, with that packet and the time that it is
  // due.
  struct Heard {
    uint16_t sequence;
    uint32_t timestamp;
    Time due;
  };
  std::map<int, Heard> heard;
  int reports_wanted = 0;

 private:
  void pass_on(const call::Packet& packet) {
    recorder.take(packet, now);
    due_ = clock_.take(packet, now);
    if (packet.codec == Codec::opus) downlink_.play(0, 1, packet, now);
  }
  void hear(const std::string& packet) {
    const Rtp rtp = *webrtc::read_rtp(packet, 0);
    heard[std::stoi(std::string(rtp.payload.substr(2)))] = {rtp.sequence, rtp.timestamp, due_};
  }

  call::CaptureClock clock_{now};
  Time due_;
  webrtc::Recorder recorder{true, [this](std::string_view bytes, bool) { stream += bytes; }};
  webrtc::Downlink downlink_{listeners,
                             {[this](const std::string& packet) { hear(packet); }, [](auto, auto) {}}};
  webrtc::Uplink uplink{agreement,
                        {[this](const std::string& packet) {
                           reports_wanted += packet.find("\x85\xcd") != std::string::npos ? 1 : 0;
                         },
                         [this](auto, const call::Packet& packet) { pass_on(packet); }}};
};

enum class What : uint8_t { source, sequence, timestamps, one_timestamp, markers };

Rig::Change random_change(What what, int from, std::mt19937& random) {
  const int first_slice = static_cast<int>(random() % 3);
  const uint32_t step =
      random() % 2 == 0 ? 100'000 + random() % 2'000'000'000 : -(100'000 + random() % 2'000'000'000);
  const auto leap = static_cast<uint16_t>(300 + random() % 64'000);
  const unsigned kinds = 1 + random() % 3;
  return [=](Rtp& rtp, call::Kind kind, int frame, int slice) {
    if ((kinds >> kind & 1U) == 0 || std::pair(frame, slice) < std::pair(from, first_slice)) return true;
    if (what == What::source) rtp.source += 100;
    if (what == What::source || what == What::sequence) rtp.sequence += leap;
    if (what == What::source || what == What::timestamps || (what == What::one_timestamp && frame == from))
      rtp.timestamp += step;
    if (what == What::markers) rtp.marker = true;
    return true;
  };
}

class ChangedStream : public testing::TestWithParam<What> {};

TEST_P(ChangedStream, IsAsBeforeFromTheNextKeyframeOn) {
  constexpr int kKeyframe = 3 * Rig::kGroup;
  constexpr int kEnd = 6 * Rig::kGroup;
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const int from = 2 * Rig::kGroup + static_cast<int>(random() % (Rig::kGroup - 2));
    Rig rig;
    rig.send_until(kEnd + 2, random_change(GetParam(), from, random));
    for (int frame = kKeyframe; frame < kEnd; ++frame) {
      ASSERT_TRUE(rig.recorded(frame) && rig.heard.contains(frame)) << frame;
      ASSERT_NEAR((*rig.recorded(frame) - *rig.recorded(0)) / 1ms, frame * Rig::kFrame / 1ms, 50) << frame;
      const Rig::Heard& heard = rig.heard[frame];
      ASSERT_NEAR(call::span_between(kSound, rig.heard[0].timestamp, heard.timestamp) / 1ms,
                  frame * Rig::kFrame / 1ms, 50);
      ASSERT_THAT(static_cast<uint16_t>(heard.sequence - rig.heard[0].sequence - frame),
                  testing::AnyOf(0, 1));
      ASSERT_NEAR((heard.due - Time(1h)) / 1ms, frame * Rig::kFrame / 1ms, 50);
    }
  }
}

TEST_P(ChangedStream, InAStallDatesNothingLaterThanItWasSent) {
  for (uint32_t seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    Rig rig;
    rig.send_until(50);
    const Rig::Change change = random_change(GetParam(), 50 + static_cast<int>(seed % 3) * 100, random);
    rig.is_stalled = true;
    rig.send_until(750, change);
    rig.is_stalled = false;
    rig.send_until(800, change);
    for (const auto& [frame, heard] : rig.heard)
      ASSERT_LE(heard.due, Time(1h) + frame * Rig::kFrame + 50ms) << "frame " << frame << " of seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Each, ChangedStream,
                         testing::Values(What::source, What::sequence, What::timestamps, What::one_timestamp,
                                         What::markers));

TEST(LostPackets, LeaveNoFrameThatLacksASlice) {
  for (int first = 0; first < 3; ++first) {
    for (int last = -1; last < 3; ++last) {
      Rig rig;
      rig.send_until(100, [&](Rtp& /*rtp*/, call::Kind kind, int frame, int slice) {
        return kind == kSound || std::pair(frame, slice) < std::pair(30, first) ||
               std::pair(frame, slice) > std::pair(50, last);
      });
      for (int frame = 0; frame < 100; ++frame) {
        const bool is_whole = frame < 30 || frame > 50 || (frame == 50 && last < 0);
        EXPECT_EQ(rig.recorded(frame).has_value(), is_whole) << frame;
        EXPECT_EQ(rig.stream.find(fmt::format("<{}.", frame)) != std::string::npos, is_whole) << frame;
      }
    }
  }
}

TEST(AMicrophonesRest, IsToldFromAStallByHerReports) {
  Rig rig;
  rig.send_until(50);
  rig.report_sound(1s);
  const auto rests_for_6_s = [&](Rtp& rtp, call::Kind kind, int frame, int /*slice*/) {
    if (kind == kSound && frame < 350) return --rig.sequences[kSound], false;
    if (kind == kSound) rtp.timestamp -= call::ticks_in(kSound, 6s);
    return true;
  };
  rig.send_until(355, rests_for_6_s);
  EXPECT_EQ(rig.reports_wanted, 1);
  EXPECT_LT(rig.heard[354].due, rig.now - 5s);
  rig.report_sound(355 * Rig::kFrame - 6s);
  rig.send_until(360, rests_for_6_s);
  EXPECT_GT(rig.heard[359].due, rig.now - 50ms);
}

// An encoder that is overloaded reports its last frame's timestamp with the present time.
TEST(AMicrophonesRest, IsNotAssumedOfAFeedWhosePictureLagsToo) {
  Rig rig;
  rig.send_until(50);
  rig.report_sound(1s);
  rig.now += 3s;
  rig.send_until(55);
  rig.report_sound(55 * Rig::kFrame);
  rig.send_until(60);
  EXPECT_LT(rig.heard[59].due, rig.now - 2900ms);
}

}  // namespace
}  // namespace duelcast::test
