#include "support/system.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "base/error.h"

namespace duelcast::test {

Ran shell(const std::string& command) {
  FILE* pipe = popen(fmt::format("({}) 2>&1", command).c_str(), "re");
  invariant(pipe != nullptr, "a shell can be started");
  Ran ran;
  for (int c = std::fgetc(pipe); c != EOF; c = std::fgetc(pipe)) ran.output.push_back(static_cast<char>(c));
  const int status = pclose(pipe);
  ran.status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  return ran;
}

bool eventually(const std::function<bool()>& condition, Duration limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

SelfSigned make_self_signed(const TempFolder& folder, const std::string& name) {
  SelfSigned files{folder / (name + ".crt"), folder / (name + ".key")};
  const Ran ran = shell(
      fmt::format("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN={} "
                  "-addext subjectAltName=IP:127.0.0.1 -out '{}' -keyout '{}'",
                  name, files.cert.string(), files.key.string()));
  invariant(ran.status == 0, ran.output);
  return files;
}

void enter_namespace(int kind) {
  const std::string users = fmt::format("0 {} 1", geteuid());
  const std::string groups = fmt::format("0 {} 1", getegid());
  const bool root = geteuid() == 0;
  if (unshare(kind | (root ? 0 : CLONE_NEWUSER)) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot enter a namespace");
  if (root) return;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << users;
  std::ofstream("/proc/self/gid_map") << groups;
}

}  // namespace duelcast::test
