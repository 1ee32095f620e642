#include "delivery/subscriber.h"

#include <algorithm>
#include <bitset>
#include <ranges>

#include "delivery/placement.h"

namespace duelcast::delivery {
namespace {

// A player holds 300 ms, so leaving a silent upstream this soon hides its death.
constexpr Duration kLate = 120ms;
// The last part of that is the upstream's time to answer a ping.
constexpr Duration kPingTime = 60ms;
// Streams that are late together share a ping.
constexpr Duration kPingShared = 20ms;
// An upstream that still talks is more likely waiting for the stage, and gets longer.
constexpr Duration kPatience = 700ms;
constexpr Duration kRememberRefusal = 300ms;
constexpr Duration kLongestBackOff = 2s;
constexpr Duration kSettle = 2s;
// So many upstreams seldom fail together. If they have, the streams move after the second span.
constexpr size_t kWitnesses = 3;
constexpr Duration kLongestDeafness = 1s;
// Each ping keeps a link in use for a while, which a node in trouble can ill afford.
constexpr size_t kSoundedOut = 48;

}  // namespace

class Subscriber::RemoteStream : public Stream {
  auto is_healthy() const {
    return [this](NodeId id) { return node_.healthy(id); };
  }

 public:
  RemoteStream(Subscriber& owner, const Rendition& rendition)
      : Stream(owner.streams_, rendition), owner_(owner), deadline_(node_, [this] { on_deadline(); }) {
    find_choices();
  }

  NodeId upstream() const { return upstream_; }
  void find_choices() {
    choices_ = upstream_choices(node_.fleet(), node_.self(), rendition(), owner_.width_(rendition().battle));
    relays_ =
        std::ranges::count(choices_, Role::relay, [this](NodeId id) { return node_.fleet().find(id)->role; });
  }

  // Starts again from the best healthy choice.
  void restart(bool subscribed) {
    if (!subscribed) upstream_ = NodeId::none;
    if (std::ranges::none_of(mixers(), is_healthy())) {
      for (const NodeId far : healthy_mixers(1)) choices_.back() = far;
    }
    home_ = first_healthy();
    settled_at_ = node_.now() + kSettle;
    demand_.insist = false;
    full_.reset();
    try_from(0);
  }

  // If both of the battle's own mixers are down, so may most others be. Trying them in turn would take
  // seconds.
  void sound_out_mixers() {
    if (std::ranges::any_of(mixers() | std::views::take(2), is_healthy())) return;
    for (const NodeId mixer : healthy_mixers(kSoundedOut)) owner_.ping(mixer);
  }

  void handle(NodeId from, const Subscribed& message) {
    if (from != upstream_) return;
    demand_.need = Need::running;
    full_.reset();
    demand_.from = std::max(demand_.from, message.from);
    accepted({message.newest, message.last, message.segment_ms, owner_.clocks_.place(from, message.cut)},
             message.from);
    expect_next();
  }

  void handle(NodeId from, const Deliver& message) {
    const bool fresh = head() && message.index > head()->newest;
    demand_.from = std::max(demand_.from, message.index + 1);
    store(
        message.index,
        {{message.frame}, message.mixer, message.last, node_.now(), owner_.clocks_.place(from, message.cut)});
    if (!fresh) return;
    hurried_ = false;
    expect_next();
    // Just after a segment, a move wastes no work.
    if (node_.now() >= settled_at_ && first_healthy() != home_) restart(true);
  }

  void handle(NodeId from, const Refuse& message) {
    if (from != upstream_) return;
    if (message.index) return out_of_window(*message.index);
    upstream_ = NodeId::none;
    const Member* member = node_.fleet().find(from);
    // A relay has asked every mixer already.
    const bool all_full =
        message.code == Code::overloaded && member != nullptr && member->role == Role::relay;
    const bool about_upstream = is_transient(message.code) || message.code == Code::unsupported;
    if (all_full || !about_upstream) return give_up(message.code);
    met_full_ |= message.code == Code::overloaded || message.code == kBusy;
    if (message.code == Code::overloaded) full_.set(position_);
    try_from(position_ + 1);
  }

