#include "ingest/ingest.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <ranges>

#include "common/feeds/sender_cost.h"
#include "ingest/node/edge_clocks.h"
#include "ingest/node/gate.h"
#include "ingest/node/left_encoders.h"
#include "ingest/node/seat_desk.h"
#include "ingest/node/sender.h"
#include "ingest/node/stage_reach.h"
#include "ingest/ports/rtmp_port.h"
#include "ingest/ports/srt_port.h"

namespace duelcast::ingest {
namespace {

// The log has at most one line about refusals in this time.
constexpr Duration kRefusalRest = 1s;
constexpr Duration kClearLead = World::kLinkReset;
// How long a stopping node keeps hosts on air. It must exit within 10 s.
constexpr Duration kTimeToMove = 9s;
// Of one host's senders. Each costs a transcoder, but one that is disconnected only dials again.
constexpr int kMostYielded = 3;

WallMs wall_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::string token_of_srt(std::string_view stream_id, const std::string& signature) {
  return std::string(stream_id) + (signature.empty() ? "" : "." + signature);
}

bool are_rivals(const Sender& one, const Sender& other) {
  return &one != &other && !other.ending() && host_key(one.grant()) == host_key(other.grant());
}

bool has_yielded(const Sender& sender) { return sender.displaced() && !sender.on_air(); }

}  // namespace

class Ingest::Parts : public Part {
 public:
  Parts(boost::asio::io_context& io, Node& node, const Ports& ports, Keys keys, TlsContext tls)
      : Part(node),
        io_(io),
        keys_(std::move(keys)),
        takes_plain_tokens_(ports.rtmp != 0),
        refused_(node.metrics().counter("ingest_refused_total", "Senders that were turned away at the door")),
        failed_(node.metrics().counter("ingest_failed_total", "Senders whose stream could not be used")) {
    add_gauges();
    note_draining();
    tick();
    const auto take_flv = [this, open = in_each_connection_](std::string_view key,
                                                             std::shared_ptr<Pipe> pipe) {
      take(key, std::move(pipe), "flv");
    };
    using Tcp = boost::asio::ip::tcp::endpoint;
    if (ports.rtmp != 0) rtmp_.emplace(io, Tcp(ports.address, ports.rtmp), nullptr, take_flv);
    if (ports.rtmps != 0 && tls)
      rtmps_.emplace(io, Tcp(ports.address, ports.rtmps), std::move(tls), take_flv);
    if (ports.srt != 0) {
      srt_.emplace(boost::asio::ip::udp::endpoint(ports.address, ports.srt),
                   std::bind_front(&Parts::check_srt_caller, this), std::bind_front(&Parts::take_srt, this),
                   std::bind_front(&Parts::post_refusal, this));
    }
  }

  ~Parts() override {
    surroundings_.discard = [](const std::shared_ptr<void>& /*threads*/) {};
  }

  void configure(Keys keys, TlsContext tls) {
    keys_ = std::move(keys);
    if (rtmps_) rtmps_->set_tls(std::move(tls));
    for (const auto& sender : senders_) {
      const auto signed_it = [&](const TokenKey& key) { return fingerprint(key) == sender->grant().key; };
      if (std::ranges::none_of(keys_.tokens, signed_it))
        sender->end({Code::unauthorized, "the key that signed this stream's token was removed"});
    }
    inform_gate();
  }

  void on_fleet_change() override {
    note_draining();
    inform_gate();
  }

  // A refused connection makes an encoder or a balancer try the next node, and a refusal in RTMP does not.
  void on_drain() override {
    stopping_ = true;
    note_draining();
    rtmp_.reset();
    rtmps_.reset();
    tick();
    for (const auto& sender : senders_) sender->ask_to_move();
    const Duration patience = has_successor() ? kTimeToMove : 0s;
    last_call_.set_in(patience);
    leave_by_ = node_.now() + patience;
  }

