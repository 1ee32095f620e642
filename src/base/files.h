#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace duelcast {

// Throws Refusal(malformed) with the path and the cause.
std::string read_whole_file(const std::filesystem::path& path);
// Atomic and durable. The file keeps its owner and mode. A new one is readable by its owner only.
void replace_file(const std::filesystem::path& path, std::string_view text);

// To the hard limit.
void raise_descriptor_limit();

// Closes a file descriptor.
class OpenFile {
 public:
  // Throws std::system_error with the path. A file that it creates is for its owner only.
  OpenFile(const std::filesystem::path& path, int flags);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  int descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

// Equal for as long as none of the files is written, replaced, created or removed.
std::string version_of_files(const std::vector<std::filesystem::path>& paths);

}  // namespace duelcast
