#include "load/part_record.h"

#include <libdeflate.h>

#include "base/wire.h"
#include "check/packing.h"
#include "load/keepsakes.h"

namespace duelcast::load {
namespace {

constexpr std::string_view kFormat = "duelcast load record 5\n";
// No deflate stream grows by more.
constexpr uint64_t kMostExpansion = 1032;

std::string compress(std::string_view plain) { return wire::encode(uint64_t{plain.size()}, gzip(plain)); }

std::string expand(std::string_view bytes) {
  const auto [size, packed] = wire::decode<std::pair<uint64_t, std::string_view>>(bytes);
  const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> decompressor(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  std::string plain(std::min(size, kMostExpansion * packed.size()), 0);
  if (libdeflate_gzip_decompress(decompressor.get(), packed.data(), packed.size(), plain.data(), plain.size(),
                                 nullptr) != LIBDEFLATE_SUCCESS) {
    throw Refusal(Code::malformed, "it is damaged");
  }
  return plain;
}

}  // namespace

std::string PartRecord::pack() const {
  return std::string(kFormat) +
         compress(wire::encode(run, part, check::encode_record(record), taps, lateness, incidents, cpu_s,
                               starved_s, segments_across, watched_abroad));
}

PartRecord PartRecord::unpack(std::string_view bytes) {
  if (!bytes.starts_with(kFormat)) throw Refusal(Code::malformed, "it is no record of this version");
  PartRecord loaded;
  std::string_view record;
  auto fields = std::tie(loaded.run, loaded.part, record, loaded.taps, loaded.lateness, loaded.incidents,
                         loaded.cpu_s, loaded.starved_s, loaded.segments_across, loaded.watched_abroad);
  const std::string plain = expand(bytes.substr(kFormat.size()));
  wire::Reader(std::string_view(plain)).get(fields);
  loaded.record = check::decode_record(record);
  return loaded;
}

}  // namespace duelcast::load
