#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "runtime/node/disk.h"

namespace duelcast {

// The regular files of a real folder.
class FolderDisk : public Disk {
 public:
  enum class Access : uint8_t { own, repair, look };

  // `own` creates the folder and locks it against a second process. `repair` only locks it, and gives new
  // files to the folder's owner. `look` is for reading. Throws std::system_error.
  explicit FolderDisk(std::filesystem::path path, Access access = Access::own);
  FolderDisk(const FolderDisk&) = delete;
  FolderDisk& operator=(const FolderDisk&) = delete;
  ~FolderDisk() override;

  std::vector<std::string> list() override;
  Bytes read(const std::string& name) override;
  void append(const std::string& name, std::span<const Bytes> pieces) override;
  void rewrite(const std::string& name, size_t offset, const Bytes& bytes) override;
  void sync(const std::string& name) override;
  void truncate(const std::string& name, size_t size) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  uint64_t generation() override;

  // The generation then changes with the start of that file, which must change in place, or never if the path
  // is empty. The call itself leaves it as it is. Throws std::system_error.
  void read_generation_from(const std::filesystem::path& file);
  // Throws std::system_error if the folder, or a file that is being written, has left its path. From then on
  // every change does too, since the next start would not find it.
  void check_in_place();

 private:
  class OpenFile;

  // The descriptor that has written to the file since its last sync, or else a new one.
  std::unique_ptr<OpenFile> take_writer(const std::string& name, int flags);
  void keep_writer(const std::string& name, std::unique_ptr<OpenFile> file);
  void check_in_place(const OpenFile& file);
  void sync_what_was_found();
  bool is_durable(const std::string& name);
  void forget(const std::string& name);

  std::filesystem::path path_;
  bool repairs_;
  std::unique_ptr<OpenFile> folder_;
  std::unique_ptr<OpenFile> generation_;
  uint64_t generation_offset_ = 0;
  std::atomic<bool> displaced_ = false;
  std::atomic<bool> found_is_unsynced_ = false;
  // Syncing these files again needs no sync of the folder.
  std::set<std::string> durable_names_;
  // A failed write-back is reported only to a descriptor that was open, so each stays open until its sync.
  std::map<std::string, std::unique_ptr<OpenFile>> writers_;
  std::mutex mutex_;
};

}  // namespace duelcast
