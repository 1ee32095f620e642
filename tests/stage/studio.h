// The stage's rig with real ingest logic, and one host's simulated encoders and apps.
#pragma once

#include "ingest/node/senders.h"
#include "stage/rig.h"

namespace duelcast::test {

class Studio;

// Each chunk of a device has its name and the time at which it was made.
struct Frame {
  std::string device;
  uint64_t made_us = 0;
  // Counts the chunks of an encoder's connection.
  uint64_t beat = 0;

  Time made() const { return Time(Duration(made_us)); }
};

Frame frame_in(const Bytes& chunk);

// As OBS does, it dials again 2 s after its connection has ended, at any node that is ready.
class SimEncoder {
 public:
  SimEncoder(Studio& studio, std::string own_name, std::string token, SenderProtocol protocol)
      : name(std::move(own_name)), studio_(studio), token_(std::move(token)), protocol_(protocol) {}

  void dial(NodeId node = NodeId::none);
  void switch_off();
  // If `silently`, its node goes on waiting for bytes.
  void break_connection(bool silently = false);
  bool connected() const { return link_ != nullptr; }
  uint64_t id() const;

  const std::string name;
  bool has_camera = true;
  // The chunks from one keyframe to the next, or 0 if its stream cannot be passed.
  uint32_t group = 0;
  // It sends nothing meanwhile.
  bool stalled = false;
  // From a frame's capture to its sending, and from then on.
  Duration encoding{};
  Duration held_up{};
  // Of a backlog with which its connection began.
  Duration unseen_lag{};
  int dials = 0;
  // Of its last dial.
  NodeId node = NodeId::none;

 private:
  class Source;

  void dial_again();

  Studio& studio_;
  std::string token_;
  SenderProtocol protocol_;
  bool is_on_ = true;
  Source* link_ = nullptr;
};

// Feeds as the JavaScript client does, from the second mixer's node in place of an edge.
class SimApp : stage::FeedLine::Listener {
 public:
  SimApp(Studio& studio, std::string own_name) : name(std::move(own_name)), studio_(studio) {}

  void feed(const BattleId& battle);
  void stop();
  // It has been stopped or displaced.
  bool is_off() const { return is_off_; }

  const std::string name;

 private:
  void on_opened() override { send(line_->id()); }
  void on_chunk_answered(uint32_t /*number*/, const Error& /*answer*/,
                         const stage::FeedLine::Advice& /*advice*/) override {}
  void on_rung(size_t /*rung*/) override {}
  Time on_lifting(bool of_picture) override;
  void on_ended(const Error& why) override;
  bool wants_sequel() const override { return true; }
  void send(uint64_t line);

  Studio& studio_;
  std::unique_ptr<stage::FeedLine> line_;
  uint64_t since_ = 0;
  std::optional<Time> chosen_;
  bool is_off_ = false;
};

class Studio : public StageTest {
 public:
  explicit Studio(uint64_t seed = 1, size_t ingests = 2, Format format = kFormat);

  // The nodes go before the devices that they refer to.
  ~Studio() override;

  using StageTest::sim;

  void start_ingest(NodeId id);
  // It seats host0, whose devices all these are.
  BattleId open_battle(bool lobby = false, std::optional<LogNumber> shard = {});
  void end_battle(const BattleId& id);
  std::string new_token(std::optional<BattleId> battle = {});
  // They have just been started. An encoder gets a new token unless one is given.
  SimEncoder& encoder(const std::string& name, std::string token = {},
                      SenderProtocol protocol = SenderProtocol::rtmp, NodeId node = NodeId::none);
  SimApp& app(const std::string& name, const BattleId& battle);

  struct Reading {
    SeatDevices seat;
    uint64_t revision = 0;
  };
  Reading read_devices(const BattleId& id);
  // A person's call, for that encoder's newest connection or for none.
  Code pick(const BattleId& id, const SimEncoder* encoder, std::optional<Reading> seen = {});

  // What her tile has had, apart from held frames.
  std::vector<Frame> frames(const BattleId& id);
  // The device in her tile, or empty.
  std::string showing(const BattleId& id);
  // The devices whose frames from then on were shown, in order, with spaces between them.
  std::string shown_since(const BattleId& id, Time then = kLongAgo);
  // Whether it is shown within that time.
  bool comes_on(const BattleId& id, const std::string& device, Duration limit = 3s);

  const std::vector<NodeId> ingests;

 private:
  friend class SimEncoder;
  friend class SimApp;

  const Keys keys_{.tokens = {{"key", "a secret"}}};
  int64_t tokens_ = 0;
  std::map<NodeId, ingest::Senders*> senders_;
  stage::FeedLines app_lines_{mixers[1]->node, mixers[1]->leaders};
  std::deque<SimEncoder> encoders_;
  std::deque<SimApp> apps_;
};

}  // namespace duelcast::test