 private:
  void start(Demand demand) override {
    demand_ = demand;
    hurried_ = false;
    restart(false);
  }

  void stop() override {
    deadline_.cancel();
    if (upstream_ != NodeId::none)
      node_.send(std::exchange(upstream_, NodeId::none), Unsubscribe{rendition()});
  }

  void fetch(Index index) override { node_.send(upstream_, Fetch{rendition(), index}); }

  size_t next_healthy(size_t position) const {
    while (position < choices_.size() && !node_.healthy(choices_[position])) ++position;
    return position;
  }

  NodeId first_healthy() const {
    const size_t position = next_healthy(0);
    return position < choices_.size() ? choices_[position] : NodeId::none;
  }

  std::span<const NodeId> mixers() const { return std::span(choices_).subspan(relays_); }

  // Of the whole fleet, the nearest first.
  std::vector<NodeId> healthy_mixers(size_t most) const {
    std::vector<NodeId> found = rank_for(node_.fleet(), Role::mixer, rendition().battle, SIZE_MAX);
    std::erase_if(found, std::not_fn(is_healthy()));
    found.resize(std::min(found.size(), most));
    return found;
  }

  size_t next_with_room(size_t position) const {
    for (position = next_healthy(position); position < choices_.size() && full_[position];)
      position = next_healthy(position + 1);
    return position;
  }

  // Walks the choices, and then walks those that were only busy again, insisting.
  void try_from(size_t position) {
    stop();
    interrupted();
    if (position == 0 && !demand_.insist) met_full_ = false;
    position_ = next_with_room(position);
    if (position_ >= choices_.size() && met_full_ && !std::exchange(demand_.insist, true)) {
      position_ = next_with_room(0);
    }
    if (position_ >= choices_.size()) return deadline_.set_soon();
    upstream_ = choices_[position_];
    node_.send(upstream_, Subscribe{rendition(), demand_});
    await(hurried_ ? kPatience : kLate);
  }

  void expect_next() {
    if (upstream_ == NodeId::none) return;
    head()->last ? deadline_.cancel() : await(head()->segment_ms * 1ms + kLate);
    waited_ = false;
  }

  void await(Duration limit) {
    pinged_at_ = kNever;
    deadline_.set_in(limit - kPingTime);
  }

  void on_deadline() {
    if (upstream_ == NodeId::none)
      return met_full_ ? give_up(Code::overloaded, owner_.note_all_full()) : give_up(Code::unavailable);
    if (pinged_at_ == kNever) {
      pinged_at_ = owner_.ping(upstream_);
      return deadline_.set_in(kPingTime);
    }
    if (owner_.deaf()) return await(kLate);
    const bool quiet = owner_.contacts_[upstream_].heard <= pinged_at_;
    if (!quiet && !hurried_ && !std::exchange(waited_, true)) return deadline_.set_in(kPatience - kLate);
    // In an overload everything is late, and walking on would have every mixer fetch every battle's chunks.
    // So a late stream only goes to and fro between its best two choices, and leaves a talking one only once.
    if (hurried_ && !quiet) return await(kLongestBackOff);
    size_t position = next_healthy(0);
    if (position == position_) position = next_healthy(position + 1);
    if (position >= choices_.size()) return;
    ++owner_.moves_;
    hurried_ = true;
    home_ = NodeId::none;
    settled_at_ = node_.now() + kSettle;
    try_from(position);
  }

  void give_up(Code code, Duration remember = kRememberRefusal) {
    deadline_.cancel();
    refused(code, remember);
  }

