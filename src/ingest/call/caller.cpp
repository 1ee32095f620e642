#include "ingest/call/caller.h"

#include "common/battles/rules.h"
#include "common/feeds/feed_line.h"
#include "ingest/passing.h"

namespace duelcast::call {
namespace {

constexpr Duration kTimeToAnswer = 4s;
constexpr Duration kKeyframeEvery = 300ms;
constexpr size_t kMostPassed = 64;
// What a packet costs besides its payload, so that a flood of small ones is limited too.
constexpr size_t kPacketCost = 200;
// In bytes: twice what a speaker is asked to send, and a few keyframes at once.
constexpr Budget::Limits kSending{.share = 0, .per_s = 2 * kPictureBitsPerS / 8.0 + 30'000, .most = 150'000};
// From a browser's microphone or camera to the node, if nothing holds the packet up.
constexpr Duration kWayIn = 200ms;

uint64_t count_of(const Liftings& liftings, Kind kind) {
  return kind == kSound ? liftings.sound : liftings.picture;
}

bool is_barred(const Host& host, Kind kind) { return host.blanked || (kind == kSound && host.muted); }

}  // namespace

Secret new_secret(Node& node) {
  Secret secret{};
  for (uint32_t& part : secret) part = static_cast<uint32_t>(node.world().random());
  return secret;
}

Caller::Caller(Node& node, Owner& owner, NodeId edge, const Dial& dial, ingest::Pass pass, OpenLine open_line)
    : node_(node),
      owner_(owner),
      pass_(std::move(pass)),
      feed_(dial.feed),
      is_stand_in_(edge == NodeId::none),
      rank_(is_stand_in_ ? kFeedsRank : dial.rank),
      offer_(dial.offer),
      open_line_(std::move(open_line)),
      sending_(kSending),
      deadline_(node, [this] {
        if (!is_answered_)
          return end({Code::unavailable, "the ingest node could not set the call up in time"});
        answer({.revision = revision_, .state = state_});
      }) {
  if (!is_stand_in_) {
    waiting_ = {edge, dial.request};
    deadline_.set_in(kTimeToAnswer);
  }
  // The feed is older, and what it has sent so far may be from a break, or from under another battle's bar.
  for (Track& track : tracks_) track.lifted = is_stand_in_ ? node_.now() : kLongAgo;
  enter(owner.circle_of(dial.battle));
}

void Caller::enter(std::shared_ptr<Circle> circle) {
  circle_ = std::move(circle);
  entered_ = node_.now();
  // Nothing passes until the new battle has been judged.
  close_tracks();
  is_seated_ = false;
  circle_->read();
  owner_.review_soon(circle_->id());
}

void Caller::check_seat() {
  is_seated_ = false;
  if (has_ended_) return;
  if (const auto why = owner_.gate().objection(pass_, !passed_.empty())) return end(*why);
  if (const auto why = owner_.gate().objection(circle_->id().shard); why && !line_ && !is_stand_in_)
    return end(*why);
  // The copy here may be older than the caller's own news, so only a later reading can say no.
  const bool is_confirmed = circle_->read_at() >= entered_;
  // A next battle may be named before it is created.
  if (circle_->lack() && is_confirmed && passed_.empty()) return end(*circle_->lack());
  const Battle* battle = circle_->battle();
  if (battle == nullptr) return;
  try {
    battle->phase == Phase::ended ? follow(*battle) : admit(*battle);
  } catch (const Refusal& refusal) {
    if (is_confirmed) end(refusal.error());
  }
}

void Caller::follow(const Battle& battle) {
  if (grant_) note_bars(stage::host_of(*grant_, battle));
  // A feed has a stand-in of its own there.
  const bool may_go_on = !is_stand_in_ && battle.next && !(grant_ && grant_->battle) &&
                         battle.next != battle.id && !passed_.contains(*battle.next) &&
                         passed_.size() < kMostPassed;
  if (!may_go_on) throw Refusal(battle.taken_down ? Code::taken_down : Code::ended, "the battle has ended");
  for (Track& track : tracks_) track.liftings = 0;
  passed_.insert(battle.id);
  enter(owner_.circle_of(*battle.next));
}

void Caller::admit(const Battle& battle) {
  if (grant_) {
    const Host& host = stage::host_of(*grant_, battle);
    if (!host.seat) throw Refusal(Code::forbidden, "the host has no seat in this battle");
    is_displaced_ |= feed_ != 0 && feed_ < host.since;
  }
  is_seated_ = true;
  passed_.clear();
  next_ = battle.next ? owner_.circle_of(*battle.next) : nullptr;
  if (line_) return;
  try {
    line_ = open_line_(std::exchange(offer_, {}), *this);
  } catch (const Refusal& refusal) {
    end(refusal.error());
  }
}

std::optional<Voice> Caller::voice() const {
  if (!grant_ || !is_seated_ || !is_connected_ || !sends_ || is_displaced_ || has_ended_) return std::nullopt;
  return Voice{id_, grant_->host, rank_};
}

void Caller::route() {
  if (has_ended_) return;
  const Battle* battle = is_seated_ ? circle_->battle() : nullptr;
  speaks_ = battle != nullptr && voice() && circle_->speaker_of(grant_->host).voice == id_;
  if (battle != nullptr && voice() && !speaks_ && !is_stand_in_) {
    is_displaced_ = true;
    owner_.review_soon(circle_->id());
  }
  speaks_ ? open_tracks(*stage::find_host(*battle, grant_->host)) : close_tracks();

  const bool has_lost_stage = node_.now() >= std::max(circle_->read_at(), entered_) + Circle::kTrusted;
  State state{circle_->id(), rank_.since, is_displaced_,
              owner_.gate().draining() || has_lost_stage || circle_->is_parted_since(dialled_)};
  if (battle != nullptr) {
    state.guests = deal_slots(*battle);
    for (size_t host = 0; host < battle->hosts.size(); ++host) {
      if (has_host(battle->winners(), host)) state.winners.push_back(battle->hosts[host].spec.name);
    }
  } else {
    for (Slot& slot : slots_) slot.voices = {};
  }
  if (state == state_) return;
  state_ = std::move(state);
  ++revision_;
  if (is_answered_) answer({.revision = revision_, .state = state_});
}

// It is also called with a battle's last state, since a bar ends with its battle.
void Caller::note_bars(const Host& host) {
  for (const Kind kind : kKinds) {
    Track& track = tracks_[kind];
    const uint64_t liftings = count_of(host.liftings, kind);
    if (std::exchange(track.liftings, liftings) < liftings || is_barred(host, kind))
      track.lifted = node_.now() + (is_stand_in_ ? ingest::kEncodingTime : kWayIn);
  }
}

void Caller::open_tracks(const Host& host) {
  note_bars(host);
  for (const Kind kind : kKinds) tracks_[kind].may_send = !is_barred(host, kind);
}

void Caller::close_tracks() {
  for (Track& track : tracks_) track.may_send = false;
}

// A host keeps her slot for as long as she is seated, also from one battle to the next.
std::vector<Guest> Caller::deal_slots(const Battle& battle) {
  for (Slot& slot : slots_) {
    const Host* host = stage::find_host(battle, slot.host);
    if (host == nullptr || !host->seat) slot = {.runs = slot.runs};
  }
  std::vector<Guest> guests;
  for (const Host& host : battle.hosts) {
    if (!host.seat || (grant_ && host.spec.id == grant_->host)) continue;
    auto slot = std::ranges::find(slots_, host.spec.id, &Slot::host);
    if (slot == slots_.end()) slot = std::ranges::find(slots_, "", &Slot::host);
    if (slot == slots_.end()) continue;
    slot->host = host.spec.id;
    slot->liftings = host.liftings;
    slot->speaker = circle_->speaker_of(host.spec.id);
    for (const Kind kind : kKinds) connect(*slot, kind, is_barred(host, kind) ? 0 : slot->speaker.voice);
    guests.push_back({host.spec.id, host.spec.name, static_cast<uint8_t>(slot - slots_.begin()),
                      slot->speaker.voice != 0, host.muted, host.blanked});
  }
  return guests;
}

void Caller::connect(Slot& slot, Kind kind, uint64_t voice) {
  if (std::exchange(slot.voices[kind], voice) != voice) ++slot.runs[kind];
}

void Caller::take(NodeId edge, const Ask& ask) {
  answer({.revision = revision_, .state = state_});
  waiting_ = {edge, ask.request};
  deadline_.set_in(Ask::kHeld);
  if (ask.hangs_up || revision_ > ask.after) answer({.revision = revision_, .state = state_});
  if (ask.hangs_up) end({Code::ended, "the caller has hung up"});
}

void Caller::answer(Answer answer) {
  const std::optional<Waiting> waiting = std::exchange(waiting_, std::nullopt);
  if (!waiting) return;
  deadline_.cancel();
  answer.request = waiting->request;
  node_.send(waiting->edge, answer);
}

void Caller::end(const Error& why) {
  if (std::exchange(has_ended_, true)) return;
  close_tracks();
  slots_.clear();
  answer({.error = why});
  owner_.review_soon(circle_->id());
}

void Caller::on_answered(const Line::Terms& terms) {
  if (has_ended_ || std::exchange(is_answered_, true)) return;
  sends_ = terms.sends;
  slots_.resize(std::min<size_t>(terms.slots, kSeats));
  answer({.secret = secret_, .sdp = terms.sdp});
  owner_.review_soon(circle_->id());
}

// A device that joins outranks those that are there, whatever their nodes' clocks said.
void Caller::on_connected() {
  if (!is_answered_ || std::exchange(is_connected_, true)) return;
  if (grant_ && rank_.since == 0)
    rank_.since = std::max(node_.world().wall_ms(), circle_->speaker_of(grant_->host).rank.since + 1);
  owner_.review_soon(circle_->id());
}

void Caller::say(const Packet& packet, Time due) {
  if (static_cast<size_t>(packet.codec) >= kCodecs || packet.payload.size() > Packet::kMostBytes) return;
  Track& track = tracks_[kind_of(packet.codec)];
  if (due < track.lifted || !track.may_send) return;
  // A picture that is too rich leaves room for her sound.
  const auto reserve = kind_of(packet.codec) == kSound ? Budget::Reserve::none : Budget::Reserve::half;
  if (sending_.take(node_.now(), packet.payload.size() + kPacketCost, reserve))
    owner_.pass_on(*circle_, {circle_->id(), id_, packet, track.liftings});
}

void Caller::hear(const Said& said) {
  if (!is_connected_ || !is_seated_) return;
  const Kind kind = kind_of(said.packet.codec);
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    // The speaker's node may have missed a whole bar.
    if (slots_[slot].voices[kind] == said.voice && said.after >= count_of(slots_[slot].liftings, kind))
      line_->play(slot, slots_[slot].runs[kind], said.packet);
  }
}

void Caller::on_wish(uint8_t slot, const Wish& wish) {
  if (slot < slots_.size() && slots_[slot].voices[kPicture] != 0 && sending_.take(node_.now(), kPacketCost))
    owner_.pass_back(*circle_, slots_[slot].speaker, wish);
}

// Listeners repeat their wishes, so one for a keyframe that comes too soon can be dropped.
void Caller::heed(uint64_t voice, Wish wish) {
  if (voice != id_ || !speaks_) return;
  wish.keyframe &= node_.now() >= keyframe_asked_ + kKeyframeEvery;
  if (wish.keyframe) keyframe_asked_ = node_.now();
  line_->tell(wish);
}

}  // namespace duelcast::call
