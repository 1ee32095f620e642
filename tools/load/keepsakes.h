// What a machine keeps of a run. It is small enough to be fetched from hundreds of them.
#pragma once

#include <filesystem>
#include <string>

namespace duelcast::load {

std::string gzip(std::string_view plain);

// From a run's folder: the figures of each second, and the nodes' logs as one.
void keep_logs(const std::filesystem::path& run, const std::filesystem::path& out);

}  // namespace duelcast::load
