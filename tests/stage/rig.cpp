#include "stage/rig.h"

#include "common/media/synthetic/frames.h"
#include "contracts/protocol/frame.h"
#include "support/insist.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

Settings with_frequent_snapshots(Settings settings) {
  settings.log_snapshot_bytes = 2048;
  return settings;
}

FleetPtr with_ingests(const FleetPtr& fleet, size_t count) {
  if (count == 0) return fleet;
  std::vector<Member> members;
  std::vector<Cell> cells;
  for (const auto& [id, member] : fleet->members()) members.push_back(member);
  for (const auto& [number, cell] : fleet->cells()) cells.push_back({number, cell.role, cell.logs});
  for (size_t i = 0; i < count; ++i) members.push_back({"ingest" + std::to_string(i), Role::ingest});
  return std::make_shared<Fleet>(members, cells, fleet->settings());
}

}  // namespace

StageEdge::StageEdge(Node& node)
    : leaders(node),
      client(node, leaders, *this),
      feeds(node, leaders, [](const BattleId& /*battle*/) { return std::vector<std::string>{"elsewhere"}; }),
      votes(node, leaders) {}

void CutRecorder::on_cut(const BattleId& battle, CutPtr cut, Time cut_at, PeerClocks::Doubt /*doubt*/,
                         Index /*kept_from*/, bool is_live) {
  if (!is_live) return fetched.push_back(cut);
  std::vector<Seen>& seen = live[battle];
  if (!seen.empty()) {
    const CutHeader& before = seen.back().cut->header;
    EXPECT_GT(cut->header.index, before.index);
    if (cut->header.index > before.index + 1 && !may_be_held_up) {
      EXPECT_GT(node.now() - (cut_at - cut->media.segment()), 1s) << "a young cut was passed over";
    }
    EXPECT_GE(cut->header.phase, before.phase);
    for (size_t host = 0; host < before.counts.size(); ++host) {
      EXPECT_GE(cut->header.counts.at(host), before.counts[host]);
    }
  }
  seen.push_back({node.now(), cut, cut_at});
}

void TestHost::send(std::string_view frames, const SharedFrame* /*shared*/) {
  if (frames[0] == protocol::ping_frame(0)[0]) {
    last_ping = wire::decode<uint16_t>(frames.substr(2));
    if (answers_pings) session->on_pong(last_ping);
    return;
  }
  heard_at.push_back(sim->now());
  if (frames[2] == protocol::Receipt::kType && frames[1] < 126) frames.remove_prefix(2 + frames[1]);
  wire::Reader reader(frames.substr(frames[1] == 126 ? 4 : 2));
  const auto type = reader.get<uint8_t>();
  if (type == protocol::Terms::kType && !started) terms = reader.get<protocol::Terms>();
  if (type == protocol::FeedStarted::kType) started = reader.get<protocol::FeedStarted>();
  if (type == protocol::Mark::kType) mark = reader.get<protocol::Mark>().number;
  if (type == protocol::Goodbye::kType) goodbye = reader.get<protocol::Goodbye>();
  if (type == protocol::ChunkAnswer::kType) answers.push_back(reader.get<protocol::ChunkAnswer>());
}

void TestHost::send_chunk(const std::function<void(std::string&)>& change) {
  const auto number = static_cast<uint32_t>(sent.size());
  std::string bytes(synthetic::make_chunk(started->media, started->host, number * 2, 2, seed).chunk.view());
  if (change) change(bytes);
  sent.emplace_back(bytes);
  sent_at.push_back(sim->now());
  session->on_message(protocol::encode(protocol::Chunk{number, sent.back()}));
}

BattleSpec small_spec(size_t hosts) {
  BattleSpec spec{.media = {.segment_ms = 500,
                            .fps = 4,
                            .rung_bits_per_s = {40'000, 40'000, 40'000, 40'000},
                            .mix_cpu_us = 0},
                  .result_ms = 2000};
  for (size_t i = 0; i < hosts; ++i) {
    const std::string number = std::to_string(i);
    spec.hosts.push_back({"host" + number, "Host " + number, "room" + number});
  }
  return spec;
}

StageTest::StageTest(Settings settings, uint64_t seed, size_t ingests, Format format)
    : sim(with_ingests(make_fleet({.edges = 2,
                                   .mixers = 2,
                                   .stage_cells = 1,
                                   .tally_cells = 1,
                                   .settings = with_frequent_snapshots(settings)}),
                       ingests),
          seed) {
  sim.format = format;
  boot_cell<Tally>(sim, kTallyCell, disks);
  for (const NodeId id : sim.fleet().with_role(Role::stage)) start_stage(id);
  found_cell(sim, kStageCell);
  for (const NodeId id : sim.fleet().with_role(Role::edge)) edges.push_back(&sim.start<StageEdge>(id));
  for (const NodeId id : sim.fleet().with_role(Role::mixer)) mixers.push_back(&sim.start<CutRecorder>(id));
  sim.run_for(1s);
}

