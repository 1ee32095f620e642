// What a platform's back end does for its apps: it names battles, creates them and signs tokens.
#pragma once

#include "contracts/protocol/tokens.h"
#include "load/api.h"
#include "load/battle_ids.h"
#include "load/territory.h"

namespace duelcast::load {

class Platform {
 public:
  // A run's starting battles must be created no longer than this before time 0.
  static constexpr Duration kLongestSetup = 600s;

  // Registers the fleet's edges with the network, in order. `far_edges` says which are on other machines.
  Platform(client::Network& network, const FleetFile& fleet, const Scenario& scenario,
           const std::vector<PlannedBattle>& plan, Share share, const BattleIds& ids,
           const std::vector<bool>& far_edges);

  BattleId id(BattleNumber battle) const { return ids_.of(battle); }
  bool owns(BattleNumber battle) const { return share_.owns(plan_[battle].rank); }

  // Time 0. Timed battles need it from the start.
  void set_zero(Time zero) { zero_ = zero; }
  // Creates the battle if this part owns it, and otherwise waits until its owner has.
  void when_created(BattleNumber battle, std::function<void()> then);
  bool created(BattleNumber battle) const { return created_[battle]; }

  // It opens all the battles of the rank, through the room of their first host.
  std::string viewer_token(Rank rank, uint64_t viewer) const;
  std::string host_token(BattleNumber battle, HostNumber host) const;
  // It asks the edge `first` if that works, and otherwise one of the part's own.
  void find_edges(BattleNumber battle, const std::string& token, std::function<void(client::Edges)> then,
                  std::optional<client::EdgeNumber> first = {});
  // A machine's link cannot carry all its own viewers. While this is on, clients begin at this machine's
  // edges, whatever the directions say. They leave it if they are sent away, or none of those serves them.
  void stay_on_machine(bool stay) { stays_ = stay; }
  // They can leave at little cost to it.
  bool has_ferry = false;
  // All that a client may fall back on.
  const client::Edges& all_edges() const { return confined() ? own_edges_ : all_edges_; }
  // The fleet's, the part's own first.
  const client::Edges& near_edges() const { return near_edges_; }

  // A request with the platform's key, for the battle's address and then `rest`.
  client::HttpRequest request(std::string method, BattleNumber battle, std::string_view rest = {}) const;
  const std::string& key() const { return fleet_.secrets.keys.platform.front(); }
  Api& api() { return api_; }

  // Hears of each battle just before this part asks for it, and when that is answered.
  std::function<void(const BattleId&, const BattleSpec&)> on_create;
  std::function<void(const BattleId&)> on_created;

 private:
  // When the whole network fails, every client would leave at once. So only those who are sent away do.
  bool confined() const { return stays_ && scenario_.has_hiccups(); }
  BattleSpec spec(BattleNumber battle) const;
  client::Edges own_first(const client::Edges& named, std::optional<client::EdgeNumber> asked) const;
  std::string sign(TokenRole role, Grant grant) const;

  client::Network& network_;
  const FleetFile& fleet_;
  const Scenario& scenario_;
  const std::vector<PlannedBattle>& plan_;
  Share share_;
  client::Edges all_edges_;
  client::Edges near_edges_;
  client::Edges own_edges_;
  bool stays_ = false;
  Api api_;
  // A back end's calls do not queue behind those of phones.
  Api viewers_api_;
  const BattleIds& ids_;
  Time zero_ = kNever;
  std::vector<bool> created_;
  std::map<BattleNumber, std::vector<std::function<void()>>> waiting_;
};

}  // namespace duelcast::load
