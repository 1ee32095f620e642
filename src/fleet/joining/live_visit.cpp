#include "fleet/joining/live_visit.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "fleet/joining/live_world.h"
#include "fleet/machine_list.h"

namespace duelcast::joining {
namespace {

class LiveVisitor : public Visitor {
 public:
  explicit LiveVisitor(std::string_view secret) : world_(io_, secret) {}

 private:
  struct World : LiveWorld {
    using LiveWorld::LiveWorld;

    std::vector<std::string> seeds() override {
      const char* seed = std::getenv("DUELCAST_JOIN");
      return addresses_of(seed != nullptr ? seed : "");
    }
  };

  Surroundings& world() override { return world_; }
  void run_until(const std::function<bool()>& done) override {
    io_.restart();
    while (!done()) io_.run_one();
  }
  void rest(Duration span) override { std::this_thread::sleep_for(span); }
  WallMs wall_ms() override { return wall_clock_ms(); }
  uint64_t random() override { return new_life(); }

  boost::asio::io_context io_;
  World world_;
};

}  // namespace

WallMs wall_clock_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::unique_ptr<Visit> visit_fleet(const FleetFile& copy, const std::filesystem::path& path) {
  return std::make_unique<Visit>(std::make_unique<LiveVisitor>(copy.secrets.node), copy, path);
}

CurrentFile::CurrentFile(const std::filesystem::path& path) : copy(FleetFile::load(path)) {
  if (!copy.join) return;
  try {
    visit = visit_fleet(copy, path);
    file = visit->file();
  } catch (const Refusal& refusal) {
    visit.reset();
    spdlog::warn("goes by a copy that may be old: {}", refusal.what());
  }
}

}  // namespace duelcast::joining