  // An exit resets the connections, perhaps before their senders have read why they were ended.
  bool drained() const override {
    return senders_.empty() && (in_each_connection_.use_count() == 1 || node_.now() >= leave_by_);
  }

  // So a balancer that asks for readiness sends newcomers elsewhere.
  std::string waiting_for() const override {
    if (node_.self().draining) return "the end of its draining";
    if (reach_.cut_off()) return "a way to a stage that other ingest nodes reach";
    return hosts().size() >= room() ? "room for another sender" : "";
  }

  uint64_t load_of(const BattleId& battle) const override {
    return std::ranges::count_if(senders_, [&](const auto& sender) { return sender->feeds(battle); });
  }

 private:
  bool draining() const { return stopping_ || node_.self().draining; }

  void note_draining() { draining_since_ = draining() ? std::min(draining_since_, node_.now()) : kNever; }

  bool has_successor() const {
    return std::ranges::any_of(node_.fleet().members(), [this](const auto& each) {
      return each.first != node_.id() && each.second.role == Role::ingest && !each.second.draining;
    });
  }

  void end_all() {
    for (const auto& sender : senders_) sender->end({Code::draining, "this ingest node is shutting down"});
  }

  void add_gauges() {
    Metrics& metrics = node_.metrics();
    metrics.gauge("ingest_senders", "Hosts who are connected", [this] { return hosts().size(); });
    metrics.gauge("ingest_sender_limit", "The most that it takes", [this] { return room(); });
    metrics.gauge("ingest_senders_on_air", "Those who feed a battle",
                  [this] { return std::ranges::count_if(senders_, &Sender::on_air); });
  }

  void report_troubles() {
    Metrics& metrics = node_.metrics();
    const transcoding::Counts& troubles = surroundings_.troubles;
    metrics.counter("ingest_losses_total", "Losses that SRT could not repair") = troubles.losses;
    metrics.counter("ingest_sound_gaps_total", "Times that a sender's sound broke off on air") =
        troubles.sound_gaps;
    metrics.counter("ingest_frames_left_out_total", "Frames that were given up for want of CPU") =
        troubles.frames_left_out;
  }

  size_t room() const {
    const size_t cores = std::min<size_t>(node_.world().cores(), UINT16_MAX);
    return std::min<size_t>(node_.settings().ingest_senders, kSendersPerCore * cores);
  }

  std::set<seats::Key> hosts() const {
    std::set<seats::Key> hosts;
    for (const auto& sender : senders_) {
      if (!sender->ending()) hosts.insert(host_key(sender->grant()));
    }
    return hosts;
  }

  void inform_gate() { gate_.set({keys_, room(), draining(), hosts(), clocks_.correction()}); }

  void note_refusal(const std::string& why) {
    ++refused_;
    if (node_.now() < refusal_logged_ + kRefusalRest) return;
    refusal_logged_ = node_.now();
    spdlog::info("refused a sender: {}", why);
  }

  // From any thread.
  void post_refusal(const std::string& why) {
    surroundings_.post([this, why] { note_refusal(why); });
  }

  std::string check_srt_caller(std::string_view stream_id) {
    std::string signature = gate_.missing_signature(stream_id, wall_ms());
    gate_.admit(token_of_srt(stream_id, signature), wall_ms());
    if (signature.empty() && !takes_plain_tokens_)
      throw Refusal(Code::unauthorized,
                    "this node takes SRT only with the token's signature as the passphrase");
    return signature;
  }

  // The caller has proved any signature that its stream ID lacks.
  void take_srt(const std::string& stream_id, const std::shared_ptr<Pipe>& pipe) {
    surroundings_.post([=, this] {
      try {
        take(token_of_srt(stream_id, gate_.missing_signature(stream_id, wall_ms())), pipe, "mpegts");
      } catch (const Refusal& refusal) {
        pipe->close(refusal.error());
      }
    });
  }

