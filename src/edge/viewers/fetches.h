#pragma once

#include "common/battles/battles.h"
#include "common/delivery/stream.h"
#include "edge/edge.h"

namespace duelcast {

// Segments for pulling clients, through the same streams that pushing uses.
class Fetches {
 public:
  Fetches(Node& node, Battles& battles, delivery::Streams& streams);
  ~Fetches();

  // See Edge's functions of these names.
  void fetch(const Rendition& rendition, std::optional<Index> index, Reply<Edge::Fetched> reply,
             Duration wait);
  void fetch_for(const Grant& grant, const Rendition& rendition, std::optional<Index> index,
                 Reply<Edge::Fetched> reply);
  void count_players(const Rendition& rendition, uint32_t players);
  void audit(const Rendition& rendition, Index index, size_t mixer_rank, Reply<Edge::Fetched> reply);

 private:
  class Request;
  class Lease;

  // Makes a request if the battle offers the layout, and then calls `go` with its number.
  void begin(const Rendition& rendition, Reply<Edge::Fetched> reply, Duration wait,
             std::function<void(uint64_t, Request&)> go);
  void make_room();
  void finish(uint64_t number, Result<Edge::Fetched> result);

  Node& node_;
  Battles& battles_;
  delivery::Streams& streams_;
  // A mixer may still answer the process before this one, whose numbers must not come again.
  uint64_t next_number_ = node_.world().random();
  absl::flat_hash_map<uint64_t, std::unique_ptr<Request>> requests_;
  // The numbers of each battle's requests, the oldest first.
  absl::flat_hash_map<BattleId, absl::btree_set<uint64_t>> by_battle_;
  absl::flat_hash_map<Rendition, std::unique_ptr<Lease>> leases_;
};

}  // namespace duelcast
