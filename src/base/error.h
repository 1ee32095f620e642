// Refusals are values with stable wire codes. Broken invariants are bugs, and stop the process.
#pragma once

#include <boost/system/result.hpp>
#include <cstdint>
#include <functional>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>

namespace duelcast {

// The numbers and names are public: see docs/protocol.md.
enum class Code : uint8_t {
  ok = 0,
  malformed = 1,
  unauthorized = 2,
  forbidden = 3,
  unknown_battle = 4,
  unknown_layout = 5,
  unknown_host = 6,
  conflict = 7,
  too_large = 8,
  rate_limited = 9,
  overloaded = 10,
  unavailable = 11,
  timeout = 12,
  superseded = 13,
  out_of_window = 14,
  ended = 15,
  bad_chunk = 16,
  displaced = 17,
  not_watching = 18,
  unsupported = 19,
  not_found = 20,
  taken_down = 21,
  draining = 22,
  precondition_failed = 23,
  precondition_required = 24,
  needs_key = 25,
};

std::string_view name_of(Code code);
// Whether the same request can succeed later or on another node.
bool is_transient(Code code);

struct Error {
  Code code = Code::ok;
  std::string message;
};

// The outcome of work that finishes later.
template <class T>
using Result = boost::system::result<T, Error>;
template <class T>
using Reply = std::function<void(Result<T>)>;

// Thrown for bad input, and caught where that input came in.
class Refusal : public std::runtime_error {
 public:
  Refusal(Code code, const std::string& message) : std::runtime_error(message), code_(code) {}
  Code code() const { return code_; }
  Error error() const { return {code_, what()}; }

 private:
  Code code_;
};

[[noreturn]] void invariant_broken(std::string_view what, std::source_location where);

// Checked in every build.
inline void invariant(bool holds, std::string_view what,
                      std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    invariant_broken(what, where);
  }
}

}  // namespace duelcast
