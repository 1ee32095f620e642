// A simulated stage cell and tally cell, with edges and mixers that record what they get.
#pragma once

#include <gmock/gmock.h>

#include "common/battles/stage_client.h"
#include "contracts/protocol/messages.h"
#include "edge/hosts/feed_forwarder.h"
#include "edge/votes/vote_router.h"
#include "mixer/cut_source.h"
#include "stage/stage.h"
#include "support/cells.h"

namespace duelcast {

// What Result::value does with an error.
[[noreturn]] inline void throw_exception_from_error(const Error& error,
                                                    const boost::source_location& /*where*/) {
  throw Refusal(error.code, error.message);
}

}  // namespace duelcast

namespace duelcast::test {

inline constexpr CellNumber kStageCell = 1;
inline constexpr CellNumber kTallyCell = 101;

struct StageEdge : StageClient::Watcher {
  explicit StageEdge(Node& node);
  void on_watched(const BattleId& /*id*/, const Result<BattlePtr>& news) override { watched.push_back(news); }

  std::vector<Result<BattlePtr>> watched;
  Leaders leaders;
  StageClient client;
  FeedForwarder feeds;
  VoteRouter votes;
};

struct CutRecorder : CutSource::Listener {
  struct Seen {
    Time when;
    CutPtr cut;
    Time cut_at;
  };

  explicit CutRecorder(Node& own_node) : node(own_node), leaders(node), source(node, leaders, *this) {}
  // Fails the test if the live cuts repeat an index, skip one that could still be shown,
  // or their counts fall.
  void on_cut(const BattleId& battle, CutPtr cut, Time cut_at, PeerClocks::Doubt /*doubt*/,
              Index /*kept_from*/, bool is_live) override;
  void on_cut_refused(const BattleId& /*battle*/, std::optional<Index> index, Code code) override {
    refusals.emplace_back(index, code);
  }

  Node& node;
  Leaders leaders;
  CutSource source;
  // A full window lets the stage skip any cut.
  bool may_be_held_up = false;
  std::map<BattleId, std::vector<Seen>> live;
  std::vector<CutPtr> fetched;
  std::vector<std::pair<std::optional<Index>, Code>> refusals;
};

// A host's connection to an edge.
struct TestHost : Socket {
  void send(std::string_view frames, const SharedFrame* shared) override;
  size_t unsent() override { return 0; }
  void close() override { closed = true; }

  // Sends the next chunk, with `change` applied to its bytes.
  void send_chunk(const std::function<void(std::string&)>& change = {});

  std::unique_ptr<Session> session;
  // Tells this connection's payloads from those of another.
  uint64_t seed = 0;
  bool streaming = false;
  bool answers_pings = true;
  uint16_t last_ping = 0;
  uint64_t mark = 0;
  bool closed = false;
  // As of FeedStarted.
  std::optional<protocol::Terms> terms;
  std::optional<protocol::FeedStarted> started;
  std::optional<protocol::Goodbye> goodbye;
  std::vector<Bytes> sent;
  std::vector<Time> sent_at;
  std::vector<protocol::ChunkAnswer> answers;
  std::vector<Time> heard_at;
  Sim* sim = nullptr;
};

BattleSpec small_spec(size_t hosts = 2);

class StageTest : public testing::Test {
 protected:
  explicit StageTest(Settings settings = {}, uint64_t seed = 1, size_t ingests = 0, Format format = kFormat);

  void start_stage(NodeId id);
  NodeId leader(const BattleId& id) { return leader_of(sim, kStageCell, id.shard.log); }
  // Crashes the battle's leader without a word, and gives its ID.
  NodeId kill_leader(const BattleId& id);
  void wait_for(const std::function<bool()>& condition, Duration limit = 10s,
                std::source_location where = std::source_location::current());

  Result<BattleId> try_mint();
  BattleId mint();
  Result<BattlePtr> run(const BattleId& id, command::Command command, size_t edge = 0);
  // Throws if the command is refused.
  Battle must(const BattleId& id, command::Command command);
  Error refusal(const BattleId& id, command::Command command);
  // The first mixer follows the new battle.
  BattleId create(const BattleSpec& spec = small_spec());
  // Casts that many new votes, each until it is counted.
  void vote(const BattleId& id, HostNumber host, size_t count, uint32_t gift = 0);
  Battle wait_for_final(const BattleId& id);
  History history(const BattleId& id) {
    return must(id, command::Read{.with_history = true}).history.value();
  }
  std::vector<History::Kind> events(const BattleId& id);

  // Returns once the feed is started or refused.
  TestHost& connect(const BattleId& id, const std::string& host, size_t edge = 0,
                    std::optional<Grant> grant = {}, uint64_t since = 0, uint64_t waited_s = 0,
                    uint64_t choice = 0);
  // Sends a chunk each period, up to `jitter` late, for as long as `streaming` holds.
  void stream(TestHost& host, Duration jitter = 0s);

  const std::vector<CutRecorder::Seen>& cuts(const BattleId& id) { return mixers[0]->live[id]; }
  const Cut& newest(const BattleId& id) { return *cuts(id).back().cut; }
  // The seat's tiles so far, a letter each: Live, Held, Placeholder or Blanked.
  std::string states(const BattleId& id, Seat seat);
  std::vector<Bytes> live_chunks(const BattleId& id, Seat seat);
  // Whether the first seat's live tiles are that host's chunks, in order and none twice.
  bool shown_in_order(const BattleId& id, const TestHost& host);

  SimDisks disks;
  std::map<NodeId, ResultStore> stores;
  // What the platform's webhook does.
  std::function<void(const Battle&, std::function<void(bool)>)> webhook = [](auto&, auto done) {
    done(true);
  };
  Sim sim;
  std::vector<StageEdge*> edges;
  std::vector<CutRecorder*> mixers;
  std::deque<TestHost> hosts;
};

}  // namespace duelcast::test
