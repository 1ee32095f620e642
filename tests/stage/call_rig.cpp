#include "stage/call_rig.h"

#include <absl/strings/str_join.h>

#include "common/media/tracks.h"

namespace duelcast::test {

class SimCaller::Line final : public call::Line {
 public:
  Line(SimCaller& caller, Node& node, Listener& own_listener)
      : listener(own_listener), caller_(caller), node_(node), tick_(node, [this] { tick(); }) {
    caller.lines_.push_back(this);
    tick_.set_in(80ms);
  }
  ~Line() override { std::erase(caller_.lines_, this); }

  void play(uint8_t slot, uint32_t run, const call::Packet& packet) override {
    caller_.heard.push_back({wire::decode<Utterance>(packet.payload), kind_of(packet.codec), slot, run});
    if (kind_of(packet.codec) == call::kPicture && std::exchange(runs_[slot], run) != run)
      wished_.push_back(slot);
  }
  void tell(const call::Wish& wish) override { caller_.keyframes_asked += wish.keyframe ? 1 : 0; }

  Listener& listener;

 private:
  // Only the line whose answer has reached the caller connects.
  void tick() {
    tick_.set_in(20ms);
    if (!std::exchange(is_answered_, true)) return listener.on_answered({"answer", kSeats, true});
    if (caller_.is_dialling_ || caller_.node != node_.id() || caller_.lines_.back() != this) {
      if (++idle_ticks_ * 20ms > 2s) listener.on_ended({Code::timeout, ""});
      return;
    }
    if (!std::exchange(is_connected_, true)) return listener.on_connected();
    const Time now = caller_.node_heard_ = caller_.rig_.sim.now();
    const Bytes payload(
        wire::encode(Utterance{caller_.name, static_cast<uint64_t>(now.time_since_epoch() / 1us)}));
    for (const call::Codec codec : {call::Codec::opus, call::Codec::vp8}) {
      const int64_t ticks = now.time_since_epoch() * call::kTicksPerS[kind_of(codec)] / 1s;
      unsent_.push_back({.codec = codec, .timestamp = static_cast<uint32_t>(ticks), .payload = payload});
    }
    if (caller_.is_stalled) return;
    for (size_t count = 0; count < caller_.most_at_once && !unsent_.empty(); ++count) {
      listener.on_packet(unsent_.front());
      unsent_.pop_front();
    }
    for (const uint8_t slot : std::exchange(wished_, {})) listener.on_wish(slot, {.keyframe = true});
  }

  SimCaller& caller_;
  Node& node_;
  bool is_answered_ = false;
  bool is_connected_ = false;
  int idle_ticks_ = 0;
  std::map<uint8_t, uint32_t> runs_;
  std::vector<uint8_t> wished_;
  std::deque<call::Packet> unsent_;
  Timer tick_;
};

class CallRig::Source final : public ingest::ChunkSource {
 public:
  Source(CallRig& rig, Node& node) : rig_(rig), node_(node) {}
  ~Source() override { close({}); }

  void open(Listener& listener) override {
    listener_ = &listener;
    ++rig_.open_sources;
    beat_.set_in(250ms);
  }
  void start(uint64_t output, const Media& /*media*/) override { outputs_.insert(output); }
  void advise(uint64_t /*output*/, const Advice& /*advice*/) override {}
  void stop(uint64_t output) override { outputs_.erase(output); }
  void ask_to_move() override {}
  void close(const Error& why) override {
    if (std::exchange(listener_, nullptr) == nullptr) return;
    --rig_.open_sources;
    beat_.cancel();
    if (pipe) pipe->close(why);
  }
  Duration silence() const override { return 0s; }
  Time now() const override { return node_.now(); }

  std::shared_ptr<ingest::Pipe> pipe;

 private:
  void beat() {
    beat_.set_in(250ms);
    if (++number_ == 1) return listener_->on_first_picture();
    const Bytes chunk(wire::encode(std::vector<Track>{{TrackKind::video, Bytes(std::string("frames"))}}));
    for (const uint64_t output : std::set(outputs_)) listener_->on_chunk(output, {number_, now(), chunk});
  }

