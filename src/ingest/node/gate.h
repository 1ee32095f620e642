#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "common/clocks/fleet_time.h"
#include "common/feeds/seats.h"
#include "contracts/messages/hosts_call.h"
#include "contracts/protocol/tokens.h"
#include "ingest/node/stage_reach.h"

namespace duelcast::ingest {

// Names the host of a token, in her room or in the token's one battle.
seats::Key host_key(const Grant& grant);

// What has let a connection in.
struct Pass {
  // Empty for a moderator.
  std::optional<Grant> grant{};
  // For a moderator: the call::key_mark of each platform key that she may have shown.
  std::vector<uint64_t> platform_keys{};
};

// The one door of an ingest node, for RTMP, SRT, WHIP and the call. It decides who gets in, and who may stay.
class Gate : public Part {
 public:
  Gate(Node& node, FleetTime& time, StageReach& reach, Keys keys);

  void set_keys(Keys keys);
  // The process stops soon.
  void shut();
  // It is called when the keys or the draining may have changed.
  void watch(std::function<void()> on_change) { watchers_.push_back(std::move(on_change)); }
  // Another sender of one of these hosts replaces hers, and so needs no room.
  void set_senders(std::set<seats::Key> hosts, size_t room);
  // She is refused for as long as this node alone cannot reach that shard.
  void send_away(const Grant& grant, const LogId& shard) { sent_away_[host_key(grant)] = shard; }

  // These throw Refusal. Each dial that they admit may start a process, and counts against its host.
  Grant admit_sender(std::string_view token);
  Pass admit_caller(const call::Dial& dial, size_t callers, size_t room);
  // For a sender that starts some time after its admission.
  void confirm_sender(const Grant& grant) const;

  // Why a connection must end now, if it must. An expired token may finish a battle, and enters no other.
  std::optional<Error> objection(const Pass& pass, bool is_between_battles) const;
  // The same for one that waits for that shard, if another node would serve it.
  std::optional<Error> objection(const LogId& shard) const;
  bool has_expired(const Grant& grant) const { return grant.expires <= time_.now().earliest; }
  bool draining() const { return is_stopping_ || node_.self().draining; }

  // These two are for any thread, count nothing, and throw Refusal. `now` is this machine's clock.
  Grant check_sender(std::string_view token, WallMs now) const;
  // An SRT caller may keep its token's signature off the network, by giving it as the passphrase. This is the
  // signature that would complete such a stream ID, or empty for a whole token. The caller has yet to prove
  // it.
  std::string missing_signature(std::string_view stream_id, WallMs now) const;

  void on_fleet_change() override { tell_watchers(); }

 private:
  // The times of each host's recent dials, the oldest first.
  using Dials = std::map<seats::Key, std::deque<Time>>;
  // Only the node's thread writes it, with the lock held. Other threads need the lock to read it.
  struct Shared {
    Keys keys;
    std::set<seats::Key> senders{};
    size_t room = 0;
    bool draining = false;
    std::map<seats::Key, Error> shut_out{};
    // The fleet's time, and this machine's clock at that moment.
    TimeBounds time{};
    WallMs wall_ms = 0;
  };

  void tell_watchers();
  void refresh();
  // These throw Refusal.
  Grant check_host(std::string_view token, WallMs now) const;
  void check_place(const Grant& sender) const;
  std::vector<uint64_t> check_moderator(uint64_t key) const;

  FleetTime& time_;
  StageReach& reach_;
  std::vector<std::function<void()>> watchers_;
  bool is_stopping_ = false;
  // They are apart, so that a page's redials cannot keep her encoder out.
  Dials senders_dials_;
  Dials callers_dials_;
  std::map<seats::Key, LogId> sent_away_;
  mutable std::mutex mutex_;
  Shared shared_;
};

}  // namespace duelcast::ingest
