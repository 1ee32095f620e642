#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

namespace duelcast {

class Audience;

// The order in which an edge that is short keeps its viewers: hosts, then voters, then spectators, and within
// each those who first asked it for a run. A viewer keeps its rank from one battle to the next.
class Seniority {
 public:
  enum class Kind : uint8_t { host, voter, spectator };
  struct Seat {
    Kind kind;
    uint64_t arrival;
    uint32_t number;
    auto operator<=>(const Seat&) const = default;
  };

  explicit Seniority(const Audience& audience) : audience_(audience) {}

  // Ranks those who are seated now, by their present tokens.
  void update();
  // The most senior first.
  std::span<const Seat> order() const { return order_; }
  // The place in that order of the viewer with this number.
  std::optional<size_t> rank_of(uint32_t number) const;

 private:
  const Audience& audience_;
  std::vector<Seat> order_;
  absl::flat_hash_map<uint32_t, uint32_t> ranks_;
};

}  // namespace duelcast
