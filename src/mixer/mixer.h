#pragma once

#include "common/delivery/publisher.h"
#include "mixer/cut_cache.h"
#include "mixer/mix_budget.h"
#include "mixer/size_limits.h"
#include "mixer/still_maker.h"

namespace duelcast {

// The mixer role: it makes the segments of the renditions that something subscribes to, and no others.
class Mixer {
 public:
  explicit Mixer(Node& node);

 private:
  class MixedStream;

  void on_battle_moved(const BattleId& battle, Code code);
  void on_audit(NodeId from, const delivery::Audit& audit);
  // Mixes the audit's chain from that index on.
  void audit_from(Index index, const delivery::Audit& audit, const std::shared_ptr<Chain>& chain,
                  const std::function<void(Code, Bytes)>& reply);
  void count_request();
  void note_failure(const Rendition& rendition, Index index, const Error& error);
  delivery::MixLimits limits() const;

  Node& node_;
  StillMaker stills_{node_};
  Leaders leaders_;
  delivery::CutCache cuts_;
  delivery::MixQueue queue_;
  delivery::MixBudget budget_;
  delivery::SizeLimits size_limits_{node_, budget_, [this] { return limits(); }};
  // Each battle's started streams, the oldest first, so that their order within a burst is steady.
  absl::flat_hash_map<BattleId, std::vector<MixedStream*>> started_;
  size_t audits_ = 0;
  // The times of the last second's requests.
  std::deque<Time> recent_requests_;
  size_t peak_requests_ = 0;
  uint64_t& requests_;
  uint64_t& mixed_;
  uint64_t& bridged_;
  uint64_t& chained_;
  uint64_t& lean_;
  uint64_t& high_;
  uint64_t& audited_;
  uint64_t& declined_;
  uint64_t& failed_;
  delivery::Streams streams_;
  delivery::Publisher publisher_;
};

}  // namespace duelcast
