#include "stage/call_rig.h"

#include <absl/strings/str_join.h>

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
    for (const call::Packet& packet : std::exchange(unsent_, {})) listener.on_packet(packet);
    for (const uint8_t slot : std::exchange(wished_, {})) listener.on_wish(slot, {.keyframe = true});
  }

  SimCaller& caller_;
  Node& node_;
  bool is_answered_ = false;
  bool is_connected_ = false;
  int idle_ticks_ = 0;
  std::map<uint8_t, uint32_t> runs_;
  std::vector<uint8_t> wished_;
  std::vector<call::Packet> unsent_;
  Timer tick_;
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
  const auto answered = [this](NodeId from, const call::Answer& answer) {
    const Code code = answer.error.code;
    if (is_transient(code)) return rig_.sim.after(1s, [this] { is_dialling_ = false; });
    is_dialling_ = false;
    if (code != Code::ok) return void(ending = code);
    node = from;
    node_heard_ = rig_.sim.now();
    follow({from, answer.secret}, 0, dials);
  };
  rig_.sim.after(0s, rig_.mixers[1]->node.id(), [=, this] { rig_.dialler_.dial(dial_, avoided, answered); });
}

void SimCaller::follow(const call::Id& id, uint64_t after, int of_dial) {
  const auto answered = [=, this](NodeId /*from*/, const call::Answer& answer) {
    if (ending || node != id.node || (dials != of_dial && !is_dialling_)) return;
    if (answer.error.code != Code::ok) return;
    state = answer.state;
    dial_.battle = state.battle;
    dial_.rank.since = state.since;
    if (state.displaced && heeds_state && !is_dialling_) return hang_up();
    if (state.should_move) dial(node);
    follow(id, answer.revision, of_dial);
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
    Logic(Node& node, const Keys& keys, const call::OpenLine& open)
        : leaders(node), time(node), switchboard(node, leaders, time, keys, open) {}
    Leaders leaders;
    FleetTime time;
    call::Switchboard switchboard;
  };
  const call::OpenLine open = [this, id](const std::string& offer, call::Line::Listener& listener) {
    return std::make_unique<SimCaller::Line>(callers.at(std::stoul(offer)), sim.node(id), listener);
  };
  switchboards[id] = &sim.start<Logic>(id, keys, open).switchboard;
}

BattleId CallRig::open_battle(size_t count, const std::optional<BattleId>& next) {
  BattleSpec spec = small_spec(count);
  spec.manual_start = true;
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
