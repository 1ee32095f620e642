#include "edge/api/hls/joined_mp4.h"

#include <boost/endian/conversion.hpp>
#include <vector>

#include "base/error.h"

namespace duelcast::api {
namespace {

constexpr uint32_t kVideoTrack = 1;
constexpr uint32_t kSoundTrack = 2;
constexpr size_t kBoxHead = 8;

// The flags of tfhd and trun, from ISO/IEC 14496-12, section 8.8.
enum TfhdFlag : uint32_t {
  kDescription = 0x2,
  kDefaultDuration = 0x8,
  kDefaultSize = 0x10,
  kDefaultFlags = 0x20,
  kBaseIsMoof = 0x20000
};
enum TrunFlag : uint32_t {
  kDataOffset = 0x1,
  kFirstFlags = 0x4,
  kDurations = 0x100,
  kLengths = 0x200,
  kEachFlags = 0x400
};

std::string_view take_bytes(std::string_view& rest, size_t count) {
  if (count > rest.size()) throw Refusal(Code::malformed, "an MP4 box is missing or cut short");
  return std::exchange(rest, rest.substr(count)).substr(0, count);
}

uint32_t take_word(std::string_view& rest) {
  return boost::endian::load_big_u32(reinterpret_cast<const uint8_t*>(take_bytes(rest, 4).data()));
}

void put_word(std::string& out, uint32_t word) {
  boost::endian::native_to_big_inplace(word);
  out.append(reinterpret_cast<const char*>(&word), sizeof word);
}

std::string words_of(std::initializer_list<uint32_t> words) {
  std::string out;
  for (const uint32_t word : words) put_word(out, word);
  return out;
}

// The content of the first box of that type.
std::string_view inside(std::string_view boxes, std::string_view type) {
  for (;;) {
    const size_t size = take_word(boxes);
    const std::string_view found = take_bytes(boxes, 4);
    const std::string_view content = take_bytes(boxes, size - kBoxHead);
    if (found == type) return content;
  }
}

template <class... Parts>
std::string box(std::string_view type, const Parts&... parts) {
  std::string out = words_of({static_cast<uint32_t>((kBoxHead + ... + parts.size()))});
  out += type;
  (out.append(parts), ...);
  return out;
}

// A copy of `whole` with another word at `place`, which is a view into it.
std::string with_word(std::string_view whole, std::string_view place, uint32_t word) {
  return std::string(whole).replace(take_bytes(place, 4).data() - whole.data(), 4, words_of({word}));
}

// The frames of one track.
struct FrameRun {
  explicit FrameRun(std::span<const std::string_view> fragments) {
    for (const std::string_view fragment : fragments) add(fragment);
  }

  void add(std::string_view fragment) {
    const std::string_view traf = inside(inside(fragment, "moof"), "traf");
    if (data.empty()) start = inside(traf, "tfdt");
    bytes += data.emplace_back(inside(fragment, "mdat")).size();

    std::string_view tfhd = inside(traf, "tfhd");
    const uint32_t defaults = take_word(tfhd);
    take_bytes(tfhd, (defaults & kDescription) != 0 ? 8 : 4);
    const uint32_t duration = (defaults & kDefaultDuration) != 0 ? take_word(tfhd) : 0;
    const uint32_t size = (defaults & kDefaultSize) != 0 ? take_word(tfhd) : 0;
    const uint32_t flags = (defaults & kDefaultFlags) != 0 ? take_word(tfhd) : 0;

    std::string_view trun = inside(traf, "trun");
    const uint32_t given = take_word(trun);
    const auto next = [&](TrunFlag field, uint32_t otherwise) {
      return (given & field) != 0 ? take_word(trun) : otherwise;
    };
    const uint32_t count = take_word(trun);
    if (count > data.back().size()) throw Refusal(Code::malformed, "a fragment has more frames than bytes");
    next(kDataOffset, 0);
    const uint32_t first_flags = next(kFirstFlags, flags);
    for (uint32_t frame = 0; frame < count; ++frame) {
      put_word(rows, next(kDurations, duration));
      put_word(rows, next(kLengths, size));
      put_word(rows, next(kEachFlags, frame == 0 ? first_flags : flags));
    }
    frames += count;
  }

  // `offset` is from the moof's start to the first frame.
  std::string traf(uint32_t track, size_t offset) const {
    const uint32_t given = kDataOffset | kDurations | kLengths | kEachFlags;
    return box("traf", box("tfhd", words_of({kBaseIsMoof, track})), box("tfdt", start),
               box("trun", words_of({given, frames, static_cast<uint32_t>(offset)}), rows));
  }

  std::string_view start;
  uint32_t frames = 0;
  // Each frame's duration, size and flags.
  std::string rows;
  std::vector<std::string_view> data;
  size_t bytes = 0;
};

}  // namespace

std::string join_inits(std::string_view video, std::string_view sound) {
  const std::string_view first = inside(video, "moov");
  const std::string_view second = inside(sound, "moov");
  const std::string_view mvhd = inside(first, "mvhd");
  const std::string_view trak = inside(second, "trak");
  const std::string_view tkhd = inside(trak, "tkhd");
  const std::string_view trex = inside(inside(second, "mvex"), "trex");
  // Without CMAF's brand, which is for files of one track.
  return box("ftyp", std::string_view("iso6\0\0\0\0iso6mp41", 16)) +
         box("moov", box("mvhd", with_word(mvhd, mvhd.substr(mvhd.size() - 4), kSoundTrack + 1)),
             box("trak", inside(first, "trak")),
             box("trak", with_word(trak, tkhd.substr(tkhd.starts_with('\1') ? 20 : 12), kSoundTrack)),
             box("mvex", inside(first, "mvex"), box("trex", with_word(trex, trex.substr(4), kSoundTrack))));
}

std::string join_fragments(uint32_t sequence, std::span<const std::string_view> video,
                           std::span<const std::string_view> sound) {
  const FrameRun pictures(video);
  const FrameRun samples(sound);
  const auto moof = [&](size_t offset) {
    return box("moof", box("mfhd", words_of({0, sequence})), pictures.traf(kVideoTrack, offset),
               samples.traf(kSoundTrack, offset + pictures.bytes));
  };
  std::string out = moof(moof(0).size() + kBoxHead);
  const size_t mdat = kBoxHead + pictures.bytes + samples.bytes;
  out.reserve(out.size() + mdat);
  put_word(out, mdat);
  out += "mdat";
  for (const FrameRun* run : {&pictures, &samples}) {
    for (const std::string_view frames : run->data) out += frames;
  }
  return out;
}

}  // namespace duelcast::api
