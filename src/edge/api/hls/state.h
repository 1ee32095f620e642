#pragma once

#include "edge/api/hls/bundles.h"
#include "edge/api/hls/player_count.h"
#include "edge/api/hls/playlists.h"

namespace duelcast::api {

// What an edge keeps for HLS between requests.
struct HlsState {
  HlsState(Node& node, Edge& edge)
      : playlists(node, [&edge](const BattleId& id) { return edge.cut_off(id); }),
        bundles(node, edge),
        players(node) {}

  Playlists playlists;
  Bundles bundles;
  PlayerCount players;
};

}  // namespace duelcast::api
