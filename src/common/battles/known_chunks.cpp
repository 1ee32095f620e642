#include "common/battles/known_chunks.h"

namespace duelcast::stage {
namespace {

// Enough that a few fetches do not push out the live cuts' chunks. A mixer may also get cuts of a former
// subscription, so it remembers more.
constexpr uint64_t kSentCuts = 8;
constexpr uint64_t kReceivedCuts = 12;

// Whether the cut has any.
bool for_numbered_chunks(Cut& cut, const auto& visit) {
  bool any = false;
  for (Tile& tile : cut.tiles) {
    if (tile.numbers.size() != tile.earlier.size() + 1) continue;
    for (size_t k = 0; k < tile.earlier.size(); ++k) visit(tile.numbers[k], tile.earlier[k]);
    visit(tile.numbers.back(), tile.chunk);
    any = true;
  }
  return any;
}

}  // namespace

void SentChunks::leave_out_known(Cut& cut) {
  const bool counts = for_numbered_chunks(cut, [this](uint64_t number, Bytes& chunk) {
    if (!named_.insert_or_assign(number, cuts_).second) chunk = {};
  });
  if (!counts) return;
  ++cuts_;
  absl::erase_if(named_, [this](const auto& entry) { return entry.second + kSentCuts < cuts_; });
}

bool ReceivedChunks::complete(Cut& cut) {
  bool whole = true;
  const bool counts = for_numbered_chunks(cut, [&](uint64_t number, Bytes& chunk) {
    Known& known = known_[number];
    known.named = cuts_;
    // A copy, as its message carries other battles' cuts too and should not stay alive.
    if (!chunk.empty() && chunk != known.chunk) known.chunk = Bytes::copy(chunk.view());
    chunk = known.chunk;
    whole &= !chunk.empty();
  });
  if (!counts) return true;
  ++cuts_;
  absl::erase_if(known_, [this](const auto& entry) { return entry.second.named + kReceivedCuts < cuts_; });
  return whole;
}

}  // namespace duelcast::stage
