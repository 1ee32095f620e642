#include "ingest/webrtc/sdp.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "contracts/model/ids.h"

namespace duelcast::webrtc {
namespace {

using call::kPicture;
using call::kSound;
using Words = std::vector<std::string>;

constexpr const char* kCountExtension =
    "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01";
constexpr std::array<const char*, call::kCodecs> kCodecNames = {"opus/48000", "VP8/90000", "H264/90000"};

[[noreturn]] void refuse_offer(std::string_view why) {
  throw Refusal(Code::malformed, fmt::format("the offer {}", why));
}

Words words_of(const std::string& text) { return absl::StrSplit(text, ' ', absl::SkipEmpty()); }

// 0 unless it is a number from 1 to `most`.
uint8_t small_number(const std::string& text, int most) {
  int number = 0;
  return absl::SimpleAtoi(text, &number) && number >= 1 && number <= most ? number : 0;
}

// The attributes of the whole offer, or of one of its tracks.
struct Section {
  // The rest of the first one that starts so.
  std::optional<std::string> after(const std::string& start) const {
    const auto found =
        std::ranges::find_if(attributes, [&](const auto& each) { return each.starts_with(start); });
    return found == attributes.end() ? std::nullopt : std::optional(found->substr(start.size()));
  }
  bool has(std::string_view attribute) const { return std::ranges::count(attributes, attribute) > 0; }
  std::string of_type(std::string_view attribute, int type) const {
    return after(fmt::format("{}:{} ", attribute, type)).value_or("");
  }

  // Its "m=" line: the kind, a port, a protocol and the payload types, the preferred first.
  Words media;
  Words attributes;
};

// The first is for the whole offer.
std::vector<Section> sections_of(std::string_view offer) {
  constexpr size_t kMostAttributes = 400;
  if (!offer.starts_with("v=0")) refuse_offer("is not SDP");
  std::vector<Section> sections(1);
  for (const std::string& line : Words(absl::StrSplit(std::string(offer), absl::ByAnyChar("\r\n")))) {
    if (line.starts_with("m=")) sections.push_back({words_of(line.substr(2)), {}});
    if (line.starts_with("a=")) sections.back().attributes.push_back(line.substr(2));
    if (sections.size() > 3 + 2 * kSeats) refuse_offer("has too many tracks");
    if (sections.back().attributes.size() + sections.back().media.size() > kMostAttributes)
      refuse_offer("has too many lines for one track");
  }
  if (sections.size() == 1) refuse_offer("has no track");
  return sections;
}

// The answer's part for one track.
class TrackAnswer {
 public:
  TrackAnswer(const Section& offered, Purpose purpose)
      : offered_(offered), is_feed_(purpose == Purpose::feed) {
    const Words& media = offered.media;
    if (media.size() < 4 || (media[0] != "audio" && media[0] != "video") || !media[2].ends_with("RTP/SAVPF"))
      refuse_offer("may have only sound and pictures, over DTLS and SRTP");
    if (offered.has("inactive")) refuse_offer("has an inactive track");
    kind = media[0] == "audio" ? kSound : kPicture;
    is_sent = !offered.has("recvonly");
    if (is_feed_ && !is_sent) refuse_offer("may only send");
    if (offered.has("rtcp-rsize")) add("rtcp-rsize");
    format.count_extension = take_extension(kCountExtension);
    for (size_t place = 3; place < media.size() && !(is_sent && !types.empty()); ++place)
      take_codec(small_number(media[place], 127));
    if (types.empty() && kind == kSound) refuse_offer("lacks Opus");
    if (types.empty()) refuse_offer(is_feed_ ? "lacks H.264 in packetization mode 1" : "lacks VP8");
  }

  void name_source(size_t slot) {
    const uint32_t source = source_of(slot, kind);
    // Sound and picture are streams of their own, since lip sync would make the sound wait.
    add(fmt::format("msid:{0} {0}", source));
    const bool resends = std::ranges::max(format.resend_types) != 0;
    if (resends) add(fmt::format("ssrc-group:FID {} {}", source, source + 1));
    add(fmt::format("ssrc:{0} cname:{0}", source));
    if (resends) add(fmt::format("ssrc:{} cname:{}", source + 1, source));
  }

