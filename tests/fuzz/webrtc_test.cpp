// Mutated offers and packets, to all of WebRTC that is not a library's.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/files.h"
#include "ingest/webrtc/octets.h"
#include "ingest/webrtc/peer.h"
#include "support/fuzzer.h"

namespace duelcast::test {
namespace {

using webrtc::Purpose;

std::string offer_of(const std::string& client) {
  return read_whole_file(std::string(DUELCAST_SOURCE_DIR) + "/tests/fixtures/offers/" + client + ".sdp");
}

webrtc::Agreement agreed(const std::string& offer, Purpose purpose) {
  return webrtc::negotiate(offer, {{"name", "password"}, "AB:CD", "192.0.2.1", 1938, purpose});
}

// Several packets in one input, each behind its length.
std::string in_a_row(const std::vector<std::string>& packets) {
  std::string row;
  for (const std::string& packet : packets) {
    webrtc::append(row, packet.size(), 1);
    row += packet;
  }
  return row;
}

void for_each_packet(std::string_view row, const std::function<void(std::string_view)>& take) {
  while (!row.empty()) {
    const size_t size = webrtc::number_at(row, 0, 1);
    if (size >= row.size()) throw Refusal(Code::malformed, "the last packet is cut off");
    // A copy, so that a sanitizer sees a read past its end.
    const std::vector<char> packet(row.begin() + 1, row.begin() + 1 + static_cast<ptrdiff_t>(size));
    take({packet.data(), packet.size()});
    row.remove_prefix(1 + size);
  }
}

TEST(FuzzWebRtc, Offers) {
  for (const auto& [purpose, clients] :
       {std::pair<Purpose, std::vector<std::string>>{Purpose::call, {"chromium-call", "firefox-call"}},
        {Purpose::feed, {"chromium-layers", "gstreamer"}}}) {
    fuzz({offer_of(clients[0]), offer_of(clients[1])}, 3000, [purpose = purpose](const std::string& offer) {
      const webrtc::Agreement agreement = agreed(offer, purpose);
      EXPECT_LE(agreement.slots(), 6);
      EXPECT_TRUE(agreement.answer.starts_with("v=0\r\n"));
    });
  }
}

// The request of RFC 5769, section 2.1.
TEST(FuzzWebRtc, ChecksAreAnsweredOnlyIfAllThatTheProofCoversIsWhole) {
  const std::string request = absl::HexStringToBytes(
      "000100582112a442b7e7a701bc34d686fa87dfae802200105354554e207465737420636c69656e74002400046e0001ff"
      "80290008932ff9b151263b36000600096576746a3a68367659202020000800149aeaa70cbfd8cb56781ef2b5b2d3f249"
      "c1b571a280280004e57a3bcf");
  fuzz({request}, 100'000, [&](const std::string& packet) {
    const auto answer =
        webrtc::answer_check(packet, {"evtj", "VOkJxbRl1RmTxUk/WvJxBt"}, {{"\xc0\0\2\1", 4}, 32853});
    if (!answer) throw Refusal(Code::unauthorized, "it proves nothing");
    EXPECT_EQ(packet.substr(4, 96), request.substr(4, 96));
    // The address as section 2.2 has it.
    EXPECT_EQ(absl::BytesToHexString(answer->substr(20, 12)), "002000080001a147e112a643");
  });
}

TEST(FuzzWebRtc, HerPacketsAllTheWayIntoAFeed) {
  const webrtc::Agreement agreement = agreed(offer_of("chromium-layers"), Purpose::feed);
  const webrtc::TrackFormat& picture = *agreement.sent[call::kPicture];
  const auto h264 = static_cast<size_t>(call::Codec::h264);
  const auto packet = [&](uint8_t type, uint16_t sequence, const char* hex) {
    const std::string payload = absl::HexStringToBytes(hex);
    return webrtc::write_rtp(
        {type, sequence % 2 == 0, sequence, sequence / 2U * 3000, type, sequence, payload},
        picture.count_extension);
  };
  const std::string row = in_a_row(
      {packet(picture.types[h264], 1, "780004674200140002688e"), packet(picture.types[h264], 2, "7c85b8b8"),
       packet(picture.types[h264], 4, "419a"), packet(picture.resend_types[h264], 9, "00037c45b8"),
       packet(agreement.sent[call::kSound]->types[0], 7, "78ff"), packet(picture.types[h264], 5, "")});
  fuzz({row}, 20'000, [&](const std::string& input) {
    Time now;
    webrtc::Recorder recorder(true, [](std::string_view bytes, bool) { EXPECT_EQ(bytes.size() % 188, 0); });
    const auto check = [](const std::string& feedback) {
      EXPECT_TRUE(feedback.size() % 4 == 0 && feedback.size() < 1400);
    };
    webrtc::Uplink uplink(agreement,
                          {check, [&](auto, const call::Packet& each) { recorder.take(each, now); }});
    for_each_packet(input, [&](std::string_view bytes) {
      uplink.take(bytes, now += 70ms);
      const uint64_t ntp = uint64_t{webrtc::number_at(bytes, 4, 4)} << 32U;
      recorder.take(static_cast<call::Kind>(bytes.size() % 2), {0, ntp, webrtc::number_at(bytes, 0, 4)});
    });
    uplink.report(now);
    recorder.look_after(now + 1s);
  });
}

TEST(FuzzWebRtc, HerFeedbackAndTheOthersPayloads) {
  namespace rtcp = webrtc::rtcp;
  const webrtc::Agreement agreement = agreed(offer_of("chromium-call"), Purpose::call);
  const uint32_t source = webrtc::source_of(0, call::kPicture);
  const std::string row =
      in_a_row({absl::HexStringToBytes("90e0800100009d012a"), rtcp::write(rtcp::Lost{source, {1, 2}}),
                rtcp::write(rtcp::Arrivals{1, {1s, {}, 1200ms, 1500ms}}, source, 0) +
                    rtcp::write(rtcp::KeyframeWanted{source}),
                absl::HexStringToBytes("80c8000600000001e000000080000000000003e80000000100000001")});
  fuzz({row}, 30'000, [&](const std::string& input) {
    Time now;
    uint16_t sequence = 0;
    const auto check = [](const std::string& packet) { EXPECT_TRUE(webrtc::read_rtp(packet, 0)); };
    webrtc::Downlink downlink(agreement,
                              {check, [](uint8_t slot, const call::Wish&) { EXPECT_LT(slot, 5); }});
    for_each_packet(input, [&](std::string_view bytes) {
      const auto codec = bytes.size() % 2 == 1 ? call::Codec::vp8 : call::Codec::h264;
      downlink.play(0, 1, {codec, false, ++sequence, 0, Bytes::copy(bytes)}, now += 400ms);
      for (const rtcp::Message& message : rtcp::read(bytes)) {
        if (const auto* arrivals = std::get_if<rtcp::Arrivals>(&message)) downlink.take(*arrivals, now);
        if (const auto* lost = std::get_if<rtcp::Lost>(&message)) downlink.take(*lost, now);
        if (const auto* wish = std::get_if<rtcp::KeyframeWanted>(&message)) downlink.take(*wish, now);
      }
      downlink.look_after(now);
    });
  });
}

}  // namespace
}  // namespace duelcast::test
