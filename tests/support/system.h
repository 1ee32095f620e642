// For tests that use real files, processes and time.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/temp_folder.h"
#include "base/time.h"

namespace duelcast::test {

struct Ran {
  int status = 0;
  // Standard output and error together.
  std::string output;
};
Ran shell(const std::string& command);

// Whether the condition came true. The limit only ends a test that would hang.
[[nodiscard]] bool eventually(const std::function<bool()>& condition, Duration limit = 60s);

// A self-signed certificate for 127.0.0.1, which is also its own authority.
struct SelfSigned {
  std::filesystem::path cert;
  std::filesystem::path key;
};
SelfSigned make_self_signed(const TempFolder& folder, const std::string& name);

// Moves this process into a new namespace of that kind, as CLONE_NEWNET, in which it is root. Throws if it
// cannot.
void enter_namespace(int kind);

}  // namespace duelcast::test
