#include "base/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/error.h"

namespace duelcast {
namespace {

void check(bool worked, std::string_view verb, const std::filesystem::path& path) {
  if (worked) return;
  const int cause = errno;
  throw std::system_error(cause, std::generic_category(), fmt::format("cannot {} {}", verb, path.string()));
}

}  // namespace

OpenFile::OpenFile(const std::filesystem::path& path, int flags)
    : descriptor_(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  check(descriptor_ >= 0, "open", path);
}

OpenFile::~OpenFile() { close(descriptor_); }

std::string read_whole_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file || is_directory(path)) {
    const int cause = file ? EISDIR : errno;
    throw Refusal(Code::malformed, fmt::format("cannot read {}: {}", path.string(), std::strerror(cause)));
  }
  try {
    return {std::istreambuf_iterator<char>(file), {}};
  } catch (const std::ios_base::failure& error) {
    throw Refusal(Code::malformed, fmt::format("cannot read {}: {}", path.string(), error.code().message()));
  }
}

void replace_file(const std::filesystem::path& path, std::string_view text) {
  const std::filesystem::path target = weakly_canonical(absolute(path));
  const std::filesystem::path draft = target.string() + ".duelcast-draft";
  const OpenFile file(draft, O_WRONLY | O_CREAT | O_TRUNC);
  if (struct stat old{}; stat(target.c_str(), &old) == 0) {
    check(
        fchown(file.descriptor(), old.st_uid, old.st_gid) == 0 && fchmod(file.descriptor(), old.st_mode) == 0,
        "keep the owner and mode of", target);
  }
  while (!text.empty()) {
    const ssize_t written = write(file.descriptor(), text.data(), text.size());
    check(written > 0, "write", draft);
    text.remove_prefix(written);
  }
  check(fsync(file.descriptor()) == 0, "sync", draft);
  std::filesystem::rename(draft, target);
  check(fsync(OpenFile(target.parent_path(), O_RDONLY).descriptor()) == 0, "sync", target.parent_path());
}

std::string version_of_files(const std::vector<std::filesystem::path>& paths) {
  std::string version;
  for (const std::filesystem::path& path : paths) {
    struct stat state {};
    stat(path.c_str(), &state);
    version +=
        fmt::format("{} {} {} {};", state.st_ino, state.st_size, state.st_ctim.tv_sec, state.st_ctim.tv_nsec);
  }
  return version;
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace duelcast
