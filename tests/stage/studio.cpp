#include "stage/studio.h"

#include "common/feeds/devices.h"
#include "common/media/tracks.h"

namespace duelcast::test {
namespace {

constexpr Duration kSegment = 250ms;

Bytes chunk_of(const std::string& device, Time now, uint64_t beat = 0, ChunkLink link = {}) {
  const Frame frame{device, static_cast<uint64_t>(now.time_since_epoch().count()), beat};
  std::vector<Track> tracks{{TrackKind::video, Bytes(wire::encode(frame))}};
  if (link.in_stream()) tracks.push_back({TrackKind::showing, Bytes(wire::encode(Showing{link, {0}}))});
  return Bytes(wire::encode(tracks));
}

}  // namespace

Frame frame_in(const Bytes& chunk) { return wire::decode<Frame>(video_track(chunk.view())); }

// One connection, in its ingest node.
class SimEncoder::Source final : public ingest::ChunkSource {
 public:
  Source(SimEncoder& encoder, Node& node) : encoder_(&encoder), node_(node) {}
  ~Source() override { hang_up(); }

  void open(Listener& listener) override {
    listener_ = &listener;
    encoder_->link_ = this;
    beat_.set_in(encoder_->studio_.sim.between(300ms, 900ms));
  }
  void start(uint64_t output, const Media& /*media*/) override { outputs_[output]; }
  void advise(uint64_t output, const Advice& advice) override {
    Run& run = outputs_.at(output);
    run.running &= std::exchange(run.permit, advice.permit).number == advice.permit.number;
  }
  void stop(uint64_t output) override { outputs_.erase(output); }
  void ask_to_move() override {}
  void close(const Error& /*why*/) override {
    beat_.cancel();
    hang_up();
  }
  Duration silence() const override { return now() - heard_; }
  Time now() const override { return node_.now(); }

  void lose(bool silently) {
    ends_at_ = now() + (silently ? 30s : 0s);
    hang_up();
  }

 private:
  struct Run {
    ingest::Permit permit;
    bool running = false;
  };

  // As ingest::Passage does. Keyframes lie in the middle of chunks.
  Chunk next_chunk(Run& run) const {
    using ingest::Hindrance;
    const uint32_t group = encoder_->group;
    const bool may_pass =
        run.permit.number != 0 && group > 0 && kSegment * group <= run.permit.longest_group_ms * 1ms;
    const ChunkLink link = may_pass ? ChunkLink{run.running, number_ % group == 0} : ChunkLink();
    run.running = link.in_stream();
    const Time captured =
        encoder_->studio_.sim.now() - encoder_->held_up - encoder_->encoding - encoder_->unseen_lag;
    return {number_,
            now() - encoder_->held_up,
            chunk_of(encoder_->name, captured, number_, link),
            run.running ? Hindrance::none
            : may_pass  ? Hindrance::keyframe
                        : Hindrance::no_permit,
            run.permit.number,
            now() - encoder_->held_up,
            encoder_->unseen_lag == 0s};
  }

  void hang_up() {
    SimEncoder* encoder = std::exchange(encoder_, nullptr);
    if (encoder == nullptr || encoder->link_ != this) return;
    encoder->link_ = nullptr;
    encoder->dial_again();
  }

  void beat() {
    if (now() >= ends_at_) return listener_->on_ended({Code::ended, "the sender has left"});
    beat_.set_in(kSegment);
    if (encoder_ == nullptr || encoder_->stalled) return;
    heard_ = now();
    if (!encoder_->has_camera) return;
    ++number_;
    std::map<uint64_t, Chunk> chunks;
    for (auto& [output, run] : outputs_) chunks[output] = next_chunk(run);
    for (const auto& [output, chunk] : chunks) listener_->on_chunk(output, chunk);
    if (number_ == 1) listener_->on_first_picture();
  }

