#include "support/sim_disk.h"

#include <algorithm>
#include <system_error>

namespace duelcast::test {
namespace {

void fail_if(int error, const std::string& name) {
  if (error != 0) throw std::system_error(error, std::generic_category(), name);
}

}  // namespace

SimDisk::File& SimDisk::existing(const std::string& name) {
  fail_if(files_.contains(name) ? 0 : ENOENT, name);
  return files_[name];
}

std::vector<std::string> SimDisk::list() {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

Bytes SimDisk::read(const std::string& name) {
  fail_if(read_error, name);
  return Bytes(existing(name).bytes);
}

void SimDisk::append(const std::string& name, std::span<const Bytes> pieces) {
  std::string& bytes = files_[name].bytes;
  const size_t before = bytes.size();
  for (const Bytes& piece : pieces) bytes += piece.view();
  written += bytes.size() - before;
  if (append_error != 0) bytes.resize((before + bytes.size()) / 2);
  fail_if(append_error, name);
}

void SimDisk::rewrite(const std::string& name, size_t offset, const Bytes& bytes) {
  existing(name).bytes.replace(offset, bytes.size(), bytes.view());
}

void SimDisk::sync(const std::string& name) {
  File& file = existing(name);
  if (sync_error != 0) std::fill(file.bytes.begin() + file.synced, file.bytes.end(), '\0');
  file.synced = file.bytes.size();
  fail_if(sync_error, name);
  file.name_synced = true;
}

void SimDisk::truncate(const std::string& name, size_t size) {
  fail_if(sync_error, name);
  File& file = existing(name);
  file.bytes.resize(size);
  file.synced = size;
}

void SimDisk::rename(const std::string& from, const std::string& to) {
  fail_if(sync_error, from);
  File file = std::move(existing(from));
  file.name_synced = true;
  files_.erase(from);
  files_[to] = std::move(file);
}

void SimDisk::remove(const std::string& name) {
  fail_if(sync_error, name);
  files_.erase(name);
}

void SimDisk::lose_power(std::mt19937_64& rng) {
  std::erase_if(files_, [&](const auto& file) { return !file.second.name_synced && rng() % 2 == 0; });
  for (auto& [name, file] : files_) {
    const size_t unsynced = file.bytes.size() - file.synced;
    if (unsynced > 0) {
      const size_t place = file.synced + rng() % unsynced;
      const uint64_t fate = rng() % 4;
      if (fate == 0) file.bytes.resize(file.synced);
      if (fate == 1) file.bytes.resize(place);
      if (fate == 2) file.bytes[place] ^= 0x55;
    }
    file.synced = file.bytes.size();
    file.name_synced = true;
  }
}

bool SimDisk::flip_bit(std::mt19937_64& rng, std::string_view prefix) {
  std::vector<std::string*> choices;
  for (auto& [name, file] : files_) {
    if (name.starts_with(prefix) && !file.bytes.empty()) choices.push_back(&file.bytes);
  }
  if (choices.empty()) return false;
  std::string& bytes = *choices[rng() % choices.size()];
  const uint64_t bit = rng() % (bytes.size() * 8);
  bytes[bit / 8] ^= static_cast<char>(1U << (bit % 8));
  return true;
}

size_t SimDisk::bytes() const {
  size_t total = 0;
  for (const auto& [name, file] : files_) total += file.bytes.size();
  return total;
}

}  // namespace duelcast::test