  // Of her simulcast layers (RFC 8853), it takes the call's and the first other one. Without the call's, she
  // falls back to one picture.
  void take_layers(Agreement& agreement) {
    const Words layers = absl::StrSplit(offered_.after("simulcast:send ").value_or(""), ';');
    const auto full = std::ranges::find_if(layers, [](const auto& layer) { return layer != kCallLayer; });
    if (full == layers.end() || std::ranges::count(layers, kCallLayer) == 0) return;
    take_extension("urn:ietf:params:rtp-hdrext:sdes:mid");
    agreement.layer_extension = take_extension("urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id");
    agreement.resent_layer_extension =
        take_extension("urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id");
    if (agreement.layer_extension == 0) refuse_offer("has layers, but no extension that names them");
    const Words taken = full == layers.begin() ? Words{*full, std::string(kCallLayer)}
                                               : Words{std::string(kCallLayer), *full};
    for (const std::string& layer : taken) add(fmt::format("rid:{} recv", layer));
    add(fmt::format("simulcast:recv {}", fmt::join(taken, ";")));
  }

  void add(std::string_view attribute) { attributes += fmt::format("a={}\r\n", attribute); }

  Kind kind = kSound;
  bool is_sent = false;
  TrackFormat format;
  std::string types;
  std::string attributes;

 private:
  // Gives its ID, or 0 if it is not offered.
  uint8_t take_extension(std::string_view name) {
    for (const std::string& attribute : offered_.attributes) {
      const Words words = words_of(attribute);
      if (!attribute.starts_with("extmap:") || words.size() < 2 || words[1] != name) continue;
      // A direction may follow the ID (RFC 8285).
      const Words parts = absl::StrSplit(words[0], absl::ByAnyChar(":/"));
      const std::string way = parts.size() > 2 ? parts[2] : "";
      const uint8_t id = way == "inactive" ? 0 : small_number(parts[1], 14);
      const char* own_way = way == "sendonly" ? "/recvonly" : way == "recvonly" ? "/sendonly" : "";
      if (id != 0) add(fmt::format("extmap:{}{} {}", id, own_way, name));
      return id;
    }
    return 0;
  }

  void take_codec(uint8_t type) {
    const std::string name = offered_.of_type("rtpmap", type);
    const std::string options = offered_.of_type("fmtp", type);
    const size_t number =
        std::ranges::find_if(kCodecNames, [&](auto each) { return absl::StartsWithIgnoreCase(name, each); }) -
        kCodecNames.begin();
    const auto codec = static_cast<Codec>(number);
    if (type == 0 || number == call::kCodecs || kind_of(codec) != kind || format.types[number] != 0) return;
    if (codec == Codec::h264 && !absl::StrContains(options, "packetization-mode=1")) return;
    if (codec == Codec::vp8 && is_feed_) return;
    format.types[number] = type;
    // Chromium would begin a feed at 300 kbit/s, and take many seconds to reach its full size.
    accept(type, kind == kSound ? "minptime=10;useinbandfec=1"
                 : is_feed_     ? options + ";x-google-start-bitrate=1500"
                                : options);
    if (format.count_extension != 0) add(fmt::format("rtcp-fb:{} transport-cc", type));
    if (kind == kSound) return;
    add(fmt::format("rtcp-fb:{} nack", type));
    add(fmt::format("rtcp-fb:{} nack pli", type));
    take_resends(codec, type);
  }

  void take_resends(Codec codec, uint8_t original) {
    const std::string wanted = fmt::format("apt={}", original);
    for (size_t place = 3; place < offered_.media.size(); ++place) {
      const uint8_t type = small_number(offered_.media[place], 127);
      const std::string options = offered_.of_type("fmtp", type);
      if (type == 0 || (options != wanted && !options.starts_with(wanted + ";"))) continue;
      format.resend_types[static_cast<size_t>(codec)] = type;
      return accept(type, wanted);
    }
  }

  void accept(uint8_t type, const std::string& options) {
    types += fmt::format(" {}", type);
    add(fmt::format("rtpmap:{} {}", type, offered_.of_type("rtpmap", type)));
    if (!options.empty()) add(fmt::format("fmtp:{} {}", type, options));
  }

