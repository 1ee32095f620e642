#pragma once

#include "runtime/node/node.h"
#include "stage/results.h"

namespace duelcast::stage {

// Runs calls to a node's result store on the bulk thread, in order. It has the other members mend each row
// that proves damaged.
class StoreWorker : public Part {
 public:
  StoreWorker(Node& node, ResultStore& store);

  // `done` gets what `job` gave for the store, or nothing if it failed.
  template <class Job, class Done>
  void run(Job job, Done done) {
    auto value = std::make_shared<std::optional<std::invoke_result_t<Job&, ResultStore&>>>();
    start([&store = store_, job = std::move(job), value]() mutable { value->emplace(job(store)); },
          [value, done = std::move(done)] { done(std::move(*value)); });
  }
  // Readers are refused meanwhile.
  bool busy() const { return jobs_ >= kMaxJobs; }

  // What the last failure said.
  const std::string& trouble() const { return trouble_; }
  // A call has found the whole file damaged.
  bool damaged() const { return damaged_; }
  void forget_damage() { damaged_ = false; }

  // This node's cell, itself included.
  const std::vector<NodeId>& members() const { return node_.fleet().find_cell(node_.self().cell)->members; }
  // Those of the others that are in reach.
  std::vector<NodeId> peers() const;

 private:
  static constexpr size_t kMaxJobs = 4096;

  void start(std::function<void()> job, std::function<void()> done);
  void note(const std::exception_ptr& failure);

  ResultStore& store_;
  size_t jobs_ = 0;
  std::string trouble_;
  bool damaged_ = false;
  Time mend_at_;
  uint64_t& failures_;
};

}  // namespace duelcast::stage