  // Throws Refusal.
  void take(std::string_view token, std::shared_ptr<Pipe> pipe, const char* format) {
    Grant grant;
    try {
      grant = gate_.admit(token, wall_ms());
    } catch (const Refusal& refusal) {
      note_refusal(refusal.what());
      throw;
    }
    spdlog::info("host {} has connected", grant.host);
    const auto sender = senders_.emplace_back(std::make_shared<Sender>(surroundings_, std::move(grant)));
    sender->start(std::move(pipe), format);
    desk_.await(sender->encoder_key(), sender->connected());
    left_encoders_.note_dial(sender->encoder_key(), sender->connected());
    end_others_of(
        *sender, [](const Sender& other) { return !other.has_picture(); }, 0);
    inform_gate();
  }

  // So a host has at most one sender that is starting, and a few that have yielded. The newest are spared.
  void end_others_of(const Sender& kept, bool (*is_spare)(const Sender&), int spared) {
    for (const auto& other : std::views::reverse(senders_)) {
      if (are_rivals(kept, *other) && is_spare(*other) && --spared < 0)
        other->end({Code::displaced, "a newer connection of this host has taken over"});
    }
  }

  // A sender that works stays until a newer one has given a picture.
  void keep_highest_rank(Sender& newcomer) {
    for (const auto& other : senders_) {
      if (!are_rivals(newcomer, *other) || !other->has_picture() || has_yielded(*other)) continue;
      // Its last picture can outlast any wait, and the stage would take that for a device that sends.
      if (other->on_air() && other->fell_silent_by(newcomer.connected()) && !newcomer.too_new_to_yield())
        newcomer.take_as_chosen();
      if (other->rank() <= newcomer.rank()) {
        other->displace();
      } else if (other->claim() > newcomer.rank() && !newcomer.too_new_to_yield()) {
        newcomer.displace();
      }
    }
  }

  bool has_twin(const Sender& sender) const {
    return sender.twin_heard > node_.now() - 3 * seats::kRepeat ||
           std::ranges::any_of(senders_, [&](const auto& other) {
             return are_rivals(sender, *other) && !other->displaced() &&
                    other->encoder_key() == sender.encoder_key();
           });
  }

  bool was_left(const Sender& sender) const {
    if (!sender.displaced()) return sender.redialled();
    // Otherwise the same encoder has taken over, after its connection broke or this node asked it to move.
    return !has_twin(sender) || (sender.sends() && !stopping_);
  }

  void on_change(Sender& sender) {
    if (const std::optional<Error>& why = sender.ending()) {
      spdlog::info("host {} is disconnected: {}", sender.grant().host, why->message);
      if (why->code == Code::malformed || why->code == Code::unsupported || why->code == Code::too_large)
        ++failed_;
      if (why->code != Code::ended && was_left(sender))
        left_encoders_.add(sender.encoder_key(), has_twin(sender));
      return sweep_.set_soon();
    }
    keep_highest_rank(sender);
    look_for_battles(sender);
  }

  void look_for_battles(Sender& sender) {
    const Grant& grant = sender.grant();
    if (sender.displaced()) return;
    desk_.await(host_key(grant), sender.claim());
    if (grant.battle) offer(sender, *grant.battle);
  }

  void offer(Sender& sender, const BattleId& battle) {
    if (!gate_.has_expired(sender.grant(), wall_ms())) sender.offer(battle);
  }

  // A notice makes its sender look newer by its time on the way. The lead keeps two from ending each other,
  // and leaves a closer race to the battle's shard.
  void on_rival(seats::Key key, Time rank) {
    left_encoders_.note_dial_elsewhere(key, rank);
    for (const auto& sender : senders_) {
      if (sender->encoder_key() == key && sender->connected() < rank) sender->twin_heard = node_.now();
      if (host_key(sender->grant()) == key && sender->rank() < rank - kClearLead &&
          !sender->too_new_to_yield())
        sender->displace();
    }
  }

  void on_found(seats::Key key, const BattleId& battle) {
    for (const auto& sender : senders_) {
      if (sender->encoder_key() == key && !sender->has_picture()) sender->note_redial();
      if (host_key(sender->grant()) == key) offer(*sender, battle);
    }
  }

