// What the tiers of the delivery tree say to each other. Nothing in it names a viewer or a switch.
#pragma once

#include "base/error.h"
#include "contracts/messages/basics.h"
#include "contracts/model/segment.h"
#include "contracts/placement/fleet.h"

namespace duelcast::delivery {

// Why a rendition is wanted. A full mixer favours the later ones. `enlarging` is for an automatic size that
// could do with a smaller one.
enum class Need : uint8_t { enlarging, switching, joining, running };

// Who reads a rendition.
struct Interest {
  // Right to within a factor of two at each tier. Fetches over HTTP are no viewers.
  uint32_t viewers = 0;
  // Some reader cannot be moved to a smaller size.
  bool fixed = true;
  // Every reader is about to leave for another layout, so segments are made only when they are fetched.
  bool resting = false;
  // Every other reader only stands by. That is the same, but a mixer keeps room for it.
  bool standby = false;

  bool mixes_nothing() const { return resting || standby; }
  bool operator==(const Interest&) const = default;
};

// The sizes that automatic viewers of a battle may have.
struct SizeLimit {
  uint8_t top_rung = kRungs - 1;
  // A bit for each size in which the same focus is mixed anyway.
  uint8_t shared = 0;

  bool allows(Size size) const { return size % kRungs <= top_rung || (shared >> size & 1U) != 0; }
};

struct Demand {
  Need need = Need::switching;
  // No mixer had room to spare, so one should take it if it has room at all.
  bool insist = false;
  // The first index of use, which saves mixing the newest segment for a viewer who has had it.
  Index from = 0;
  Interest interest;
};

// A mixer's refusal of a rendition that it would take if that insisted. With no room at all, it says
// Code::overloaded. Neither a relay nor an edge passes this one on.
inline constexpr Code kBusy = Code::rate_limited;

struct Subscribe {
  static constexpr uint16_t kType = 400;
  Rendition rendition;
  Demand demand;
  // Only to hear where the rendition stands, so that nothing is mixed.
  bool standby = false;
  // The subscriber is served already, and only looks for a node with CPU to spare. Any other says kBusy.
  bool relief = false;
};
struct Unsubscribe {
  static constexpr uint16_t kType = 401;
  Rendition rendition;
};
// An earlier segment of a subscribed rendition.
struct Fetch {
  static constexpr uint16_t kType = 402;
  Rendition rendition;
  Index index = 0;
  wire::Since<10> since10{};
  // So many that follow it are wanted too.
  uint8_t more = 0;
};
// Sent when a segment is late, and answered at once. It finds an upstream that is worth asking. One at a time
// is under way to each, so a slow one gets fewer.
struct Ping {
  static constexpr uint16_t kType = 403 | kNotice;
  // At most one of each shard's.
  std::vector<std::pair<Rendition, Index>> late;
};

// Sent at most once a period, unless `resting` or `standby` changes.
struct Interested {
  static constexpr uint16_t kType = 405;
  Rendition rendition;
  Interest interest;
};

// Segments from `from` on will come unasked. None do on standby, at rest or for bridges: this is repeated
// with each cut.
struct Subscribed {
  static constexpr uint16_t kType = 410;
  Rendition rendition;
  Index newest = 0;
  bool last = false;
  uint16_t segment_ms = 0;
  // The newest index's.
  Aged cut;
  Index from = 0;
  bool heads_only = false;
};
struct Deliver {
  static constexpr uint16_t kType = 411;
  Rendition rendition;
  Index index = 0;
  bool last = false;
  NodeId mixer = NodeId::none;
  Aged cut;
  SizeLimit sizes;
  // With its WebSocket framing, so that no later tier copies it.
  Bytes frame;
  // See CutSent.
  Index kept_from = 0;
  wire::Since<12> since12{};
  // See PeerClocks::Doubt.
  uint16_t older_ms = 0;
};
// A fetch has waited too long for its turn, and is void.
struct Lapsed {
  static constexpr uint16_t kType = 415;
  Rendition rendition;
  Index index = 0;
};
// The relays through which a rendition comes, the sender last. One relay tells another whenever they change,
// so that relays which disagree on the tree, as after a change of the fleet, never wait for each other in a
// ring.
struct Via {
  static constexpr uint16_t kType = 416;
  Rendition rendition;
  std::vector<NodeId> relays;
};
// The sender is short of CPU. It goes on serving the rendition, until the subscriber has found another node.
struct Crowded {
  static constexpr uint16_t kType = 417;
  Rendition rendition;
  // It is about to stop, so any node with room will do, not only one with CPU to spare.
  bool stopping = false;
};
struct Pong {
  static constexpr uint16_t kType = 413 | kReply;
  // The shards of those late segments that are being made.
  std::vector<LogId> coming;
};
// Without an index it ends the subscription. With one, that index and all before it are out of the window.
struct Refuse {
  static constexpr uint16_t kType = 412;
  Rendition rendition;
  std::optional<Index> index;
  Code code = Code::ok;
};

// A fresh mix, to compare mixers with each other.
struct Audit {
  static constexpr uint16_t kType = 420;
  uint64_t request = 0;
  Rendition rendition;
  Index index = 0;
};
struct Audited {
  static constexpr uint16_t kType = 421;
  uint64_t request = 0;
  Code code = Code::ok;
  Bytes segment;
};

}  // namespace duelcast::delivery