  CallRig& rig_;
  Node& node_;
  Listener* listener_ = nullptr;
  std::set<uint64_t> outputs_;
  uint32_t number_ = 0;
  Timer beat_{node_, [this] { beat(); }};
};

SimCaller::SimCaller(CallRig& rig, std::string own_name, call::Dial first, NodeId avoided)
    : name(std::move(own_name)), rig_(rig), dial_(std::move(first)) {
  dial_.offer = std::to_string(rig.callers.size());
  dial(avoided);
  watch();
}

void SimCaller::dial(NodeId avoided) {
  if (ending || std::exchange(is_dialling_, true)) return;
  dial_.rank.dial = ++dials;
  const bool publishes = dial_.battle == BattleId();
  const auto answered = [=, this](NodeId from, const call::Answer& reply) {
    const Code code = answer = reply.error.code;
    if (is_transient(code)) return rig_.sim.after(1s, [this] { is_dialling_ = false; });
    is_dialling_ = false;
    if (code != Code::ok) return void(ending = code);
    node = from;
    node_heard_ = rig_.sim.now();
    if (!publishes) follow({from, reply.secret}, 0, dials);
  };
  rig_.sim.after(0s, rig_.mixers[1]->node.id(), [=, this] {
    publishes ? rig_.dialler_.publish({.token = dial_.token, .offer = dial_.offer}, 0, answered)
              : rig_.dialler_.dial(dial_, avoided, answered);
  });
}

void SimCaller::follow(const call::Id& id, uint64_t after, int of_dial) {
  const auto answered = [=, this](NodeId /*from*/, const call::Answer& reply) {
    if (ending || node != id.node || (dials != of_dial && !is_dialling_)) return;
    if (reply.error.code != Code::ok) return;
    state = reply.state;
    dial_.battle = state.battle;
    dial_.rank.since = state.since;
    if (state.displaced && heeds_state && !is_dialling_) return hang_up();
    if (state.should_move) dial(node);
    follow(id, reply.revision, of_dial);
  };
  rig_.sim.after(10ms, rig_.mixers[1]->node.id(), [=, this] {
    rig_.dialler_.ask(id.node, call::Ask{.secret = id.secret, .after = after}, answered);
  });
}

void SimCaller::watch() {
  if (rig_.sim.now() > node_heard_ + 700ms) dial(node);
  rig_.sim.after(50ms, [this] { watch(); });
}

void SimCaller::hang_up() {
  ending = state.displaced ? Code::displaced : Code::ok;
  break_line();
  node = NodeId::none;
}

void SimCaller::break_line() {
  rig_.sim.after(0s, node, [this] {
    if (!lines_.empty()) lines_.back()->listener.on_ended({Code::unavailable, ""});
  });
}

void SimCaller::say(const call::Packet& packet) {
  rig_.sim.after(0s, node, [=, this] { lines_.back()->listener.on_packet(packet); });
}

CallRig::CallRig(uint64_t seed, size_t ingest_nodes)
    : StageTest({}, seed, ingest_nodes),
      ingests(sim.fleet().with_role(Role::ingest).begin(), sim.fleet().with_role(Role::ingest).end()) {
  // No other node of this rig tells the time.
  sim.synchronized.insert(ingests.begin(), ingests.end());
  for (const NodeId id : ingests) start_ingest(id);
  sim.run_for(2s);
}

// The lines go before the callers that they refer to.
CallRig::~CallRig() {
  for (const NodeId id : ingests) {
    if (sim.running(id)) sim.crash(id);
  }
}

void CallRig::start_ingest(NodeId id) {
  struct Logic {
    Logic(Node& node, const Keys& keys, const call::OpenLine& open, ingest::whip::Publishers::MakeSource make)
        : senders(node, keys),
          switchboard(node, *node.part<Leaders>(), senders.gate(), open),
          publishers(node, senders, switchboard, open, std::move(make)) {}
    ingest::Senders senders;
    call::Switchboard switchboard;
    ingest::whip::Publishers publishers;
  };
  const call::OpenLine open = [this, id](const std::string& offer, call::Line::Listener& listener) {
    return std::make_unique<SimCaller::Line>(callers.at(std::stoul(offer)), sim.node(id), listener);
  };
  const auto make = [this, id](std::shared_ptr<ingest::Pipe> pipe) {
    auto source = std::make_unique<Source>(*this, sim.node(id));
    source->pipe = std::move(pipe);
    return source;
  };
  senders[id] = &sim.start<Logic>(id, keys, open, make).senders;
}

std::unique_ptr<ingest::ChunkSource> CallRig::new_source(NodeId node) {
  return std::make_unique<Source>(*this, sim.node(node));
}

void CallRig::end_battle(const BattleId& id) {
  must(id, command::End{});
  wait_for([&] { return must(id, command::Read{}).phase == Phase::ended; });
}

void CallRig::part_from_stage(NodeId node, bool parted) {
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.block(node, member, parted);
    sim.block(member, node, parted);
  }
}

BattleId CallRig::open_battle(size_t count, const std::optional<BattleId>& next) {
  BattleSpec spec = small_spec(count);
  spec.manual_start = true;
  spec.media = media;
  return must(mint(), command::Create{.spec = spec, .next = next}).id;
}

std::string CallRig::token_of(size_t host, const std::optional<BattleId>& battle, Duration life) {
  const std::string number = std::to_string(host);
  const auto expires_s = static_cast<int64_t>(sim.wall_ms() / 1000) + life / 1s;
  return sign_token(keys.tokens[0],
                    {TokenRole::host, {battle, battle ? "" : "room" + number, "host" + number}, expires_s});
}

SimCaller& CallRig::join(const std::string& name, const BattleId& battle, NodeId avoided, uint64_t feed) {
  return join_with(name, {.battle = battle, .token = token_of(name.at(4) - '0'), .feed = feed}, avoided);
}

SimCaller& CallRig::join_with(const std::string& name, call::Dial dial, NodeId avoided) {
  SimCaller& caller = callers.emplace_back(*this, name, std::move(dial), avoided);
  sim.run_for(1s);
  return caller;
}

std::string CallRig::gets(const SimCaller& caller, call::Kind kind) {
  const size_t before = caller.heard.size();
  sim.run_for(300ms);
  std::set<std::string> devices;
  for (const SimCaller::Heard& each : std::span(caller.heard).subspan(before)) {
    if (each.kind == kind) devices.insert(each.utterance.device);
  }
  return absl::StrJoin(devices, " ");
}

Duration CallRig::longest_silence(const SimCaller& caller, const std::string& device, Time since) const {
  Duration longest{};
  for (const auto& [utterance, kind, slot, run] : caller.heard) {
    if (kind != call::kSound || utterance.device != device || utterance.said() <= since) continue;
    longest = std::max(longest, utterance.said() - since);
    since = utterance.said();
  }
  return std::max(longest, sim.now() - since);
}

}  // namespace duelcast::test