void StageTest::start_stage(NodeId id) {
  Notifier notifier = [this](const Battle& battle, std::function<void(bool)> done) { webhook(battle, done); };
  sim.start<Stage>(id, disks[id], stores[id], notifier);
}

NodeId StageTest::kill_leader(const BattleId& id) {
  const NodeId dead = leader(id);
  sim.crash(dead, true);
  return dead;
}

void StageTest::wait_for(const std::function<bool()>& condition, Duration limit, std::source_location where) {
  if (!sim.run_until(condition, limit)) {
    throw std::runtime_error(std::string("waited in vain at ") + where.file_name() + ":" +
                             std::to_string(where.line()));
  }
}

Result<BattleId> StageTest::try_mint() {
  std::optional<Result<BattleId>> result;
  edges[0]->client.mint(sim.rng()(), [&](Result<BattleId> id) { result = std::move(id); });
  wait_for([&] { return result.has_value(); });
  return *result;
}

BattleId StageTest::mint() {
  const Result<BattleId> id = try_mint();
  if (!id) throw std::runtime_error(id.error().message);
  return *id;
}

Result<BattlePtr> StageTest::run(const BattleId& id, command::Command command, size_t edge) {
  std::optional<Result<BattlePtr>> result;
  insist(edges[edge]->client, id, command, [&](Result<BattlePtr> reply) { result = std::move(reply); });
  wait_for([&] { return result.has_value(); });
  return *result;
}

Battle StageTest::must(const BattleId& id, command::Command command) {
  return *run(id, std::move(command)).value();
}

Error StageTest::refusal(const BattleId& id, command::Command command) {
  return run(id, std::move(command)).error();
}

BattleId StageTest::create(const BattleSpec& spec) {
  const BattleId id = must(mint(), command::Create{spec}).id;
  mixers[0]->source.follow(id);
  wait_for([&] { return !cuts(id).empty(); });
  return id;
}

void StageTest::vote(const BattleId& id, HostNumber host, size_t count, uint32_t gift) {
  const Ballot ballot = must(id, command::Read{}).ballot;
  std::vector<Vote> votes;
  while (votes.size() < count) votes.push_back({{sim.rng()(), sim.rng()()}, host, gift});
  bool saved = false;
  std::function<void()> cast = [&] {
    edges[0]->votes.cast(ballot, votes, [&](std::span<const VoteAnswer> answers) {
      saved = std::ranges::all_of(answers, &VoteAnswer::saved);
      if (!saved) cast();
    });
  };
  cast();
  wait_for([&] { return saved; });
}

Battle StageTest::wait_for_final(const BattleId& id) {
  wait_for([&] { return newest(id).header.phase == Phase::result; });
  return must(id, command::Read{});
}

std::vector<History::Kind> StageTest::events(const BattleId& id) {
  std::vector<History::Kind> kinds;
  std::ranges::transform(history(id).events, std::back_inserter(kinds), &History::Event::kind);
  return kinds;
}

TestHost& StageTest::connect(const BattleId& id, const std::string& host, size_t edge,
                             std::optional<Grant> grant, uint64_t since, uint64_t waited_s, uint64_t choice) {
  TestHost& made = hosts.emplace_back();
  made.sim = &sim;
  made.seed = hosts.size();
  made.session = edges[edge]->feeds.open(made, grant.value_or(Grant{id, "", host}));
  made.session->on_message(protocol::encode(protocol::StartFeed{id, since, waited_s, choice}));
  wait_for([&] { return made.started || made.goodbye; });
  return made;
}

void StageTest::stream(TestHost& host, Duration jitter) {
  host.streaming = true;
  for (int chunk = 0; chunk < 600; ++chunk) {
    sim.after(chunk * host.started->media.segment() + sim.between(0s, jitter), [&host] {
      if (host.streaming && !host.closed) host.send_chunk();
    });
  }
}

std::string StageTest::states(const BattleId& id, Seat seat) {
  std::string letters;
  for (const auto& seen : cuts(id)) letters += "LHPB"[static_cast<size_t>(seen.cut->tiles[seat].state)];
  return letters;
}

std::vector<Bytes> StageTest::live_chunks(const BattleId& id, Seat seat) {
  std::vector<Bytes> chunks;
  for (const auto& seen : cuts(id)) {
    const Tile& tile = seen.cut->tiles[seat];
    if (tile.state == TileState::live) chunks.push_back(tile.chunk);
  }
  return chunks;
}

bool StageTest::shown_in_order(const BattleId& id, const TestHost& host) {
  auto after = host.sent.begin();
  for (const Bytes& chunk : live_chunks(id, 0)) {
    after = std::find(after, host.sent.end(), chunk);
    if (after == host.sent.end()) return false;
    ++after;
  }
  return true;
}

}  // namespace duelcast::test
