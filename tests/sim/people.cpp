#include "sim/people.h"

#include <spdlog/spdlog.h>

#include <numeric>

namespace duelcast::test {
namespace {

// A story may have taken the edge out of the fleet.
size_t region_of(const Machines& machines, client::EdgeNumber edge) {
  const NodeId id = node_id("edge" + std::to_string(edge));
  return machines.lists(id) ? machines.region_of(id) : 0;
}

}  // namespace

client::Edges edges_from(const Machines& machines, client::EdgeNumber first) {
  std::vector<client::EdgeNumber> edges(machines.with_role(Role::edge).size());
  std::iota(edges.begin(), edges.end(), 0);
  std::swap(edges.front(), edges.at(first));
  std::erase_if(
      edges, [&, own = region_of(machines, first)](auto edge) { return region_of(machines, edge) != own; });
  return std::make_shared<const std::vector<client::EdgeNumber>>(std::move(edges));
}

SimViewer::SimViewer(Machines& machines, check::Recorder& recorder, client::EdgeNumber edge, Grant grant)
    : machines_(machines),
      recorder_(recorder),
      seed_(machines.sim().rng()()),
      witness_(recorder),
      line_(machines, viewer_,
            [grant = Grant{.battle = grant.battle,
                           .room = std::move(grant.room),
                           .host = std::move(grant.host),
                           .token = grant.token != 0 ? grant.token : seed_,
                           .only_watches = grant.only_watches,
                           .person = grant.person}](Edge& door, Socket& socket) {
              return door.open_viewer(socket, grant);
            }),
      viewer_(line_, edges_from(machines, edge), seed_, *this, &witness_) {
  viewer_.take_chains(true);
  witness_.follow(viewer_);
  line_.region = region_of(machines, edge);
  witness_.set_region(line_.region);
}

void SimViewer::join(const BattleId& battle, Layout layout) {
  witness_.set_path(nullptr, 2 * line_.latency);
  viewer_.join(machines_.now(), battle, layout, {machines_.now()});
  line_.arm();
}

bool SimViewer::switch_to(Layout layout) {
  const bool tapped = viewer_.switch_to(machines_.now(), layout, {machines_.now()});
  line_.arm();
  return tapped;
}

VoteId SimViewer::vote(HostNumber host) {
  const VoteId id{machines_.sim().rng()(), machines_.sim().rng()()};
  viewer_.vote_unenrolled(machines_.now(), viewer_.battle(), id, host);
  line_.arm();
  return id;
}

void SimViewer::resend(const client::Cast& cast) {
  resent_in_.insert(cast.battle);
  if (line_.stalled) note_silent_voter();
  viewer_.resend(machines_.now(), cast);
  line_.arm();
}

void SimViewer::close() { viewer_.close(machines_.now()); }

void SimViewer::set_hidden(bool hidden) {
  viewer_.set_hidden(machines_.now(), hidden);
  line_.arm();
}

void SimViewer::stall(bool stalled) {
  line_.stalled = stalled;
  if (stalled) note_silent_voter();
  witness_.set_stalled(machines_.now(), stalled);
  viewer_.set_stalled(machines_.now(), stalled);
  line_.arm();
}

void SimViewer::go_offline(bool offline) {
  line_.offline = offline;
  witness_.set_stalled(machines_.now(), offline);
  if (!offline) viewer_.reconnect(machines_.now());
  stall(offline);
}

void SimViewer::on_segment(Time now, const client::Arrival& segment) {
  segments.push_back(wire::decode<Segment>(segment.bytes.substr(1)));
  segments.back().layout = segment.layout;
  chained.push_back(segment.chained);
  if (!segment.layout.is_bridge()) last_picture = now;
  if (after_segment) after_segment();
  if (!spdlog::should_log(spdlog::level::debug)) return;
  const CutHeader& header = segments.back().header;
  trace(fmt::format(
      "has {} in {}, {} ms after its cut, with {}", check::describe(viewer_.battle(), header.index),
      to_string(segment.chained ? segment.layout.chain() : segment.layout),
      static_cast<int64_t>(machines_.sim().wall_ms() - header.cut_ms), fmt::join(header.counts, ":")));
}

void SimViewer::on_run_ended(Time /*now*/, Code code, std::optional<BattleId> next) {
  next_battle = next;
  run_ends.push_back(code);
  if (code != Code::ok && code != Code::ended) machines_.note("a run ends: " + std::string(name_of(code)));
  if (after_run) after_run(code);
}

void SimViewer::on_switched(Time /*now*/, const client::Tap& tap, Code code) {
  switches.push_back(code);
  trace(fmt::format("has tap {} answered {}", tap.number, name_of(code)));
}

void SimViewer::on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) {
  answers[cast.vote.id] = answer;
  if (spdlog::should_log(spdlog::level::debug)) {
    trace(fmt::format("has verdict {} after {} ms, and {} votes open", static_cast<int>(answer.verdict),
                      (now - cast.first_sent) / 1ms, viewer_.open_votes()));
  }
  if (after_answer) after_answer(cast, answer);
}

void SimViewer::on_connection_lost(Time /*now*/, const Error& error) {
  ++lost_connections;
  trace("starts over: " + error.message);
}

void SimViewer::note_silent_voter() {
  for (const BattleId& battle : resent_in_) {
    auto& close = recorder_.record().battles[battle].close;
    close.voter_fell_silent |= close.outcomes.empty();
  }
}

void SimViewer::trace(const std::string& event) const {
  spdlog::debug("{:8.3f} viewer {:04x} on edge{} {}", to_seconds(machines_.age()), seed_ & 0xffffU,
                viewer_.edge(), event);
}

SimHost::SimHost(Machines& machines, check::Recorder& recorder, client::EdgeNumber edge,
                 const BattleId& battle, const std::string& id)
    : machines_(machines),
      recorder_(recorder),
      battle_(battle),
      line_(machines, host_,
            [grant = Grant{battle, "", id}](Edge& door, Socket& socket) {
              return door.open_host(socket, grant);
            }),
      host_(line_, edges_from(machines, edge), machines.sim().rng()(), *this) {
  line_.region = region_of(machines, edge);
  recorder.place_host(battle, line_.region);
  host_.feed(machines.now(), battle);
  line_.arm();
}

void SimHost::go_offline(bool offline) {
  line_.offline = offline;
  host_.set_stalled(machines_.now(), offline);
  if (!offline) host_.reconnect(machines_.now());
  line_.arm();
}

void SimHost::on_feed_started(Time /*now*/, const protocol::FeedStarted& feed) {
  if (!std::exchange(feed_, feed)) send_chunk();
}

void SimHost::on_chunk_answered(Time /*now*/, const protocol::ChunkAnswer& answer) {
  if (answer.code == Code::ok) ++chunks_saved;
}

void SimHost::on_stopped(Time /*now*/, const Error& error) {
  stopped = error;
  if (error.code != Code::ended) machines_.note("a feed stops: " + error.message);
}

void SimHost::send_chunk() {
  if (stopped) return;
  const Duration length = feed_->media.segment();
  if (!line_.offline) {
    host_.send_chunk(recorder_.capture(battle_, feed_->host, feed_->media, machines_.now() - length));
  }
  machines_.sim().after(length, [this] { send_chunk(); });
}

}  // namespace duelcast::test
