// What a caller's child does with packets: their numbering, their repair, and a path that has no room for
// them.
#include <gmock/gmock.h>

#include "base/files.h"
#include "ingest/webrtc/downlink.h"
#include "ingest/webrtc/recorder.h"
#include "ingest/webrtc/uplink.h"

namespace duelcast::test {
namespace {

using namespace std::string_literals;
using call::Codec;
using testing::ElementsAre;
using testing::HasSubstr;
namespace rtcp = webrtc::rtcp;

const std::string kVp8Keyframe = "\x10\x00"s;
const std::string kVp8Change = "\x10\x01"s;
// The first byte of a packet of H.264, and the second of a piece.
const std::string kSlice{0x41};
const std::string kKeySlice{0x65};
const std::string kPiece{0x7c};
const std::string kSliceEnds{0x41};
const std::string kKeySliceEnds{0x45};

std::string recorded_offer(const std::string& client) {
  return read_whole_file(std::string(DUELCAST_SOURCE_DIR) + "/tests/fixtures/offers/" + client + ".sdp");
}

webrtc::Agreement agreement_on(const std::string& offer, webrtc::Purpose purpose = webrtc::Purpose::call) {
  return webrtc::negotiate(offer, {{"name", "password"}, "AB:CD", "192.0.2.1", 1938, purpose});
}

TEST(Offers, ARefusalSaysWhatIsMissing) {
  const auto why = [](std::string offer, const std::string& left_out,
                      webrtc::Purpose purpose) -> std::string {
    for (size_t at = 0; (at = offer.find(left_out)) != std::string::npos;) offer.erase(at, left_out.size());
    try {
      return agreement_on(offer, purpose).answer;
    } catch (const Refusal& refusal) {
      return refusal.what();
    }
  };
  using enum webrtc::Purpose;
  const std::string offer = recorded_offer("chromium-call");
  EXPECT_THAT(why(offer, "nothing", call), HasSubstr("192.0.2.1 1938 typ host tcptype passive"));
  EXPECT_EQ(why(offer, "opus", call), "the offer lacks Opus");
  EXPECT_EQ(why(offer, "BUNDLE", call), "the offer must bundle all its tracks");
  EXPECT_EQ(why(offer, "fingerprint", call), "the offer has no fingerprint");
  EXPECT_EQ(why(offer, "a=recvonly", call), "the offer sends two tracks of one kind");
  EXPECT_EQ(why(offer, "nothing", feed), "the offer may only send");
  EXPECT_EQ(why(recorded_offer("gstreamer"), "H264", feed), "the offer lacks H.264 in packetization mode 1");
}

// As FFmpeg's and Firefox's are.
TEST(Offers, MayAllowBareFeedbackInOneTrackAndGiveAnExtensionADirection) {
  const webrtc::Agreement agreement = agreement_on(
      "v=0\r\na=group:BUNDLE 0 1\r\na=fingerprint:sha-256 AB\r\n"
      "m=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=mid:0\r\na=rtcp-mux\r\na=rtpmap:111 opus/48000/2\r\n"
      "m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:1\r\na=rtcp-rsize\r\na=rtpmap:96 H264/90000\r\n"
      "a=fmtp:96 packetization-mode=1\r\na=simulcast:send full;call\r\n"
      "a=extmap:9/sendonly urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id\r\n",
      webrtc::Purpose::feed);
  EXPECT_TRUE(agreement.takes_bare_feedback);
  EXPECT_GT(agreement.answer.find("a=rtcp-rsize"), agreement.answer.find("m=video"));
  EXPECT_EQ(agreement.layer_extension, 9);
  EXPECT_THAT(agreement.answer, HasSubstr("a=extmap:9/recvonly "));
}

class Downlink : public testing::Test {
 protected:
  void play(uint32_t run, uint16_t sequence, const std::string& payload, uint8_t slot = 0,
            Codec codec = Codec::vp8) {
    downlink.play(slot, run, {codec, false, sequence, 0, Bytes(payload)}, now);
  }
  std::vector<uint16_t> sequences() const {
    std::vector<uint16_t> all;
    all.reserve(sent.size());
    for (const std::string& packet : sent) all.push_back(webrtc::read_rtp(packet, 0)->sequence);
    return all;
  }

