#include "stage/chunk_store.h"

#include "base/hash.h"
#include "log/disk_job.h"

namespace duelcast::stage {
namespace {

constexpr Duration kSweepEvery = 250ms;
// How long a chunk may take to reach a majority, and how long one that no shard names is kept.
constexpr Duration kSpreadLimit = 2s;
constexpr Duration kGrace = 4s;
constexpr Duration kFileSpan = 2s;
constexpr std::string_view kFilePrefix = "chunks-";
constexpr size_t kMaxQueuedBytes = 16U << 20U;

std::string file_name(uint64_t number) { return std::string(kFilePrefix) + std::to_string(number); }

Digest digest_of(const Bytes& chunk) {
  const XXH128_hash_t hash = XXH3_128bits(chunk.data(), chunk.size());
  return {reinterpret_cast<const char*>(&hash), sizeof hash};
}

}  // namespace

ChunkStore::ChunkStore(Node& node, Disk& disk, const Replica& replica, std::vector<const ShardState*> shards,
                       std::function<void()> arrived)
    : Part(node),
      disk_(disk),
      replica_(replica),
      shards_(std::move(shards)),
      arrived_(std::move(arrived)),
      members_(node.fleet().find_cell(node.self().cell)->members) {
  node.on<CopyChunk>([this](NodeId from, CopyChunk copy) {
    hold(copy.digest, std::move(copy.chunk), from);
    if (asked_.erase(copy.digest) != 0) arrived_();
  });
  node.on<ChunksHeld>([this](NodeId from, const ChunksHeld& held) {
    for (const Digest& digest : held.digests) on_held(from, digest);
  });
  node.on<AskChunks>([this](NodeId from, const AskChunks& ask) {
    for (const Digest& digest : ask.digests) {
      const auto found = held_.find(digest);
      if (found == held_.end() || node_.world().queued(from) > kMaxQueuedBytes) continue;
      node_.send(from, CopyChunk{digest, found->second.chunk});
    }
  });
  load();
  sweep_.set_in(kSweepEvery);
}

void ChunkStore::load() {
  for (const std::string& name : disk_.list()) {
    if (!name.starts_with(kFilePrefix)) continue;
    const uint64_t file = std::stoull(name.substr(kFilePrefix.size()));
    files_.insert(file);
    for (const raft::Record& record : raft::parse(name, disk_.read(name)).records) {
      if (!record.body.empty()) held_[digest_of(record.body)] = {record.body, node_.now(), file};
    }
  }
}

// A failed write tells nobody, and the next goes to a new file.
void ChunkStore::write() {
  if (writing_ || unwritten_.empty()) return;
  std::vector<raft::Record> records;
  if (file_began_ == Time() || node_.now() - file_began_ > kFileSpan) {
    files_.insert(files_.empty() ? 1 : *files_.rbegin() + 1);
    file_began_ = node_.now();
    records.push_back({raft::FileHead{}});
  }
  const uint64_t file = *files_.rbegin();
  std::erase_if(unwritten_, [this](const auto& entry) { return !held_.contains(entry.first); });
  for (const auto& [digest, sender] : unwritten_) {
    held_[digest].file = file;
    records.push_back({raft::PieceHead{}, held_[digest].chunk});
  }
  writing_ = true;
  raft::run_disk_job(
      node_, Workers::bulk,
      [&disk = disk_, name = file_name(file), records = std::move(records)] {
        disk.append(name, raft::frame(records));
        disk.sync(name);
      },
      [this, written = std::exchange(unwritten_, {})](const std::string& error) {
        writing_ = false;
        flush_.set_soon();
        if (!error.empty()) {
          file_began_ = {};
          return;
        }
        for (const auto& [digest, sender] : written) receipts_[sender].digests.push_back(digest);
      });
}

void ChunkStore::remove_unneeded_files() {
  uint64_t oldest = files_.empty() ? 0 : *files_.rbegin();
  for (const auto& [digest, held] : held_) oldest = held.file == 0 ? oldest : std::min(oldest, held.file);
  while (!files_.empty() && *files_.begin() < oldest) {
    raft::run_disk_job(
        node_, Workers::bulk, [&disk = disk_, name = file_name(*files_.begin())] { disk.remove(name); },
        [](const std::string& /*error*/) {});
    files_.erase(files_.begin());
  }
}

void ChunkStore::spread(const Bytes& chunk, std::function<void(const Digest&)> safe) {
  const Digest digest = digest_of(chunk);
  Spreading& spreading = spreading_[digest];
  spreading.since = node_.now();
  spreading.callers.push_back(std::move(safe));
  const Bytes message = pack(CopyChunk{digest, chunk});
  tell_peers(message);
  hold(digest, message.slice(message.size() - chunk.size()), node_.id());
}

const Bytes* ChunkStore::find(std::string_view digest) {
  if (const auto found = held_.find(Digest(digest)); found != held_.end()) {
    found->second.needed_at = node_.now();
    return &found->second.chunk;
  }
  if (asked_.emplace(digest).second) to_ask_.digests.emplace_back(digest);
  flush_.set_soon();
  return nullptr;
}

void ChunkStore::hold(const Digest& digest, Bytes chunk, NodeId sender) {
  held_[digest] = {std::move(chunk), node_.now()};
  unwritten_.emplace_back(digest, sender);
  flush_.set_soon();
}

void ChunkStore::on_held(NodeId holder, const Digest& digest) {
  const auto found = spreading_.find(digest);
  if (found == spreading_.end()) return;
  found->second.holders.insert(holder);
  if (found->second.holders.size() <= members_.size() / 2) return;
  const auto spread = spreading_.extract(found);
  for (const auto& safe : spread.mapped().callers) safe(digest);
}

void ChunkStore::tell_peers(const Bytes& message) {
  for (const NodeId peer : members_) {
    if (peer == node_.id() || !node_.healthy(peer) || node_.world().queued(peer) > kMaxQueuedBytes) continue;
    node_.world().send(peer, message);
  }
}

void ChunkStore::flush() {
  write();
  if (!to_ask_.digests.empty()) tell_peers(pack(std::exchange(to_ask_, {})));
  for (const auto& [to, receipt] : std::exchange(receipts_, {})) {
    if (to != node_.id()) {
      node_.send(to, receipt);
      continue;
    }
    for (const Digest& digest : receipt.digests) on_held(to, digest);
  }
}

void ChunkStore::sweep() {
  sweep_.set_in(kSweepEvery);
  asked_.clear();
  missing_ = 0;
  bool current = true;
  for (size_t log = 0; log < shards_.size(); ++log) {
    const LogStatus status = replica_.status()[log];
    current &= replica_.caught_up(log) && status.leader != NodeId::none;
    for (const auto& [serial, staged] : shards_[log]->battles()) {
      for (const auto& [number, digest] : staged.timeline.chunks) missing_ += find(digest.view()) == nullptr;
    }
  }
  const Time now = node_.now();
  std::erase_if(spreading_, [&](const auto& entry) { return now - entry.second.since > kSpreadLimit; });
  // A member that is behind cannot know which chunks the log names.
  if (!current) {
    for (auto& [digest, held] : held_) held.needed_at = now;
  }
  absl::erase_if(held_, [&](const auto& entry) { return now - entry.second.needed_at > kGrace; });
  remove_unneeded_files();
}

}  // namespace duelcast::stage
