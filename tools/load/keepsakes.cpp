#include "load/keepsakes.h"

#include <fmt/ranges.h>
#include <libdeflate.h>

#include <algorithm>
#include <fstream>

#include "base/files.h"
#include "base/wire.h"
#include "load/machine_meter.h"

namespace duelcast::load {
namespace {

constexpr int kEffort = 9;
constexpr int kQuickEffort = 1;
// No deflate stream grows by more.
constexpr uint64_t kMostExpansion = 1032;
constexpr size_t kLinesOfANode = 600;

std::string gzip_with(int effort, std::string_view plain) {
  const std::unique_ptr<libdeflate_compressor, void (*)(libdeflate_compressor*)> compressor(
      libdeflate_alloc_compressor(effort), libdeflate_free_compressor);
  std::string packed(libdeflate_gzip_compress_bound(compressor.get(), plain.size()), 0);
  packed.resize(
      libdeflate_gzip_compress(compressor.get(), plain.data(), plain.size(), packed.data(), packed.size()));
  return packed;
}

}  // namespace

std::string gzip(std::string_view plain) { return gzip_with(kEffort, plain); }

std::string squeeze(std::string_view plain) {
  return wire::encode(uint64_t{plain.size()}, gzip_with(kQuickEffort, plain));
}

std::string expand(std::string_view squeezed) {
  const auto [size, packed] = wire::decode<std::pair<uint64_t, std::string_view>>(squeezed);
  const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> decompressor(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  std::string plain(std::min(size, kMostExpansion * packed.size()), 0);
  if (libdeflate_gzip_decompress(decompressor.get(), packed.data(), packed.size(), plain.data(), plain.size(),
                                 nullptr) != LIBDEFLATE_SUCCESS) {
    throw Refusal(Code::malformed, "it is damaged");
  }
  return plain;
}

// A log's line begins with its time and its node.
void keep_logs(const std::filesystem::path& run, const std::filesystem::path& out) {
  if (exists(run / kSecondsFile))
    replace_file((out / kSecondsFile) += ".gz", gzip(read_whole_file(run / kSecondsFile)));
  std::vector<std::string> lines;
  for (const auto& file : std::filesystem::directory_iterator(run)) {
    if (file.path().extension() != ".log") continue;
    std::ifstream log(file.path());
    std::string line;
    for (size_t count = 0; count < kLinesOfANode && std::getline(log, line); ++count)
      lines.push_back(line + '\n');
    if (log.peek() != EOF)
      lines.push_back(fmt::format("The rest of {} is left out.\n", file.path().filename().string()));
  }
  std::ranges::sort(lines);
  replace_file(out / "nodes.log.gz", gzip(fmt::to_string(fmt::join(lines, ""))));
}

}  // namespace duelcast::load
