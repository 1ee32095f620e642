#include "runtime/log/folder_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "base/hash.h"

namespace duelcast {
namespace {

namespace fs = std::filesystem;

ssize_t checked(ssize_t result, const char* action, const fs::path& path) {
  if (result >= 0) return result;
  const int error = errno;
  throw std::system_error(error, std::generic_category(),
                          std::string("cannot ") + action + " " + path.string());
}

}  // namespace

class FolderDisk::OpenFile {
 public:
  OpenFile(fs::path path, int flags)
      : path_(std::move(path)),
        descriptor_(checked(::open(path_.c_str(), flags | O_CLOEXEC, 0600), "open", path_)) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  void lock() const {
    checked(::flock(descriptor_, LOCK_EX | LOCK_NB), "share with another running node the folder", path_);
  }
  void sync() const { checked(::fsync(descriptor_), "sync", path_); }
  bool is_at_its_path() const {
    struct stat opened {};
    struct stat named {};
    checked(::fstat(descriptor_, &opened), "inspect", path_);
    const int result = ::stat(path_.c_str(), &named);
    if (result != 0 && errno == ENOENT) return false;
    checked(result, "inspect", path_);
    return opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
  }
  void give_to_owner_of(const OpenFile& folder) const {
    struct stat state {};
    checked(::fstat(folder.descriptor_, &state), "inspect", folder.path_);
    if (::geteuid() != state.st_uid)
      checked(::fchown(descriptor_, state.st_uid, state.st_gid), "give away", path_);
  }
  void sync_data() const { checked(::fdatasync(descriptor_), "sync", path_); }
  // FUSE and network file systems may report a failure only at the close.
  void close() { checked(::close(std::exchange(descriptor_, -1)), "close", path_); }

  // Each further byte that a hypervisor serves is an exit from the VM. QEMU's ID is bytes 40 to 55.
  uint64_t hash_of_start() const {
    std::array<char, 64> start{};
    const ssize_t size = checked(::pread(descriptor_, start.data(), start.size(), 0), "read", path_);
    return hash64({start.data(), static_cast<size_t>(size)});
  }

  std::string read() const {
    std::string bytes(fs::file_size(path_), '\0');
    for (size_t done = 0, step = bytes.size(); done < bytes.size();) {
      const size_t wanted = std::min(step, bytes.size() - done);
      const ssize_t got = ::pread(descriptor_, bytes.data() + done, wanted, static_cast<off_t>(done));
      if (got == 0) bytes.resize(done);
      if (got >= 0 || !is_damage(errno)) {
        done += checked(got, "read", path_);
      } else if (wanted > kBadPage.size()) {
        step = kBadPage.size();
      } else {
        bytes.replace(done, wanted, kBadPage);
        done += kBadPage.size();
      }
    }
    return bytes;
  }

  void seek(size_t offset) const {
    checked(::lseek(descriptor_, static_cast<off_t>(offset), SEEK_SET), "seek in", path_);
  }
  void write(std::span<iovec> rest) const {
    while (!rest.empty()) {
      size_t written =
          checked(::writev(descriptor_, rest.data(), std::min<size_t>(rest.size(), IOV_MAX)), "write", path_);
      for (; !rest.empty() && written >= rest.front().iov_len; rest = rest.subspan(1))
        written -= rest.front().iov_len;
      if (written > 0)
        rest.front() = {static_cast<char*>(rest.front().iov_base) + written, rest.front().iov_len - written};
    }
  }