  struct Carried {
    Duration longest_wait{};
    // Of which a picture has come.
    std::set<uint32_t> sources;
  };
  // Five hosts talk, each with 50 kbit/s of sound and 170 of picture. The path has a queue without a bound.
  Carried talk_for(Duration span, double kbit_per_s) {
    Carried carried;
    for (const Time end = now + span; now < end; now += 20ms, ++tick) {
      for (uint8_t slot = 0; slot < 5; ++slot) {
        play(1, tick, std::string(64, 's'), slot, Codec::opus);
        if (tick % 2 == slot % 2) play(1, tick / 2, kVp8Keyframe + std::string(790, 'p'), slot);
      }
      for (const std::string& packet : std::exchange(sent, {})) {
        const webrtc::Rtp rtp = *webrtc::read_rtp(packet, agreement.received[0][0].count_extension);
        free_at = std::max(free_at, now) + from_seconds((packet.size() + 44) / 125.0 / kbit_per_s);
        // A starved device reads its socket only now and then.
        const Duration unread =
            reads_every == 0us ? 0us : reads_every - free_at.time_since_epoch() % reads_every;
        under_way.emplace_back(*rtp.count, free_at + unread);
        carried.longest_wait = std::max(carried.longest_wait, free_at - now);
        if (rtp.payload.size() > 64) carried.sources.insert(rtp.source);
      }
      if (tick % 3 == 0) report_arrivals();
      downlink.look_after(now);
    }
    return carried;
  }

  void report_arrivals() {
    if (under_way.empty() || under_way.front().second > now) return;
    rtcp::Arrivals arrivals{under_way.front().first, {}};
    for (; !under_way.empty() && under_way.front().second <= now; under_way.pop_front())
      arrivals.times.emplace_back(under_way.front().second.time_since_epoch() + 1h);
    downlink.take(std::get<rtcp::Arrivals>(rtcp::read(rtcp::write(arrivals, 0, 0)).at(0)), now);
  }

