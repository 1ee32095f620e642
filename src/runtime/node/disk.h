#pragma once

#include <cerrno>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "contracts/model/ids.h"

namespace duelcast {

// Whether a failed read, by its errno, blames the medium and not the folder's rights or the process.
inline bool is_damage(int error) {
  return error == EIO || error == EUCLEAN || error == EBADMSG || error == ENODATA || error == EILSEQ;
}

// Stands in for each page that a bad sector makes unreadable.
inline const std::string kBadPage(4096, '\xBD');

// One node's folder of files. Calls block, so after start-up they belong in World::work jobs. Different
// threads may use different files at once. Failures throw std::system_error.
class Disk {
 public:
  virtual ~Disk() = default;

  // In name order.
  virtual std::vector<std::string> list() = 0;
  // It may hold kBadPage.
  virtual Bytes read(const std::string& name) = 0;
  // Creates the file if need be. A crash may lose or tear whatever was appended since the last sync.
  virtual void append(const std::string& name, std::span<const Bytes> pieces) = 0;
  // Writes again what has been read there, which takes no more room. The file's next call must be a sync.
  virtual void rewrite(const std::string& name, size_t offset, const Bytes& bytes) = 0;
  // Makes the file and its name durable.
  virtual void sync(const std::string& name) = 0;
  // These three are durable on return. A rename replaces its target atomically.
  virtual void truncate(const std::string& name, size_t size) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;

  // It changes when the machine goes back to a snapshot, if its hypervisor tells of that. It does not block.
  virtual uint64_t generation() { return 0; }
  // Once most of the cell has moved, empty members do not stand in for its folders,
  virtual bool awaits_carried_folders() const { return false; }
  // and no folder whose original could run too has a part in an election.
  virtual bool may_have_a_twin(Epoch /*of_its_logs*/) const { return false; }
  // The operator has said that it comes from another machine, and it has not served since. So it is no backup
  // of this one.
  virtual bool was_carried(Epoch /*of_its_logs*/) const { return false; }
};

}  // namespace duelcast