  Subscriber& owner_;
  std::vector<NodeId> choices_;
  // So many of the first choices.
  size_t relays_ = 0;
  size_t position_ = 0;
  NodeId upstream_ = NodeId::none;
  // The best healthy choice when the walk began. When that changes, the stream goes back to it.
  NodeId home_ = NodeId::none;
  Time settled_at_;
  Time pinged_at_ = kNever;
  Demand demand_;
  bool met_full_ = false;
  // The choices that have had no room at all in this walk.
  std::bitset<kMostChoices> full_;
  // It has moved for lateness, or given a talking upstream more time, since the last segment.
  bool hurried_ = false;
  bool waited_ = false;
  Timer deadline_;
};

template <class Message>
void Subscriber::route() {
  node_.on<Message>([this](NodeId from, const Message& message) {
    hear(from);
    if (Stream* stream = streams_.find(message.rendition))
      static_cast<RemoteStream*>(stream)->handle(from, message);
  });
}

Subscriber::Subscriber(Node& node, Width width)
    : Part(node),
      width_(std::move(width)),
      moves_(node.metrics().counter("upstream_moves_total", "Subscriptions moved off a late or failed node")),
      streams_(node, [this](const Rendition& rendition) {
        return std::make_unique<RemoteStream>(*this, rendition);
      }) {
  route<Subscribed>();
  route<Deliver>();
  route<Refuse>();
  node.on<Pong>([this](NodeId from, Pong /*pong*/) { hear(from); });
}

void Subscriber::hear(NodeId peer) {
  // Pings that went out together and are answered at once were no deaf spell.
  if (std::exchange(unanswered_, 0) >= kWitnesses && node_.now() - witnessed_ >= kPingShared)
    excused_until_ = node_.now() + kPingTime;
  contacts_[peer].heard = heard_ = node_.now();
}

// Moving then would help no stream, and would have far mixers take on all of this node's battles.
bool Subscriber::deaf() const {
  return node_.now() < excused_until_ ||
         (unanswered_ >= kWitnesses && node_.now() - heard_ < kLongestDeafness);
}

Time Subscriber::ping(NodeId peer) {
  const Contact was = contacts_[peer];
  if (node_.now() - was.pinged < kPingShared) return was.pinged;
  contacts_[peer].pinged = node_.now();
  node_.send(peer, Ping{});
  // A silent upstream is a witness only once. The others may have nothing due, so they are asked too.
  if (was.pinged <= was.heard && ++unanswered_ == kWitnesses) {
    witnessed_ = node_.now();
    for (Stream* stream : streams_.all()) {
      if (const NodeId other = static_cast<RemoteStream*>(stream)->upstream(); other != NodeId::none)
        ping(other);
    }
  }
  return contacts_[peer].pinged;
}

// The longer the mixers have been full, the less likely a retry is to find room.
Duration Subscriber::note_all_full() {
  const Time now = node_.now();
  if (now - std::exchange(last_full_, now) > 2 * kLongestBackOff) full_since_ = now;
  return std::clamp((now - full_since_) / 2, kRememberRefusal, kLongestBackOff);
}

void Subscriber::on_peer_health(NodeId peer) {
  if (!node_.healthy(peer)) silent_.insert(peer);
  leave_silent();
}

void Subscriber::leave_silent() {
  if (silent_.empty()) return;
  if (deaf()) return leave_silent_.set_by(node_.now() + kPingTime);
  for (const NodeId peer : std::exchange(silent_, {})) {
    if (!node_.healthy(peer)) leave(peer, true);
  }
}

void Subscriber::on_peer_reset(NodeId peer) { leave(peer, false); }

void Subscriber::on_fleet_change() {
  for (Stream* stream : streams_.all()) static_cast<RemoteStream*>(stream)->find_choices();
}

void Subscriber::leave(NodeId peer, bool subscribed) {
  const Member* member = node_.fleet().find(peer);
  if (member != nullptr && member->role != Role::mixer && member->role != Role::relay) return;
  for (Stream* stream : streams_.all()) {
    auto& remote = *static_cast<RemoteStream*>(stream);
    if (remote.upstream() != peer) continue;
    ++moves_;
    remote.sound_out_mixers();
    remote.restart(subscribed);
  }
}

}  // namespace duelcast::delivery
