#pragma once

#include "common/votes/voter_sample.h"
#include "runtime/node/node.h"

namespace duelcast::stage {

// A battle's tokens that use HTTP, by rank and only the lowest.
struct OverHttp {
  // When anybody last asked for a playlist.
  Time polled = kLongAgo;
  // When each last voted.
  absl::btree_map<uint32_t, Time> votes;
  // They have opened HLS.
  absl::btree_set<uint32_t> players;
};

// What each edge last said of each battle's voters, so that the close misses those of an edge that is gone.
// Every member keeps it, since the leader may be lost with that edge.
//
// An edge's word *lapses* when it is not renewed. Its voters are then *stranded*, until it speaks again or
// another edge hears them. Goodbyes outlast their edge's word, since an earlier edge may still miss the
// voter.
class Census {
 public:
  // A time through which a lost edge has been heard again, in one life.
  struct Return {
    uint64_t life = 0;
    Time from;
    Time to;

    // Its voters have had the time to come back to it.
    bool sufficed(Time now) const;
  };
  struct Stranded {
    uint32_t rank = 0;
    // See calls::Voter.
    Time heard;
    NodeId edge = NodeId::none;
    uint64_t life = 0;
    // It had not fallen silent before its edge did.
    bool was_answering = false;
    // See Heard::Voter.
    bool traceable = false;
    bool lasting = false;
    // Another edge has heard it since.
    bool moved = false;
    // Its edge has been heard in a new life, in which it holds none of its votes.
    std::optional<Return> edge_back{};
    // Of its edge's sample. See Heard.
    uint32_t last_rank = UINT32_MAX;
    // It is one of those that the close can ask for, to speak for its edge's voters.
    bool traced = false;
    // A stranger stands for it. Only the close sets this.
    bool renewed = false;
  };
  // When the *strangers* up to a rank came, the newest first. No edge knew them until they resumed.
  struct Strangers {
    uint32_t last_rank = UINT32_MAX;
    std::vector<Time> came{};
    size_t matched = 0;

    // Each stands for one voter, and those are asked about newest first.
    bool match(Time heard);
  };
  using News = std::variant<Heard, Polled>;
  // Empty unless the battle is voting.
  using AgeOf = std::function<std::optional<Duration>(const BattleId&)>;

  Census(Node& node, AgeOf age_of);

  // Also tells the other members.
  void take(const News& news);
  // This process is older than the battle, or has been told of it by one that remembers.
  bool remembers(const BattleId& id, Duration age) const;
  // If this process is younger than the battle, it asks the other members for what no edge would tell again.
  void recall(const BattleId& id, Duration age);
  // The edge answers the battle's calls, so its marks have its voters.
  void answered(const BattleId& id, NodeId edge, uint64_t life);
  // The voter came to an edge then.
  void arrived(const BattleId& id, uint32_t rank, Time came);
  // By rank: no more than a sample can use, and the traced ones.
  std::vector<Stranded> stranded(const BattleId& id, Time zero);
  Strangers strangers(const BattleId& id, uint32_t last_rank) const;
  // Those who have not gone. Players count only while playlists are asked for.
  calls::Headcount count_present(const BattleId& id, bool with_players) const;
  // The most that have been there at once, on sockets, without those who had gone before `since`.
  calls::Headcount count_peak(const BattleId& id, Time since) const;
  // As the marks would give it, with the stranded. Those who were answering count as heard now.
  std::vector<calls::Voter> sample(const BattleId& id) const;
  // kLongAgo if none is known.
  Time goodbye_of(const BattleId& id, uint32_t rank) const;
  const OverHttp& over_http(const BattleId& id) const;

 private:
  struct Recall {
    BattleId battle;
  };
  // Ends the answer of a member that remembers.
  struct Recalled {
    BattleId battle;
  };
  // As Stranded.
  struct Missed {
    BattleId battle;
    uint32_t rank = 0;
    uint32_t age_ms = 0;
    NodeId edge = NodeId::none;
    uint64_t life = 0;
    bool was_answering = false;
    bool traceable = false;
    bool lasting = false;
    bool moved = false;
    uint32_t last_rank = UINT32_MAX;
  };
  using Copies = Batch<242 | kNotice, Heard, Polled, Missed, Recall, Recalled>;
  struct Word {
    Time said;
    std::vector<Heard::Voter> voters;
    uint32_t last_rank = UINT32_MAX;
  };
  struct Entry {
    // By edge and life.
    absl::btree_map<std::pair<NodeId, uint64_t>, Word> words;
    // By rank, once for each lapsed word that had it.
    absl::btree_multimap<uint32_t, Stranded> stranded;
    // By rank, and only the lowest.
    absl::btree_map<uint32_t, Time> goodbyes;
    OverHttp http;
    // The last sign of any voter on a socket.
    Time newest = kLongAgo;
    // No word lapses before this.
    Time next_lapse = kNever;
    bool recalled = false;

    void strand(Stranded voter);
    // Another edge had the voter then.
    void find(uint32_t rank, Time when);
    void arrive(uint32_t rank, Time came);
    void note(NodeId edge, uint64_t life, Time now);
    void lapse(Time now);
  };

  bool younger_than(Duration age) const { return began_ + age >= node_.now(); }
  void keep(const auto& news);
  static void keep(Entry& entry, const Recalled& /*recalled*/) { entry.recalled = true; }
  void keep(Entry& entry, const Missed& missed) const;
  void keep(Entry& entry, const Heard& heard) const;
  void keep(Entry& entry, const Polled& polled) const;
  void take(NodeId from, const auto& copy);
  void take(NodeId from, const Recall& recall);
  void send_copies();
  void sweep();

  Node& node_;
  AgeOf age_of_;
  Time began_ = node_.now();
  absl::btree_map<BattleId, Entry> entries_;
  Copies copies_;
  Timer send_copies_{node_, [this] { send_copies(); }};
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast::stage