  const webrtc::Agreement agreement = agreement_on(recorded_offer("chromium-call"));
  const uint32_t source = webrtc::source_of(0, call::kPicture);
  Time now{1h};
  std::vector<std::string> sent;
  int keyframes_wished = 0;
  webrtc::Downlink downlink{
      agreement,
      {[this](std::string packet) { sent.push_back(std::move(packet)); },
       [this](uint8_t, const call::Wish& wish) { keyframes_wished += wish.keyframe ? 1 : 0; }}};
  uint16_t tick = 0;
  Time free_at;
  Duration reads_every{};
  std::deque<std::pair<uint16_t, Time>> under_way;
};

TEST_F(Downlink, APictureBeginsWithAKeyframeAndKeepsItsNumberingFromRunToRun) {
  play(1, 100, kVp8Change);
  EXPECT_EQ(keyframes_wished, 1);
  play(1, 101, kVp8Keyframe);
  play(1, 103, kVp8Change);
  play(1, 102, kVp8Change);
  play(2, 65'535, kVp8Keyframe);
  play(2, 0, kVp8Change);
  EXPECT_THAT(sequences(), ElementsAre(1, 3, 2, 4, 5));
}

TEST_F(Downlink, NoSpeakersNumbersMakeAListenersLeap) {
  for (const uint16_t sequence : {100, 101, 32'869, 32'870, 16'000})
    play(1, sequence, "sound", 0, Codec::opus);
  play(2, 7, "sound", 0, Codec::opus);
  EXPECT_THAT(sequences(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(Downlink, NothingFromBeforeARunGoesOutAfterItHasBegun) {
  play(1, 100, kVp8Keyframe);
  play(2, 200, kVp8Keyframe);
  play(2, 199, kVp8Change);
  downlink.take(rtcp::Lost{source, {1}}, now);
  EXPECT_THAT(sequences(), ElementsAre(1, 2));
}

TEST_F(Downlink, ALostPacketGoesAgainUnderASourceOfItsOwnButNotForLong) {
  play(1, 100, kVp8Keyframe);
  downlink.take(rtcp::Lost{source, {1, 1, 7}}, now + 100ms);
  downlink.take(rtcp::Lost{source, {1}}, now + 600ms);
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(webrtc::read_rtp(sent[1], 0)->source, source + 1);
  EXPECT_EQ(webrtc::read_rtp(sent[1], 0)->payload, "\0\1"s + kVp8Keyframe);
}

TEST_F(Downlink, OnANarrowPathOnlyThePicturesThatFitGoAndAllComeBackWithTheRoom) {
  EXPECT_EQ(talk_for(5s, 2000).sources.size(), 5);
  EXPECT_LT(talk_for(1s, 700).longest_wait, 200ms);
  const Carried narrow = talk_for(10s, 700);
  EXPECT_EQ(narrow.sources.size(), 1);
  EXPECT_LT(narrow.longest_wait, 30ms);
  EXPECT_LT(talk_for(120s, 700).longest_wait, 150ms);
  talk_for(130s, 2000);
  EXPECT_EQ(talk_for(1s, 2000).sources.size(), 5);
}

TEST_F(Downlink, PicturesAreSoonBackAfterTheListenersDeviceHasStalled) {
  talk_for(5s, 20'000);
  reads_every = 290ms;
  talk_for(2s, 20'000);
  EXPECT_LT(talk_for(100ms, 20'000).sources.size(), 5);
  reads_every = {};
  talk_for(7s, 20'000);
  EXPECT_EQ(talk_for(1s, 20'000).sources.size(), 5);
}

TEST(Uplink, AsksForAMissingPacketUntilItComesAndPassesEachOnOnce) {
  const webrtc::Agreement agreement = agreement_on(recorded_offer("chromium-call"));
  const webrtc::TrackFormat& format = *agreement.sent[call::kPicture];
  const auto vp8 = static_cast<size_t>(Codec::vp8);
  std::vector<uint16_t> asked;
  std::vector<uint16_t> passed;
  const auto note_losses = [&](const std::string& packet) {
    for (const rtcp::Message& message : rtcp::read(packet)) {
      if (const auto* lost = std::get_if<rtcp::Lost>(&message))
        std::ranges::copy(lost->sequences, std::back_inserter(asked));
    }
  };
  webrtc::Uplink uplink(
      agreement, {note_losses, [&](auto, const call::Packet& packet) { passed.push_back(packet.sequence); }});
  Time now{1h};
  for (const uint16_t sequence : {65'534, 1, 1})
    uplink.take(webrtc::write_rtp({format.types[vp8], false, sequence, 0, 7, {}, "x"}, 0), now);
  for (const uint16_t resend : {1, 2})
    uplink.take(webrtc::write_rtp({format.resend_types[vp8], false, resend, 0, 8, {}, "\xff\xffx"}, 0), now);
  uplink.report(now + 100ms);
  uplink.report(now + 1s);
  EXPECT_THAT(passed, ElementsAre(65'534, 1, 65'535));
  EXPECT_THAT(asked, ElementsAre(65'535, 0, 0));
}

class Recorder : public testing::Test {
 protected:
  void take(uint16_t sequence, uint32_t frame, const std::string& payload, bool is_last = false) {
    recorder.take({Codec::h264, is_last, sequence, 3000 * frame, Bytes(payload)}, now);
  }

  Time now{1h};
  std::string stream;
  int losses = 0;
  webrtc::Recorder recorder{true, [this](std::string_view bytes, bool follows_loss) {
                              stream += bytes;
                              losses += follows_loss ? 1 : 0;
                            }};
};

TEST_F(Recorder, JoinsAFrameWhosePacketsComeOutOfOrder) {
  EXPECT_TRUE(recorder.take_wish_for_keyframe(now));
  take(1, 0, "\x78\0\4\x67sps\0\4\x68pps"s);
  take(3, 0, kPiece + kKeySliceEnds + "two", true);
  EXPECT_THAT(stream, testing::Not(HasSubstr("sps")));
  take(2, 0, kPiece + "\x85one");
  EXPECT_THAT(stream, HasSubstr("\0\0\0\1\x67sps\0\0\0\1\x68pps\0\0\0\1\x65onetwo"s));
  EXPECT_EQ(losses, 0);
  EXPECT_FALSE(recorder.take_wish_for_keyframe(now + 1s));
  EXPECT_TRUE(recorder.take_wish_for_keyframe(now + 2s));
}

TEST_F(Recorder, LeavesOutParameterSetsBetweenTheSlicesOfAFrame) {
  take(1, 0, kKeySlice + "top");
  take(2, 0, std::string{0x67} + "sps");
  take(3, 0, kKeySlice + "bottom", true);
  EXPECT_THAT(stream, HasSubstr("top\0\0\0\1"s + kKeySlice + "bottom"));
}

TEST_F(Recorder, MovesThePictureByHerReportsUnlessTheyAreFarFromHerPackets) {
  const auto stream_after = [](Duration off, Duration skew) {
    std::string bytes;
    webrtc::Recorder own{true, [&](std::string_view more, bool) { bytes += more; }};
    own.take({Codec::opus, false, 1, 0, Bytes("\xf8"s)}, Time(1h));
    own.take({Codec::h264, true, 1, 0, Bytes(kKeySlice + "key")}, Time(1h));
    own.take(call::kSound, {0, 0, call::ticks_in(call::kSound, off + skew)});
    own.take(call::kPicture, {0, 0, call::ticks_in(call::kPicture, off)});
    own.take({Codec::h264, true, 2, 3000, Bytes(kSlice + "next")}, Time(1h));
    return bytes;
  };
  EXPECT_NE(stream_after(0s, 200ms), stream_after(0s, 0ms));
  EXPECT_EQ(stream_after(5s, 200ms), stream_after(0s, 0ms));
}

TEST_F(Recorder, TellsOfALossThatWasNotRepairedAndAsksForAKeyframe) {
  take(1, 0, kKeySlice + "key", true);
  take(3, 1, kPiece + kSliceEnds + "rest", true);
  take(4, 2, kSlice + "next", true);
  recorder.look_after(now + 300ms);
  EXPECT_TRUE(recorder.waits());
  recorder.look_after(now + 500ms);
  EXPECT_THAT(stream, testing::AllOf(HasSubstr("next"), testing::Not(HasSubstr("rest"))));
  EXPECT_EQ(losses, 1);
  EXPECT_TRUE(recorder.take_wish_for_keyframe(now + 500ms));
}

}  // namespace
}  // namespace duelcast::test
