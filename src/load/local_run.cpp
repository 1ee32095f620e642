#include "load/local_run.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/temp_folder.h"
#include "load/faults.h"
#include "load/part.h"
#include "server/children.h"

namespace duelcast::load {
namespace {

namespace fs = std::filesystem;

// From the end of the setup to time 0.
constexpr Duration kLeadIn = 1200ms;
constexpr Duration kLookEvery = 20ms;

fs::path empty_folder(const fs::path& path) {
  create_directories(path);
  if (!is_empty(path)) throw Refusal(Code::malformed, path.string() + " is not empty");
  return path;
}

// A part in a forked process, which dies with this one.
class PartProcess {
 public:
  PartProcess(const Scenario& scenario, const FleetFile& fleet, PartOptions options, const fs::path& folder)
      : record_(folder / fmt::format("part{}.record", options.share.part + 1)),
        ready_(fs::path(record_).replace_extension("ready")),
        pid_(fork()) {
    if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start a part");
    if (pid_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      options.ready = [this] { std::ofstream(ready_).flush(); };
      play_part(scenario, fleet, options).save(record_);
      _exit(0);
    } catch (const std::exception& error) {
      spdlog::error("part {}: {}", options.share.part + 1, error.what());
      _exit(1);
    }
  }
  PartProcess(const PartProcess&) = delete;
  PartProcess& operator=(const PartProcess&) = delete;
  ~PartProcess() {
    if (pid_ != 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
  }

  bool ready() const { return exists(ready_); }
  // Throws if it failed.
  bool finished() {
    int status = 0;
    if (pid_ != 0 && waitpid(pid_, &status, WNOHANG) == pid_) pid_ = 0;
    if (WIFSIGNALED(status))
      throw std::runtime_error(fmt::format("a part died of signal {}", WTERMSIG(status)));
    if (status != 0) throw std::runtime_error("a part of the generator failed");
    return pid_ == 0;
  }
  PartRecord record() const { return PartRecord::load(record_); }

 private:
  fs::path record_;
  fs::path ready_;
  pid_t pid_;
};

std::optional<PrivateNetwork> network_for(const Scenario& scenario) {
  const bool cuts = std::ranges::any_of(scenario.events, &Event::cuts_links);
  if (!cuts && !scenario.viewers.has_path()) return std::nullopt;
  return PrivateNetwork();
}

class LocalRun {
 public:
  // With `setup`, time 0 is fixed now, that long and the lead-in ahead.
  LocalRun(const Scenario& scenario, const LocalOptions& options, std::optional<Duration> setup)
      : scenario_(scenario),
        network_(network_for(scenario)),
        folder_(options.folder.empty() ? scratch_.path() : empty_folder(options.folder)),
        notices_(folder_ / "notices.jsonl"),
        cluster_({.folder = folder_, .shape = options.sizing.shape, .own_tls = options.tls}),
        meter_(cluster_.file(), [this](const std::string& name) { return cluster_.pid(name); }),
        faults_(scenario, cluster_, meter_, network_ ? &*network_ : nullptr, notices_) {
    replace_file(notices_, "");
    if (setup) zero_ = client::steady_now() + *setup + kLeadIn;
    const fs::path ca = options.tls ? cluster_.file().client_tls->cert : fs::path();
    const auto parts = static_cast<uint32_t>(options.sizing.parts);
    for (uint32_t part = 0; part < parts; ++part) {
      parts_.emplace_back(
          scenario, cluster_.file(),
          PartOptions{.share = {part, parts}, .ca = ca, .planned_zero = zero_, .notices = notices_}, folder_);
    }
  }

  // Empty if the parts were not ready in time.
  std::optional<Evidence> play() {
    spdlog::info("{} nodes are up, and {} parts are connecting", cluster_.file().nodes.size(), parts_.size());
    while (running() > 0 && !std::ranges::all_of(parts_, &PartProcess::ready)) {
      if (client::steady_now() + kLeadIn / 2 > zero_) return std::nullopt;
      rest(kLookEvery);
    }
    if (zero_ != kNever) rest(-elapsed() - kLeadIn);
    faults_.copy_disks();
    if (zero_ == kNever) zero_ = client::steady_now() + kLeadIn;
    append_notice(notices_, Start{client::wall_now() - elapsed() / 1ms});

    run_until(0s);
    spdlog::info("time 0: playing for {} s", to_seconds(scenario_.duration));
    meter_.sample(faults_.healthy());
    meter_.set_running(true);
    run_until(scenario_.duration);
    meter_.sample(faults_.healthy());
    meter_.set_running(false);
    while (running() > 0) run_until(elapsed() + kLookEvery);
    meter_.sample(faults_.healthy());

    Evidence evidence{
        .notices = NoticeReader(notices_).read(), .usage = meter_.usage(), .failures = faults_.failures()};
    for (const PartProcess& part : parts_) evidence.parts.push_back(part.record());
    return evidence;
  }

 private:
  Duration elapsed() const { return client::steady_now() - zero_; }
  size_t running() {
    return std::ranges::count_if(parts_, [](PartProcess& part) { return !part.finished(); });
  }

  void rest(Duration span) const {
    if (stop_.wait(std::max(span, Duration::zero()))) throw std::runtime_error("interrupted");
  }

  void run_until(Duration until) {
    while (running() > 0 && elapsed() < until) {
      faults_.advance([this] { return elapsed(); });
      rest(std::min({faults_.next_due(), until, elapsed() + kLookEvery}) - elapsed());
    }
  }

  const Scenario& scenario_;
  std::optional<PrivateNetwork> network_;
  StopSignals stop_;
  TempFolder scratch_;
  fs::path folder_;
  fs::path notices_;
  LocalCluster cluster_;
  UsageMeter meter_;
  Faults faults_;
  std::deque<PartProcess> parts_;
  Time zero_ = kNever;
};

}  // namespace

Evidence run_locally(const Scenario& scenario, const LocalOptions& options) {
  // A battle's clock starts at its creation, so timed battles need time 0 before the viewers are seated.
  std::optional<Duration> setup = setup_time(scenario, options.sizing.parts);
  while (true) {
    std::optional<Evidence> evidence = LocalRun(scenario, options, setup).play();
    if (evidence) return std::move(*evidence);
    if (!setup || 2 * *setup > Platform::kLongestSetup) throw std::runtime_error("the setup takes too long");
    spdlog::warn("the setup took over {:.1f} s: starting again with twice the time", to_seconds(*setup));
    *setup *= 2;
    if (options.folder.empty()) continue;
    for (const auto& made : fs::directory_iterator(options.folder)) remove_all(made.path());
  }
}

}  // namespace duelcast::load
