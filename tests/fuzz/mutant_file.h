#pragma once

#include <fstream>

#include "base/temp_folder.h"

namespace duelcast::test {

inline std::filesystem::path file_with(const std::string& text, const TempFolder& folder) {
  std::filesystem::path path = folder / "mutant";
  // Truncating would wait for the disk.
  remove(path);
  std::ofstream(path, std::ios::binary) << text;
  return path;
}

}  // namespace duelcast::test
