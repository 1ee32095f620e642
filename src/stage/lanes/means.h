#pragma once

#include "runtime/node/cell_board.h"
#include "stage/lanes/lane_choice.h"
#include "stage/state/shard_state.h"

namespace duelcast::stage {

// What the members of a stage cell have to lead with: their ways to tally cells, and the webhook. What one of
// them lacks, through an old fleet file or broken links, is unknown and not absent. So it leaves a shard to a
// member that lacks less, and decides nothing for good by its own file.
class Means : public Part {
 public:
  Means(Node& node, const Replica& replica, Leaders& leaders, const LaneChoice& choice,
        const std::vector<const ShardState*>& shards);

  void set_webhook(bool has);
  // By the files of all members, as each was last heard.
  bool any_webhook() const { return own_.webhook || others_have_webhook_; }
  // The tally cells that take new work by the file of any member that is heard. Empty unless a majority is
  // heard.
  std::optional<std::set<CellNumber>> serving_cells() const;
  // Whether the files of all members that are heard, who are a majority, have this needed cell as removed.
  bool removed(CellNumber cell) const;

  // For the next seconds the shard needs this tally cell. Those of its battles are found within one.
  void want(LogNumber shard, CellNumber cell);
  bool outdone(LogNumber shard) const { return !shards_[shard].outdone_in.empty(); }

  std::string fault() const override;
  void on_peer_health(NodeId /*peer*/) override { tick_.set_soon(); }
  void on_fleet_change() override { review(); }

 private:
  struct Report {
    static constexpr uint16_t kType = 260;
    bool webhook = false;
    // These are sorted.
    std::vector<CellNumber> serving;
    // Of those that its shards need.
    std::vector<CellNumber> missed;
    // Of those, the ones that its file has as removed.
    std::vector<CellNumber> removed;
    // Of those that others miss. They keep answering this member.
    std::vector<CellNumber> reached;
    // The other members that had the webhook when they were last heard, here or by others.
    std::vector<NodeId> with_webhook;

    bool operator==(const Report&) const = default;
  };
  struct Shard {
    const ShardState* state;
    // Each until when.
    std::map<CellNumber, Time> needs{};
    // When it was first led here without the webhook that others have.
    Time unannounced = kNever;
    // What another member has for it and this one lacks, in words.
    std::string outdone_in{};
  };

  void tick();
  void find_needs();
  void review();
  std::vector<NodeId> others_with_webhook() const;
  bool misses(CellNumber number);
  std::vector<CellNumber> probe_for_others();
  std::string advantage_of(const Report& other, const Shard& shard) const;

  const Replica& replica_;
  Leaders& leaders_;
  const LaneChoice& choice_;
  std::vector<Shard> shards_;
  CellBoard<Report> board_{node_, [this] { review(); }};
  Report own_;
  // As when a majority was last heard.
  bool others_have_webhook_ = true;
  // A cell of a voting battle that the fleet file lacks.
  std::optional<CellNumber> unlisted_;
  struct Probed {
    Time asked = kLongAgo;
    Time answered = kLongAgo;
    // Answers show nothing before this, as the other member may be about to hear the cell too.
    Time telling_from = kLongAgo;
  };
  std::map<CellNumber, Probed> probed_;
  Time needs_found_ = kLongAgo;
  Timer tick_{node_, [this] { tick(); }};
};

}  // namespace duelcast::stage