  // A host dials again, which costs her nothing between two battles.
  void end_if_due(Sender& sender) {
    if (draining() && !sender.has_battle_to_finish(draining_since_) && sender.check_no_voting_but_in({}))
      sender.end({Code::draining, "this ingest node is draining: use another"});
    if (sender.battles().empty() && gate_.has_expired(sender.grant(), wall_ms()))
      sender.end({Code::unauthorized, "the token has expired"});
    std::vector<BattleId> out_of_reach = sender.battles();
    std::erase_if(out_of_reach,
                  [this](const BattleId& battle) { return !reach_.cut_off_from(battle.shard); });
    if (out_of_reach.empty()) return;
    const bool is_free = sender.check_no_voting_but_in(out_of_reach);
    if (is_free)
      sender.end({Code::unavailable, "this ingest node cannot reach the battle's stage: use another"});
  }

  void tick() {
    tick_.set_in(seats::kRepeat);
    // A step of this machine's clock must end no token.
    inform_gate();
    for (const auto& sender : std::views::reverse(senders_)) {
      end_if_due(*sender);
      sender->give_way_if_displaced();
      if (sender->ending()) continue;
      if (sender->redialled() && sender->sends() && !sender->displaced()) keep_highest_rank(*sender);
      if (has_yielded(*sender)) end_others_of(*sender, has_yielded, kMostYielded - 1);
      desk_.await(sender->encoder_key(), sender->connected());
      if (sender->has_picture()) look_for_battles(*sender);
    }
    clocks_.ask();
    report_troubles();
  }

  void sweep() {
    std::erase_if(senders_, [](const auto& sender) { return sender->ending().has_value(); });
    inform_gate();
  }

  void discard(std::shared_ptr<void> threads) {
    node_.world().work(
        Workers::bulk, [threads = std::move(threads)]() mutable { threads.reset(); }, [] {});
  }

  boost::asio::io_context& io_;
  Keys keys_;
  // An operator who opens plain RTMP trusts the network with tokens.
  const bool takes_plain_tokens_;
  bool stopping_ = false;
  Time draining_since_ = kNever;
  Time leave_by_ = kLongAgo;
  // RTMP's ports and connections hold copies while they are open.
  std::shared_ptr<void> in_each_connection_ = std::make_shared<bool>();
  uint64_t& refused_;
  uint64_t& failed_;
  Time refusal_logged_ = kLongAgo;
  Gate gate_;
  Leaders leaders_{node_};
  stage::FeedLines lines_{node_, leaders_};
  StageReach reach_{node_, lines_};
  EdgeClocks clocks_{node_};
  SeatDesk desk_{node_, std::bind_front(&Parts::on_found, this), std::bind_front(&Parts::on_rival, this)};
  LeftEncoders left_encoders_{node_, desk_};
  Sender::Surroundings surroundings_{
      node_, lines_, [&io = io_](std::function<void()> work) { boost::asio::post(io, std::move(work)); },
      std::bind_front(&Parts::discard, this), std::bind_front(&Parts::on_change, this)};
  // The newest last.
  std::vector<std::shared_ptr<Sender>> senders_;
  Timer tick_{node_, [this] { tick(); }};
  Timer sweep_{node_, [this] { sweep(); }};
  Timer last_call_{node_, [this] { end_all(); }};
  std::optional<RtmpPort> rtmp_;
  std::optional<RtmpPort> rtmps_;
  std::optional<SrtPort> srt_;
};

Ingest::Ingest(boost::asio::io_context& io, Node& node, const Ports& ports, Keys keys, TlsContext tls)
    : parts_(std::make_unique<Parts>(io, node, ports, std::move(keys), std::move(tls))) {}

Ingest::~Ingest() = default;

void Ingest::configure(Keys keys, TlsContext tls) { parts_->configure(std::move(keys), std::move(tls)); }

}  // namespace duelcast::ingest
