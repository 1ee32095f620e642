#include "stage/stage.h"

#include <deque>

#include "stage/leader.h"

namespace duelcast {
namespace stage {
namespace {

// One shard on one node.
class Shard : public Machine {
 public:
  Shard(Services& services, LogNumber log) : services_(services), log_(log) {}

  const ShardState& state() const { return state_; }
  // Null unless this node leads.
  Leader* leader() const { return leader_.get(); }
  void stop() { leader_.reset(); }

  void apply(LogIndex index, const Bytes& entry) override {
    const uint64_t settled = state_.books().settled;
    state_.apply(entry, services_.node.now(), leader_ ? leader_->observers() : std::span<Observer* const>());
    if (leader_) leader_->on_applied(index);
    if (state_.books().settled != settled) services_.archive.catch_up(log_);
  }
  std::vector<Bytes> snapshot() override { return state_.snapshot(); }
  Outline outline() override { return state_.outline(); }
  void restore(std::vector<Bytes> pieces) override {
    state_.restore(std::move(pieces), services_.node.now());
  }
  void on_lead() override { leader_ = std::make_unique<Leader>(services_, log_, state_); }
  void on_follow() override {
    if (leader_) leader_->resign();
    stop();
  }

 private:
  Services& services_;
  LogNumber log_;
  ShardState state_;
  std::unique_ptr<Leader> leader_;
};

}  // namespace
}  // namespace stage

using namespace stage;

class Stage::Parts : public Part {
 public:
  Parts(Node& node, Disk& disk, ResultStore& results, Notifier notifier)
      : Part(node),
        shards_(make_shards()),
        leaders_(node),
        lanes_(node, leaders_, std::bind_front(&Parts::on_reports, this)),
        replica_(node, disk, of_each_shard<Machine*>([](Shard& shard) { return &shard; })),
        archive_(node, results, replica_,
                 of_each_shard<const ShardState*>([](Shard& shard) { return &shard.state(); })),
        services_{node, replica_, lanes_, archive_, std::move(notifier)} {
    serve<ClientRequests>(services_.clients);
    serve<CutRequests>(services_.mixers);
    serve<FeedRequests>(services_.feeds);
    add_gauge("stage_battles", "Battles in memory",
              [](const ShardState& state) { return state.battles().size(); });
    add_gauge("stage_webhooks_waiting", "Finals that the platform has not taken",
              [](const ShardState& state) { return state.books().unnotified.size(); });
  }

  ~Parts() override {
    for (Shard& shard : shards_) shard.stop();
  }

  Replica& replica() { return replica_; }

  void on_peer_reset(NodeId peer) override {
    for (const Shard& shard : shards_) {
      if (shard.leader() != nullptr) shard.leader()->forget(peer);
    }
  }

  uint64_t load_of(const BattleId& battle) const override {
    if (battle.shard.log >= shards_.size() || battle.shard != replica_.id(battle.shard.log)) return 0;
    return leader_of(battle.shard) != nullptr ? 2 : 1;
  }

 private:
  std::deque<Shard> make_shards() {
    std::deque<Shard> shards;
    const LogNumber logs = node_.fleet().find_cell(node_.self().cell)->logs;
    for (LogNumber log = 0; log < logs; ++log) shards.emplace_back(services_, log);
    return shards;
  }

  template <class T>
  std::vector<T> of_each_shard(const std::function<T(Shard&)>& get) {
    std::vector<T> values;
    values.reserve(shards_.size());
    for (Shard& shard : shards_) values.push_back(get(shard));
    return values;
  }

  Leader* leader_of(const LogId& shard) const {
    return shard.log < shards_.size() ? shards_[shard.log].leader() : nullptr;
  }

  template <class Requests, class Replies>
  void serve(Outbox<Replies>& replies) {
    node_.on<Requests>([this, &replies](NodeId from, Requests requests) {
      std::set<LogId> refused;
      const auto take = [&](auto& request) {
        const LogId shard = shard_of(request);
        if (Leader* leader = leader_of(shard)) return leader->take(from, std::move(request), replies);
        if (refused.insert(shard).second) replies.send(from, NotLeader{shard});
      };
      for (auto& item : requests.items) std::visit(take, item);
    });
  }

  void on_reports(const tally::Counts::Group& group, bool urgent, std::function<void()> committed) {
    if (Leader* leader = leader_of(group.reach.shard))
      leader->scorer().on_reports(group, urgent, std::move(committed));
  }

  void add_gauge(const std::string& name, const std::string& help, size_t (*read)(const ShardState&)) {
    node_.metrics().gauge(name, help, [this, read] {
      size_t sum = 0;
      for (const Shard& shard : shards_) sum += read(shard.state());
      return sum;
    });
  }

  std::deque<Shard> shards_;
  Leaders leaders_;
  LaneWatcher lanes_;
  Replica replica_;
  Archive archive_;
  Services services_;
};

Stage::Stage(Node& node, Disk& disk, ResultStore& results, Notifier notifier)
    : parts_(std::make_unique<Parts>(node, disk, results, std::move(notifier))) {}

Stage::~Stage() = default;

Replica& Stage::replica() { return parts_->replica(); }

}  // namespace duelcast
