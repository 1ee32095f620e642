#pragma once

#include <set>

#include "contracts/model/battle.h"
#include "runtime/node/node.h"

namespace duelcast::api {

// What an HLS media playlist names.
struct Playlist {
  // Chromium's own player fails on a live playlist with fewer segments.
  static constexpr Index kFewest = 3;

  Index first = 0;
  Index newest = 0;
  bool ended = false;
  std::set<Index> gaps;

  std::string text(const Battle& battle, TrackKind kind) const;
};

// The playlists that this edge has given out. A player may rely on every line that it has seen, so each only
// gains segments at its end and loses them at its start.
class Playlists {
 public:
  // `cut_off` is asked all the time, since a list that nobody asks for can miss a take-down too.
  Playlists(Node& node, std::function<bool(const BattleId&)> cut_off);

  // Indexes before `kept_from` are gone.
  const Playlist& extend(const Rendition& rendition, const Battle& battle, Index newest, bool ended,
                         Index kept_from);
  bool lists(const Rendition& rendition, Index index) const;
  bool knows(const Rendition& rendition) const { return entries_.contains(rendition); }
  // It is not repeated until it has been extended again, since its battle may have been taken down unheard.
  void distrust(const Rendition& rendition);
  // Null if nobody has asked for it lately, or it is distrusted.
  const Playlist* repeat(const Rendition& rendition, const Media& media);
  // Only running players wait for a full edge or mixer, and only so many that a flood cannot keep it full.
  bool may_wait_for_room(const Rendition& rendition) const;
  // Calls back shortly, for a request that waits out an outage.
  void try_again(std::function<void()> request);
  // The process stops soon, so no request should wait.
  void drain() { draining_ = true; }
  bool draining() const { return draining_; }

 private:
  struct Entry {
    Playlist playlist;
    Time asked;
    Time changed;
    // Its battle's.
    Duration window{};
    bool distrusted = false;
  };

  void keep_moving(Entry& entry, const Media& media);
  void forget_idle();
  void watch_for_cuts();

  Node& node_;
  absl::flat_hash_map<Rendition, Entry> entries_;
  Time swept_;
  std::vector<std::function<void()>> waiting_;
  Timer retry_;
  std::function<bool(const BattleId&)> cut_off_;
  Timer watch_;
  bool draining_ = false;
};

}  // namespace duelcast::api
