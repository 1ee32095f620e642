#include "stage/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace duelcast::stage {
namespace {

constexpr Duration kTick = 500ms;
constexpr size_t kPageResults = 2000;
// Beyond this many jobs, a search is refused as overloaded.
constexpr size_t kMaxJobs = 4096;
constexpr Duration kPruneEvery = 10s;
constexpr size_t kPruneResults = 10'000;

}  // namespace

Archive::Archive(Node& node, ResultStore& store, const Replica& replica,
                 std::vector<const ShardState*> shards)
    : Part(node),
      store_(store),
      replica_(replica),
      shards_(std::move(shards)),
      marks_{{node.id(), store.marks()}},
      writing_(shards_.size()),
      ask_at_(shards_.size()),
      failures_(node.metrics().counter("stage_store_failures_total", "Failed calls to the result store")),
      timer_(node, [this] { tick(); }) {
  node.on<StoredMarks>([this](NodeId from, StoredMarks message) {
    marks_[from] = std::move(message.marks);
    clocks_[from] = message.wall_ms;
  });
  node.on<AskResults>([this](NodeId from, const AskResults& ask) { send_page(from, ask); });
  node.on<ResultPage>([this](NodeId /*from*/, ResultPage page) { write(std::move(page)); });
  node.metrics().gauge("stage_store_jobs", "Calls that wait for the result store", [this] { return jobs_; });
  timer_.set_soon();
}

uint64_t Archive::stored_by_majority(const LogId& shard) const {
  std::vector<uint64_t> marks;
  for (const NodeId member : members()) marks.push_back(mark_of(member, shard));
  std::ranges::sort(marks);
  return marks[marks.size() / 2];
}

void Archive::find(const BattleId& id, Reply<BattlePtr> reply) {
  if (jobs_ >= kMaxJobs) return reply(Error{Code::overloaded, "the stage's result store is busy"});
  auto found = std::make_shared<std::optional<Battle>>();
  work([&store = store_, id, found] { *found = store.find(id); },
       [found, reply = std::move(reply)](bool worked) {
         if (!worked) return reply(Error{Code::unavailable, "the stage cannot read its result store"});
         reply(*found ? std::make_shared<const Battle>(std::move(**found)) : nullptr);
       });
}

void Archive::catch_up(LogNumber log) {
  const ShardState& state = *shards_[log];
  const LogId shard = replica_.id(log);
  const uint64_t mark = stored(shard);
  if (shard.epoch == 0 || writing_[log] || mark >= state.books().settled) return;
  if (mark >= state.books().retired) {
    // One wrong clock must not drop a result early. So its age counts from the latest clock, and up to the
    // time that a majority has reached.
    const std::vector<WallMs> clocks = cell_clocks();
    if (clocks[clocks.size() / 2] == 0) return;
    ResultPage page{shard, mark, std::min(state.books().settled, mark + kPageResults)};
    for (uint64_t sequence = mark + 1; sequence <= page.mark; ++sequence) {
      page.results.push_back({sequence, state.find_result(sequence)->battle, clocks.back()});
    }
    return write(std::move(page));
  }
  if (node_.now() < ask_at_[log]) return;
  std::vector<NodeId> ahead = members();
  std::erase_if(ahead, [&](NodeId peer) { return mark_of(peer, shard) <= mark || !node_.healthy(peer); });
  if (ahead.empty()) return;
  ask_at_[log] = node_.now() + kTick;
  node_.send(ahead[node_.world().random() % ahead.size()], AskResults{shard, mark});
}

std::string Archive::waiting_for() const {
  for (size_t log = 0; log < shards_.size(); ++log) {
    if (stored(replica_.id(log)) < shards_[log]->books().retired) {
      return "the stored results of shard " + std::to_string(log) + " from another member";
    }
  }
  return {};
}

void Archive::work(std::function<void()> job, std::function<void(bool)> done) {
  ++jobs_;
  auto failure = std::make_shared<std::string>();
  const auto guarded = [job = std::move(job), failure] {
    try {
      job();
    } catch (const std::runtime_error& error) {
      *failure = error.what();
    }
  };
  node_.world().work(Workers::bulk, guarded, [this, done = std::move(done), failure] {
    --jobs_;
    if (!failure->empty()) {
      ++failures_;
      spdlog::error("{}", *failure);
    }
    done(failure->empty());
  });
}

void Archive::tick() {
  timer_.set_in(kTick);
  for (const NodeId peer : members()) {
    if (peer == node_.id() || !node_.healthy(peer)) continue;
    node_.send(peer, StoredMarks{marks_[node_.id()], node_.world().wall_ms()});
  }
  for (size_t log = 0; log < shards_.size(); ++log) catch_up(log);
  if (node_.now() < prune_at_) return;
  prune_at_ = kNever;
  const WallMs now = cell_clocks()[members().size() / 2];
  const WallMs before = now - std::min<WallMs>(now, node_.settings().keep_results / 1ms);
  work([&store = store_, before] { store.prune(before, kPruneResults); },
       [this](bool /*worked*/) { prune_at_ = node_.now() + kPruneEvery; });
}

void Archive::write(ResultPage page) {
  const LogNumber log = page.shard.log;
  if (log >= shards_.size() || writing_[log] || page.after != stored(page.shard)) return;
  writing_[log] = true;
  const auto shared = std::make_shared<const ResultPage>(std::move(page));
  work([&store = store_, shared] { store.add(shared->shard, shared->results, shared->mark); },
       [this, log, shared](bool worked) {
         writing_[log] = false;
         if (!worked) return;
         marks_[node_.id()][shared->shard] = shared->mark;
         ask_at_[log] = {};
         catch_up(log);
       });
}

void Archive::send_page(NodeId to, const AskResults& ask) {
  if (stored(ask.shard) <= ask.after || jobs_ >= kMaxJobs) return;
  auto page = std::make_shared<ResultPage>(ResultPage{ask.shard, ask.after, stored(ask.shard)});
  work([&store = store_, page] { page->results = store.page(page->shard, page->after, kPageResults); },
       [this, to, page](bool worked) {
         if (page->results.size() == kPageResults) page->mark = page->results.back().sequence;
         if (worked) node_.send(to, *page);
       });
}

std::vector<WallMs> Archive::cell_clocks() const {
  std::vector<WallMs> clocks{node_.world().wall_ms()};
  for (const auto& [peer, clock] : clocks_) clocks.push_back(clock);
  clocks.resize(members().size());
  std::ranges::sort(clocks);
  return clocks;
}

uint64_t Archive::mark_of(NodeId member, const LogId& shard) const {
  const auto marks = marks_.find(member);
  if (marks == marks_.end()) return 0;
  const auto mark = marks->second.find(shard);
  return mark == marks->second.end() ? 0 : mark->second;
}

const std::vector<NodeId>& Archive::members() const {
  return node_.fleet().find_cell(node_.self().cell)->members;
}

}  // namespace duelcast::stage
