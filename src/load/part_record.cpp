#include "load/part_record.h"

#include <fmt/format.h>

#include <sstream>

#include "base/wire.h"

namespace duelcast::load {
namespace {

constexpr std::string_view kFormat = "duelcast load record 1\n";

}  // namespace

void PartRecord::save(const std::filesystem::path& file) const {
  std::ofstream stream(file, std::ios::binary);
  stream << kFormat
         << wire::encode(run, part, check::encode_record(record), taps, lateness, incidents, cpu_s, starved_s,
                         usage);
  if (!stream.flush()) throw std::runtime_error("cannot write " + file.string());
}

PartRecord PartRecord::load(const std::filesystem::path& file) {
  const std::ifstream stream(file, std::ios::binary);
  const std::string bytes = (std::ostringstream() << stream.rdbuf()).str();
  try {
    if (!stream) throw Refusal(Code::malformed, "it cannot be opened");
    if (!bytes.starts_with(kFormat)) throw Refusal(Code::malformed, "it is no record of this version");
    PartRecord loaded;
    std::string_view record;
    auto fields = std::tie(loaded.run, loaded.part, record, loaded.taps, loaded.lateness, loaded.incidents,
                           loaded.cpu_s, loaded.starved_s, loaded.usage);
    wire::Reader(std::string_view(bytes).substr(kFormat.size())).get(fields);
    loaded.record = check::decode_record(record);
    return loaded;
  } catch (const Refusal& refusal) {
    throw Refusal(Code::malformed, fmt::format("cannot read {}: {}", file.string(), refusal.what()));
  }
}

}  // namespace duelcast::load
