// Preloaded into a node, it gives that node a slower core and disk. The file $SLOW_LIMITS has three numbers:
// how many times as long the event loop's work takes, the disk's bytes a second or 0, and 1 while the disk is
// stalled. What the node would have used at full speed is appended to $SLOW_USED.
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

namespace {

using namespace std::chrono_literals;

struct Limits {
  int slowness = 1;
  int64_t disk_bytes_per_s = 0;
  bool stalled = false;
};

bool is_node = false;

[[gnu::constructor]] void note_command(int count, char** words) {
  is_node = count > 1 && std::string_view(words[1]) == "node";
}

Limits read_limits() {
  Limits limits;
  std::ifstream(std::getenv("SLOW_LIMITS")) >> limits.slowness >> limits.disk_bytes_per_s >> limits.stalled;
  return limits;
}

void note_use(const char* resource, int64_t amount) {
  std::ofstream(std::getenv("SLOW_USED"), std::ios::app) << resource << ' ' << amount << '\n';
}

std::chrono::nanoseconds thread_cpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Only the event loop calls it. Its own sleeps and waits are not the node's work.
void pay_for_work() {
  static Limits limits;
  static auto paid = thread_cpu();
  static auto noted_at = std::chrono::steady_clock::now();
  static std::chrono::nanoseconds unnoted;
  static std::chrono::nanoseconds owed;
  const auto worked = thread_cpu() - paid;
  unnoted += worked;
  owed += worked * (limits.slowness - 1);
  const auto now = std::chrono::steady_clock::now();
  if (owed > 200us) {
    std::this_thread::sleep_for(owed);
    owed -= std::chrono::steady_clock::now() - now;
  }
  if (now - noted_at > 50ms) {
    noted_at = now;
    limits = read_limits();
    note_use("cpu", std::exchange(unnoted, 0ns) / 1us);
  }
  paid = thread_cpu();
}

void pay_for_sync(int file) {
  static std::mutex disk;
  static std::map<ino_t, off_t> synced;
  struct stat status {};
  fstat(file, &status);
  const std::scoped_lock lock(disk);
  const int64_t bytes =
      std::max<int64_t>(status.st_size - std::exchange(synced[status.st_ino], status.st_size), 0);
  while (read_limits().stalled) std::this_thread::sleep_for(5ms);
  if (const int64_t speed = read_limits().disk_bytes_per_s; speed > 0)
    std::this_thread::sleep_for(1'000'000us * bytes / speed);
  note_use("disk", bytes);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_wait(int set, epoll_event* events, int most, int timeout) {
  if (is_node) pay_for_work();
  return epoll_pwait(set, events, most, timeout, nullptr);
}

extern "C" int fdatasync(int file) {
  if (is_node) pay_for_sync(file);
  return static_cast<int>(syscall(SYS_fdatasync, file));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