  const Section& offered_;
  const bool is_feed_;
};

// All tracks share one transport, which the whole offer or its first track describes.
void read_transport(const std::vector<Section>& sections, Agreement& agreement) {
  const auto value_of = [&](const std::string& start) {
    return sections[1].after(start).value_or(sections[0].after(start).value_or(""));
  };
  const Words fingerprint = words_of(value_of("fingerprint:"));
  if (fingerprint.size() != 2) refuse_offer("has no fingerprint");
  agreement.hash_name = fingerprint[0];
  agreement.fingerprint = fingerprint[1];
  // The server picks the cipher, and browsers as servers pick a slow one.
  agreement.is_dtls_server = value_of("setup:") != "passive";
  // FFmpeg and Firefox say so only in the picture's track.
  agreement.takes_bare_feedback =
      std::ranges::any_of(sections, [](const Section& each) { return each.has("rtcp-rsize"); });
  if (!sections[1].has("rtcp-mux")) refuse_offer("lacks rtcp-mux");
}

void add_transport(TrackAnswer& track, const Agreement& agreement, const OwnSide& own, bool is_first) {
  track.add("rtcp-mux");
  track.add("ice-ufrag:" + own.ice.name);
  track.add("ice-pwd:" + own.ice.password);
  track.add("fingerprint:sha-256 " + own.fingerprint);
  track.add(agreement.is_dtls_server ? "setup:passive" : "setup:active");
  if (!is_first) return;
  // RFC 6544's priorities, by which a caller takes TCP only where UDP fails.
  track.add(fmt::format("candidate:1 1 udp 2130706431 {} {} typ host", own.address, own.port));
  track.add(
      fmt::format("candidate:2 1 tcp 1671430143 {} {} typ host tcptype passive", own.address, own.port));
  track.add("end-of-candidates");
}

void note_track(TrackAnswer& track, Agreement& agreement) {
  track.add(track.is_sent ? "recvonly" : "sendonly");
  if (track.is_sent) {
    if (std::exchange(agreement.sent[track.kind], track.format)) refuse_offer("sends two tracks of one kind");
    return;
  }
  std::vector<TrackFormat>& slots = agreement.received[track.kind];
  if (slots.size() == kSeats) refuse_offer("receives more tracks than a battle has seats");
  track.name_source(slots.size());
  slots.push_back(track.format);
}

}  // namespace

Agreement negotiate(std::string_view offer, const OwnSide& own) {
  const std::vector<Section> sections = sections_of(offer);
  const Words bundle = words_of(sections[0].after("group:BUNDLE ").value_or(""));
  Agreement agreement;
  agreement.purpose = own.purpose;
  read_transport(sections, agreement);
  Words names;
  std::string tracks;
  for (size_t place = 1; place < sections.size(); ++place) {
    const Section& section = sections[place];
    TrackAnswer track(section, own.purpose);
    const std::string name = section.after("mid:").value_or("");
    if (name.empty() || std::ranges::count(names, name) > 0)
      refuse_offer("needs a mid of its own for each track");
    if (sections.size() > 2 && std::ranges::count(bundle, name) == 0)
      refuse_offer("must bundle all its tracks");
    track.add("mid:" + names.emplace_back(name));
    note_track(track, agreement);
    add_transport(track, agreement, own, place == 1);
    if (own.purpose == Purpose::feed && track.kind == kPicture) track.take_layers(agreement);
    const bool is_limited = own.purpose == Purpose::call && track.is_sent && track.kind == kPicture;
    const std::string limit =
        fmt::format("b=AS:{}\r\nb=TIAS:{}\r\n", call::kPictureBitsPerS / 1000, call::kPictureBitsPerS);
    tracks += fmt::format("m={} 9 {}{}\r\nc=IN IP4 0.0.0.0\r\n{}{}", section.media[0], section.media[2],
                          track.types, is_limited ? limit : "", track.attributes);
  }
  if (own.purpose == Purpose::feed && !agreement.sent[kPicture]) refuse_offer("has no picture");
  const std::string group = bundle.empty() ? "" : fmt::format("a=group:BUNDLE {}\r\n", fmt::join(names, " "));
  agreement.answer = "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\n" + group + tracks;
  return agreement;
}

}  // namespace duelcast::webrtc