 private:
  fs::path path_;
  int descriptor_;
};

FolderDisk::FolderDisk(fs::path path, Access access)
    : path_(std::move(path)), repairs_(access == Access::repair) {
  if (access == Access::own) fs::create_directories(path_);
  folder_ = std::make_unique<OpenFile>(path_, O_DIRECTORY);
  if (access == Access::look) return;
  folder_->lock();
  try {
    sync_what_was_found();
  } catch (const std::system_error&) {
    // A node starts on a failing disk too, and no sync succeeds until this has.
    found_is_unsynced_ = true;
  }
}

// A folder that has just been unpacked or copied may exist only in the page cache.
void FolderDisk::sync_what_was_found() {
  const auto sync_if_readable = [](const fs::path& path) {
    if (::access(path.c_str(), R_OK) == 0) OpenFile(path, O_RDONLY).sync();
  };
  for (const auto& entry :
       fs::recursive_directory_iterator(path_, fs::directory_options::skip_permission_denied)) {
    if (entry.is_regular_file() || entry.is_directory()) sync_if_readable(entry.path());
  }
  folder_->sync();
  sync_if_readable(path_ / "..");
  found_is_unsynced_ = false;
}

FolderDisk::~FolderDisk() = default;

void FolderDisk::read_generation_from(const fs::path& file) {
  auto next = file.empty() ? nullptr : std::make_unique<OpenFile>(file, O_RDONLY | O_NONBLOCK);
  const uint64_t start = next ? next->hash_of_start() : 0;
  generation_offset_ = generation() - start;
  generation_ = std::move(next);
}

uint64_t FolderDisk::generation() {
  return generation_offset_ + (generation_ ? generation_->hash_of_start() : 0);
}

void FolderDisk::check_in_place() {
  check_in_place(*folder_);
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, writer] : writers_) check_in_place(*writer);
}

void FolderDisk::check_in_place(const OpenFile& file) {
  if (!file.is_at_its_path()) displaced_ = true;
  if (!displaced_) return;
  throw std::system_error(
      ESTALE, std::generic_category(),
      path_.string() + " was replaced or emptied while the node ran, so restart the node");
}

std::vector<std::string> FolderDisk::list() {
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(path_)) {
    if (entry.is_regular_file()) names.push_back(entry.path().filename());
  }
  std::ranges::sort(names);
  return names;
}

Bytes FolderDisk::read(const std::string& name) { return Bytes(OpenFile(path_ / name, O_RDONLY).read()); }

void FolderDisk::append(const std::string& name, std::span<const Bytes> pieces) {
  std::vector<iovec> vectors;
  vectors.reserve(pieces.size());
  for (const Bytes& piece : pieces) vectors.push_back({const_cast<char*>(piece.data()), piece.size()});
  auto file = take_writer(name, O_CREAT | O_APPEND);
  file->write(vectors);
  keep_writer(name, std::move(file));
}

void FolderDisk::rewrite(const std::string& name, size_t offset, const Bytes& bytes) {
  auto file = take_writer(name, 0);
  file->seek(offset);
  iovec all{const_cast<char*>(bytes.data()), bytes.size()};
  file->write({&all, 1});
  keep_writer(name, std::move(file));
}

void FolderDisk::sync(const std::string& name) {
  const auto file = take_writer(name, 0);
  if (found_is_unsynced_) sync_what_was_found();
  file->sync_data();
  check_in_place(*file);
  file->close();
  if (is_durable(name)) return;
  folder_->sync();
  const std::scoped_lock lock(mutex_);
  durable_names_.insert(name);
}

void FolderDisk::truncate(const std::string& name, size_t size) {
  append(name, {});
  fs::resize_file(path_ / name, size);
  sync(name);
}

void FolderDisk::rename(const std::string& from, const std::string& to) {
  check_in_place(*folder_);
  forget(from);
  forget(to);
  fs::rename(path_ / from, path_ / to);
  folder_->sync();
}

void FolderDisk::remove(const std::string& name) {
  check_in_place(*folder_);
  forget(name);
  if (fs::remove(path_ / name)) folder_->sync();
}

std::unique_ptr<FolderDisk::OpenFile> FolderDisk::take_writer(const std::string& name, int flags) {
  std::unique_lock lock(mutex_);
  auto kept = writers_.extract(name);
  lock.unlock();
  if (kept) return std::move(kept.mapped());
  if (is_durable(name) && !fs::exists(path_ / name)) displaced_ = true;
  check_in_place(*folder_);
  auto file = std::make_unique<OpenFile>(path_ / name, O_WRONLY | flags);
  if (repairs_) file->give_to_owner_of(*folder_);
  return file;
}

void FolderDisk::keep_writer(const std::string& name, std::unique_ptr<OpenFile> file) {
  const std::scoped_lock lock(mutex_);
  writers_[name] = std::move(file);
}

bool FolderDisk::is_durable(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return durable_names_.contains(name);
}

void FolderDisk::forget(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  durable_names_.erase(name);
  writers_.erase(name);
}

}  // namespace duelcast
