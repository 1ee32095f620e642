#pragma once

#include <deque>

#include "base/window.h"
#include "runtime/node/node.h"
#include "stage/results/results.h"

namespace duelcast::stage {

inline Error store_busy() { return {Code::overloaded, "the stage's result store is busy"}; }

// Runs calls to a node's result store on the bulk thread, in order. It has the other members mend each row
// that proves damaged.
class StoreWorker : public Part {
 public:
  // What a change costs the disk is counted as its bytes, and this for each row.
  static constexpr size_t kRowCost = 4096;

  StoreWorker(Node& node, ResultStore& store);

  // `done` gets what `job` gave for the store, or nothing if it failed. `cost` is that of its change.
  template <class Job, class Done>
  void run(Job job, Done done, size_t cost = 0) {
    start(bind(std::move(job), std::move(done)), cost);
  }
  // For a long read. These take turns with the other jobs, and fail unread once their callers must be gone.
  template <class Job, class Done>
  void run_long(Job job, Done done) {
    long_jobs_.emplace_back(node_.now(), bind(std::move(job), std::move(done)));
    start_long();
  }
  // For a change that is tried until it succeeds. `done` learns whether it has.
  void write(size_t cost, std::function<void(ResultStore&)> job, std::function<void(bool)> done);
  // What one change may cost. The logs share the disk, and every cut and vote waits for as long as a change
  // holds it. So changes start small, and grow only while the disk takes them quickly.
  size_t room() const { return pace_.limit(); }
  // Readers are refused meanwhile.
  bool busy() const { return jobs_ + long_jobs_.size() >= kMaxJobs || hangs(); }
  // No job has ended for 2 s.
  bool hangs() const { return stuck_ticks_ > kHangsAfterTicks; }
  // It has hung lately, and no change has been quick since.
  bool slow() const { return node_.now() < slow_until_; }
  bool writes_fail() const { return writes_fail_; }

  // Whether the store is known to be of the shard's present history. Otherwise nothing is passed on from it.
  std::function<bool(const LogId&)> speaks_for;
  // Hears of each row that proves damaged.
  std::function<void(const StoredRow&)> on_damaged_row;
  // What the last failure said.
  const std::string& trouble() const { return trouble_; }
  // A call has found the whole file damaged.
  bool damaged() const { return damages_ > forgotten_; }
  // How many have.
  uint64_t damages() const { return damages_; }
  void forget_damage() { forgotten_ = damages_; }

  // This node's cell, itself included.
  const std::vector<NodeId>& members() const { return node_.fleet().find_cell(node_.self().cell)->members; }
  // Those of the others that are in reach.
  std::vector<NodeId> peers() const;

 private:
  static constexpr size_t kMaxJobs = 4096;

  static constexpr int kHangsAfterTicks = 4;

  struct Task {
    std::function<void()> job;
    std::function<void()> done;
  };

  template <class Job, class Done>
  Task bind(Job job, Done done) {
    auto value = std::make_shared<std::optional<std::invoke_result_t<Job&, ResultStore&>>>();
    return {[&store = store_, job = std::move(job), value]() mutable { value->emplace(job(store)); },
            [value, done = std::move(done)] { done(std::move(*value)); }};
  }
  void start(Task task, size_t cost = 0);
  void start_long();
  void watch();
  void note(const std::exception_ptr& failure);

  ResultStore& store_;
  size_t jobs_ = 0;
  Window pace_{{.least_bytes = 3 * kRowCost, .most_bytes = 4 << 20, .most_messages = 1, .queue = 100ms}};
  Time last_ended_;
  // With the times at which they came.
  std::deque<std::pair<Time, Task>> long_jobs_;
  bool long_job_runs_ = false;
  // It counts ticks, since a pause of the whole process is no fault of the disk.
  int stuck_ticks_ = 0;
  Timer watch_{node_, [this] { watch(); }};
  Time slow_until_;
  bool writes_fail_ = false;
  std::string trouble_;
  uint64_t damages_ = 0;
  uint64_t forgotten_ = 0;
  Time mend_at_;
  uint64_t& failures_;
};

}  // namespace duelcast::stage