  SimEncoder* encoder_;
  Node& node_;
  Listener* listener_ = nullptr;
  std::map<uint64_t, Run> outputs_;
  uint32_t number_ = 0;
  Time heard_ = kLongAgo;
  Time ends_at_ = kNever;
  Timer beat_{node_, [this] { beat(); }};
};

void SimEncoder::dial(NodeId to) {
  is_on_ = true;
  Sim& sim = studio_.sim;
  node = to != NodeId::none ? to : studio_.ingests[sim.rng()() % studio_.ingests.size()];
  ++dials;
  if (!sim.running(node) || sim.paused(node)) return dial_again();
  try {
    ingest::Senders& senders = *studio_.senders_.at(node);
    senders.take(senders.admit(token_), protocol_, std::make_unique<Source>(*this, sim.node(node)));
  } catch (const Refusal&) {
    dial_again();
  }
}

void SimEncoder::dial_again() {
  studio_.sim.after(2s, [this, dial = dials] {
    if (is_on_ && dial == dials) this->dial();
  });
}

void SimEncoder::switch_off() {
  is_on_ = false;
  break_connection();
}

void SimEncoder::break_connection(bool silently) {
  if (link_ != nullptr) link_->lose(silently);
}

uint64_t SimEncoder::id() const {
  return devices::id_of(check_token(studio_.keys_, token_, 0).grant, protocol_);
}

void SimApp::feed(const BattleId& battle) {
  if (is_off_) return;
  if (!chosen_) chosen_ = studio_.sim.now();
  if (line_ && line_->open()) since_ = line_->since();
  line_ = std::make_unique<stage::FeedLine>(studio_.app_lines_, Grant{{}, "room0", "host0"},
                                            static_cast<Listener&>(*this));
  line_->start(battle, since_, (studio_.sim.now() - *chosen_) / 1ms);
}

void SimApp::stop() {
  is_off_ = true;
  line_->leave(command::LeaveSeat::How::stopped);
  line_.reset();
}

Time SimApp::on_lifting(bool /*of_picture*/) { return studio_.sim.now(); }

void SimApp::on_ended(const Error& why) {
  is_off_ |= why.code == Code::displaced;
  if (!is_transient(why.code)) return;
  studio_.sim.after(100ms, [this, line = line_->id()] {
    if (line_ && line_->id() == line) feed(BattleId(line_->battle()));
  });
}

void SimApp::send(uint64_t line) {
  if (!line_ || line_->id() != line || !line_->open()) return;
  since_ = line_->since();
  studio_.sim.after(0s, studio_.mixers[1]->node.id(), [this, line] {
    const Time now = studio_.sim.now();
    if (line_ && line_->id() == line && line_->open()) line_->send(0, chunk_of(name, now), {now, now});
  });
  studio_.sim.after(kSegment, [this, line] { send(line); });
}

Studio::Studio(uint64_t seed, size_t ingest_nodes, Format format)
    : StageTest({}, seed, ingest_nodes, format),
      ingests(sim.fleet().with_role(Role::ingest).begin(), sim.fleet().with_role(Role::ingest).end()) {
  // No other node of this rig tells the time.
  sim.synchronized.insert(ingests.begin(), ingests.end());
  for (const NodeId id : ingests) start_ingest(id);
  mixers[0]->may_be_held_up = true;
  sim.run_for(2s);
}

Studio::~Studio() {
  for (const NodeId id : ingests) {
    if (sim.running(id)) sim.crash(id);
  }
}

void Studio::start_ingest(NodeId id) { senders_[id] = &sim.start<ingest::Senders>(id, keys_); }

BattleId Studio::open_battle(bool lobby, std::optional<LogNumber> shard) {
  BattleSpec spec = small_spec();
  spec.media = {.codec = CodecKind::h264, .codec_version = newest_codec_version(sim.format)};
  spec.manual_start = lobby;
  spec.result_ms = 5000;
  BattleId id = mint();
  while (shard && id.shard.log != shard) id = mint();
  mixers[0]->source.follow(must(id, command::Create{spec}).id);
  return id;
}

void Studio::end_battle(const BattleId& id) {
  must(id, command::End{});
  wait_for([&] { return !cuts(id).empty() && newest(id).header.has(CutHeader::kLast); });
}

std::string Studio::new_token(std::optional<BattleId> battle) {
  const auto expires_s = static_cast<int64_t>(sim.wall_ms() / 1000) + 86'400 + ++tokens_;
  return sign_token(keys_.tokens[0], {TokenRole::host, {battle, battle ? "" : "room0", "host0"}, expires_s});
}

SimEncoder& Studio::encoder(const std::string& name, std::string token, SenderProtocol protocol,
                            NodeId node) {
  SimEncoder& made =
      encoders_.emplace_back(*this, name, token.empty() ? new_token() : std::move(token), protocol);
  made.dial(node);
  return made;
}

SimApp& Studio::app(const std::string& name, const BattleId& battle) {
  SimApp& made = apps_.emplace_back(*this, name);
  made.feed(battle);
  return made;
}

Studio::Reading Studio::read_devices(const BattleId& id) {
  std::optional<StageClient::Ruling> ruling;
  edges[0]->client.run(id, command::Read{.devices_of = "host0"}, {}, [&](const auto& got) { ruling = got; });
  wait_for([&] { return ruling.has_value(); });
  return {ruling->devices, devices::revision(ruling->devices, ruling->result().value()->hosts[0])};
}

Code Studio::pick(const BattleId& id, const SimEncoder* encoder, std::optional<Reading> seen) {
  if (!seen) seen = read_devices(id);
  uint64_t connection = 0;
  for (const auto& [dial, at] : seen->seat.offers) {
    if (encoder != nullptr && dial.encoder == encoder->id()) connection = dial.connection;
  }
  if (encoder != nullptr && connection == 0) return Code::not_found;
  std::optional<Code> code;
  edges[0]->client.run(id, command::PickEncoder{"host0", connection, seen->revision}, {},
                       [&](const StageClient::Ruling& ruling) { code = ruling.error.code; });
  wait_for([&] { return code.has_value(); });
  return *code;
}

std::vector<Frame> Studio::frames(const BattleId& id) {
  std::vector<Frame> all;
  for (const Bytes& chunk : live_chunks(id, 0)) all.push_back(frame_in(chunk));
  return all;
}

std::string Studio::showing(const BattleId& id) {
  if (cuts(id).empty() || newest(id).tiles[0].state == TileState::placeholder) return "";
  const Bytes& chunk = newest(id).tiles[0].chunk;
  return chunk.empty() ? "" : frame_in(chunk).device;
}

std::string Studio::shown_since(const BattleId& id, Time then) {
  std::string names;
  std::string last;
  for (const Frame& frame : frames(id)) {
    if (frame.made() < then || std::exchange(last, frame.device) == frame.device) continue;
    names += (names.empty() ? "" : " ") + frame.device;
  }
  return names;
}

bool Studio::comes_on(const BattleId& id, const std::string& device, Duration limit) {
  const size_t before = cuts(id).size();
  return sim.run_until(
      [&] {
        return cuts(id).size() > before && newest(id).tiles[0].state == TileState::live &&
               showing(id) == device;
      },
      limit);
}

}  // namespace duelcast::test
