#include "base/error.h"

#include <spdlog/spdlog.h>

#include <array>

namespace duelcast {

std::string_view name_of(Code code) {
  static constexpr auto kNames = std::to_array<std::string_view>({"ok",
                                                                  "malformed",
                                                                  "unauthorized",
                                                                  "forbidden",
                                                                  "unknown_battle",
                                                                  "unknown_layout",
                                                                  "unknown_host",
                                                                  "conflict",
                                                                  "too_large",
                                                                  "rate_limited",
                                                                  "overloaded",
                                                                  "unavailable",
                                                                  "timeout",
                                                                  "superseded",
                                                                  "out_of_window",
                                                                  "ended",
                                                                  "bad_chunk",
                                                                  "displaced",
                                                                  "not_watching",
                                                                  "unsupported",
                                                                  "not_found",
                                                                  "taken_down",
                                                                  "draining",
                                                                  "precondition_failed",
                                                                  "precondition_required",
                                                                  "needs_key"});
  const auto number = static_cast<size_t>(code);
  return number < kNames.size() ? kNames[number] : "unknown_code";
}

bool is_transient(Code code) {
  return code == Code::rate_limited || code == Code::overloaded || code == Code::unavailable ||
         code == Code::timeout || code == Code::draining;
}

void invariant_broken(std::string_view what, std::source_location where) {
  spdlog::critical("invariant broken at {}:{}: {}", where.file_name(), where.line(), what);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace duelcast
