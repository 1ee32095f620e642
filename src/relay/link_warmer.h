#pragma once

#include <absl/container/btree_map.h>

#include "runtime/node/node.h"

namespace duelcast {

// Keeps a relay's links from its twins open and up to speed. TCP starts at 14 kB in a round trip and only
// doubles that, so the first renditions on a new link to another region would be over a second late. So each
// session first carries some filler, in doubling steps that hold nothing else up for long.
class LinkWarmer : public Part {
 public:
  explicit LinkWarmer(Node& node);

  void on_fleet_change() override;
  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;
  std::string waiting_for() const override;

 private:
  struct Twin {
    // In this session.
    bool warm = false;
    size_t awaited = 0;
  };

  void ask(NodeId id, Twin& twin);
  void renew();

  absl::btree_map<NodeId, Twin> twins_;
  Time began_ = node_.now();
  Timer renew_{node_, [this] { renew(); }};
};

}  // namespace duelcast
