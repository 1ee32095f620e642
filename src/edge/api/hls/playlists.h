#pragma once

#include <set>

#include "contracts/model/battle.h"
#include "runtime/node/node.h"

namespace duelcast::api {

// What a media playlist's addresses hold: a bundle each, or one track of a segment.
enum class Carries : uint8_t { bundles, video, sound };

// Names one of a rendition's two lists. Video and sound by themselves share one.
struct Listing {
  Listing(const Rendition& listed, Carries carries)
      : rendition(listed), bundled(carries == Carries::bundles) {}

  // How many indexes each of its pieces has.
  Index step(const Battle& battle) const;
  // The index with which a list that begins at `kept_from` becomes long enough to be given out.
  Index long_enough_at(const Battle& battle, Index kept_from) const;

  bool operator==(const Listing&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const Listing& listing) {
    return H::combine(std::move(hash), listing.rendition, listing.bundled);
  }

  Rendition rendition;
  bool bundled;
};

// What an HLS media playlist names. It counts in pieces, which are bundles or segments.
struct Playlist {
  // Chromium's own player fails on a live playlist with fewer segments.
  static constexpr Index kFewest = 3;

  Index first = 0;
  Index newest = 0;
  // Once the battle has ended, how many indexes it has.
  std::optional<Index> length;
  std::set<Index> gaps;

  std::string text(const Battle& battle, Carries carries) const;
};

// The playlists that this edge has given out. A player may rely on every line that it has seen, so each only
// gains segments at its end and loses them at its start.
class Playlists {
 public:
  // `cut_off` is asked all the time, since a list that nobody asks for can miss a take-down too.
  Playlists(Node& node, std::function<bool(const BattleId&)> cut_off);

  // It takes indexes, of which those before `kept_from` are gone. Null if they make no whole piece yet.
  const Playlist* extend(const Listing& listing, const Battle& battle, Index newest, bool ended,
                         Index kept_from);
  bool lists(const Listing& listing, Index piece) const;
  // Players have kept asking for it, so it lacks only what the present trouble has held back.
  bool is_current(const Listing& listing) const;
  // It is not repeated until it has been extended again, since its battle may have been taken down unheard.
  void distrust(const Listing& listing);
  // Null unless it is current and trusted.
  const Playlist* repeat(const Listing& listing);
  // Only running players wait for a full edge or mixer, and only so many that a flood cannot keep it full.
  bool may_wait_for_room(const Listing& listing) const;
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
    // A stall shrinks it to so many pieces.
    Index fewest = 0;
    bool distrusted = false;
  };

  void keep_moving(Entry& entry);
  void forget_idle();
  void watch_for_cuts();

  Node& node_;
  absl::flat_hash_map<Listing, Entry> entries_;
  Time swept_;
  std::vector<std::function<void()>> waiting_;
  Timer retry_;
  std::function<bool(const BattleId&)> cut_off_;
  Timer watch_;
  bool draining_ = false;
};

}  // namespace duelcast::api
