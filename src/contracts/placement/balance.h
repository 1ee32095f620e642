// Evens out the machines' loads with the viewers of battles that are on several of them anyway. So it sends
// no rendition to a further machine. See journal/even-machines.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace duelcast {

class Balance {
 public:
  // Under this load, a machine keeps all who come.
  static constexpr double kLeastLoad = 0.1;

  // For each of a battle's edges, the mean load of the edges on its machine, if that is known.
  explicit Balance(std::vector<std::optional<double>> loads);

  // The place of the edge for a newcomer whom chance has brought to `drawn`. The further that one's machine
  // is above the mean, the likelier it gives way to the lightest of a few others. Loads are a second or two
  // old, so sending all to the very lightest would flood it.
  size_t place(size_t drawn, absl::FunctionRef<uint64_t()> random) const;

 private:
  std::vector<std::optional<double>> loads_;
  double mean_ = 0;
};

}  // namespace duelcast
