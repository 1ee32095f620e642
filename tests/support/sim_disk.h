#pragma once

#include <map>
#include <random>

#include "runtime/node/disk.h"

namespace duelcast::test {

// A disk in memory that outlives its node. Copy it to keep an old state, and assign the copy to roll back.
class SimDisk : public Disk {
 public:
  std::vector<std::string> list() override;
  Bytes read(const std::string& name) override;
  void append(const std::string& name, std::span<const Bytes> pieces) override;
  void rewrite(const std::string& name, size_t offset, const Bytes& bytes) override;
  void sync(const std::string& name) override;
  void truncate(const std::string& name, size_t size) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  uint64_t generation() override { return vm_generation; }
  bool may_have_a_twin(Epoch /*of_its_logs*/) const override { return unreleased_copy; }

  // Keeps, drops, cuts or garbles what each file has had appended since its last sync. Call it after
  // Sim::crash for a power loss, and leave it out for a killed process.
  void lose_power(std::mt19937_64& rng);
  void wipe() { files_.clear(); }
  // Flips one bit of a file whose name has this prefix: "wal-" or "snapshot-". False if there is none.
  bool flip_bit(std::mt19937_64& rng, std::string_view prefix = "");
  size_t bytes() const;

  // While one is not 0, those calls fail with it as errno. A failed append writes half of its bytes, and a
  // failed sync loses the bytes that it should have saved.
  int append_error = 0;
  int sync_error = 0;
  int read_error = 0;
  // All that was ever appended.
  uint64_t written = 0;
  uint64_t vm_generation = 0;
  bool unreleased_copy = false;

 private:
  struct File {
    std::string bytes;
    size_t synced = 0;
    bool name_synced = false;
  };
  File& existing(const std::string& name);

  std::map<std::string, File> files_;
};

}  // namespace duelcast::test
