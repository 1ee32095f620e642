// What a machine keeps of a run. It is small enough to be fetched from hundreds of them.
#pragma once

#include <filesystem>
#include <string>

namespace duelcast::load {

std::string gzip(std::string_view plain);
// A quicker compression, for what passes between the processes of a run. `expand` throws Refusal.
std::string squeeze(std::string_view plain);
std::string expand(std::string_view squeezed);

// From a run's folder: the figures of each second, and the nodes' logs as one.
void keep_logs(const std::filesystem::path& run, const std::filesystem::path& out);

}  // namespace duelcast::load
