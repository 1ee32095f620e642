#include "runtime/log/snapshot_transfer.h"

namespace duelcast::raft {

SnapshotPart SnapshotSender::next(size_t max_bytes) {
  SnapshotPart part{.last = snapshot_.last, .offset = sent_};
  if (!std::exchange(started_, true)) {
    for (const Bytes& piece : snapshot_.pieces) part.piece_sizes.push_back(piece.size());
  }
  for (size_t room = max_bytes; piece_ < snapshot_.pieces.size(); ++piece_) {
    Bytes& rest = snapshot_.pieces[piece_];
    const size_t size = std::min(room, rest.size());
    if (size > 0) part.slices.push_back(rest.slice(0, size));
    room -= size;
    sent_ += size;
    if (size < rest.size()) {
      rest = rest.slice(size);
      break;
    }
    rest = {};
  }
  return part;
}

std::optional<Snapshot> SnapshotReceiver::add(const SnapshotPart& part) {
  if (part.offset == 0) {
    *this = {};
    snapshot_.last = part.last;
    sizes_ = part.piece_sizes;
  }
  if (part.last != snapshot_.last || part.offset != received_) return {};
  finish_full_pieces();
  for (const Bytes& slice : part.slices) {
    piece_.reserve(sizes_.at(snapshot_.pieces.size()));
    piece_ += slice.view();
    received_ += slice.size();
    finish_full_pieces();
  }
  if (snapshot_.pieces.size() < sizes_.size()) return {};
  return std::exchange(snapshot_, {});
}

void SnapshotReceiver::finish_full_pieces() {
  while (snapshot_.pieces.size() < sizes_.size() && piece_.size() == sizes_[snapshot_.pieces.size()]) {
    snapshot_.pieces.emplace_back(std::exchange(piece_, {}));
  }
}

}  // namespace duelcast::raft
