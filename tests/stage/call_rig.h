// The stage's rig with the real logic of ingest nodes, and simulated callers.
#pragma once

#include "edge/hosts/call_dialler.h"
#include "ingest/whip/publishers.h"
#include "stage/rig.h"

namespace duelcast::test {

class CallRig;

// Each packet of a caller has this as its payload.
struct Utterance {
  std::string device;
  uint64_t said_us = 0;

  Time said() const { return Time(Duration(said_us)); }
};

// Talks all the time, follows its state and dials again, as the JavaScript client does. Without a battle it
// is an encoder that publishes by WHIP.
class SimCaller {
 public:
  struct Heard {
    Utterance utterance;
    call::Kind kind;
    uint8_t slot;
    uint32_t run;
  };

  SimCaller(CallRig& rig, std::string own_name, call::Dial dial, NodeId avoided);

  void hang_up();
  size_t lines() const { return lines_.size(); }
  // As if its process had crashed.
  void break_line();
  // As a child that was taken over could.
  void say(const call::Packet& packet);

  const std::string name;
  std::vector<Heard> heard;
  call::State state;
  // Why it has given up, once it has.
  std::optional<Code> ending;
  NodeId node = NodeId::none;
  // The answer to its last dial.
  Code answer = Code::ok;
  int dials = 0;
  int keyframes_asked = 0;
  // A page that is frozen or hostile goes on sending when it is displaced.
  bool heeds_state = true;
  // Its packets pile up meanwhile.
  bool is_stalled = false;
  // Of those, in each 20 ms.
  size_t most_at_once = SIZE_MAX;

 private:
  friend class CallRig;
  class Line;

  void dial(NodeId avoided);
  void follow(const call::Id& id, uint64_t after, int dial);
  void watch();

  CallRig& rig_;
  call::Dial dial_;
  // All that have not been destroyed, the newest last.
  std::vector<Line*> lines_;
  bool is_dialling_ = false;
  Time node_heard_;
};

class CallRig : public StageTest {
 protected:
  explicit CallRig(uint64_t seed = 1, size_t ingests = 3);
  ~CallRig() override;

  void start_ingest(NodeId id);
  BattleId open_battle(size_t hosts, const std::optional<BattleId>& next = {});
  void end_battle(const BattleId& id);
  void part_from_stage(NodeId node, bool parted);
  // It gives chunks that say nothing.
  std::unique_ptr<ingest::ChunkSource> new_source(NodeId node);
  std::string token_of(size_t host, const std::optional<BattleId>& battle = {}, Duration life = 24h);
  // `name` is "hostN", or that and a suffix for another device of hers. It gives the call a second to
  // connect.
  SimCaller& join(const std::string& name, const BattleId& battle, NodeId avoided = NodeId::none,
                  uint64_t feed = 0);
  SimCaller& join_with(const std::string& name, call::Dial dial, NodeId avoided = NodeId::none);
  // The devices of which it gets that kind in the next 300 ms, in order and with spaces between them.
  std::string gets(const SimCaller& caller, call::Kind kind = call::kSound);
  // The longest time since then in which it got no sound of that device.
  Duration longest_silence(const SimCaller& caller, const std::string& device, Time since) const;

  const std::vector<NodeId> ingests;
  const Keys keys{.platform = {"first", "second"}, .tokens = {{"key", "a secret"}}};
  // Of the battles that it opens. Encoders feed only those with real video.
  Media media = small_spec().media;
  std::map<NodeId, ingest::Senders*> senders;
  // Each stands for a transcoder that has not been told to end.
  int open_sources = 0;
  std::deque<SimCaller> callers;

 private:
  friend class SimCaller;
  class Source;

  call::Dialler dialler_{mixers[1]->node};
};

}  // namespace duelcast::test
