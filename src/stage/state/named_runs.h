// How a battle from before format 10 ties runs together. Only a replay of its log needs this.
#pragma once

#include "stage/state/roster.h"

namespace duelcast::stage {

// One name's runs at all edges, in a roster without visits.
struct NamedRuns {
  using Entry = roster::Entry;

  // `heard` is when its edge last heard it on a socket.
  void add(const Entry& entry, roster::Stamp heard = roster::kNoStamp) {
    began += entry.runs;
    cleared += entry.cleared;
    flags |= entry.flags;
    moved |= static_cast<bool>(entry.pictured);
    const bool stays = entry.pictured && !entry.has(Entry::kLeftAfterMove);
    stays_after_move |= stays;
    if (entry.state != Entry::State::none && heard >= last_heard) {
      last_heard = heard;
      ends_in_move = stays;
    }
    if (!entry.has(Entry::kHttp)) return;
    roster::Stamp& last = entry.has(Entry::kHttpSignedOff) ? signed_off : used_http;
    last = std::max({last, *entry.voted, entry.state == Entry::State::none ? *entry.came : roster::kNoStamp});
  }

  bool cleared_after_move() const {
    return (flags & (Entry::kLeftAfterMove | Entry::kSignedOffAfterMove)) != 0;
  }
  // It began under another token, which may not have been a voter's.
  bool stranger() const { return moved && began == 0; }
  bool http() const { return (flags & Entry::kHttp) != 0; }

  // No edge has counted these.
  uint64_t by_name() const { return (stranger() ? 1 : 0) + (http() ? 1 : 0); }
  // With a second run under the name, nothing tells whose clearing it was.
  uint64_t cleared_by_name() const {
    const bool mover = cleared_after_move() && (stranger() || (began == 1 && cleared == 0));
    return (mover ? 1 : 0) +
           ((flags & Entry::kHttpSignedOff) != 0 && used_http <= signed_off + roster::kReportDelay ? 1 : 0);
  }
  uint64_t open() const { return began + by_name() - cleared - cleared_by_name(); }
  // It has left, and then resumed after all.
  bool came_back() const { return ends_in_move && (flags & Entry::kThrough) == 0 && open() == 0; }
  // What stays unheard once the name is dropped. A mover may yet turn out to have left before it resumed.
  uint64_t nameless() const { return by_name() + (stays_after_move && !stranger() ? 1 : 0); }

  uint64_t began = 0;
  uint64_t cleared = 0;
  uint16_t flags = 0;
  bool moved = false;
  bool stays_after_move = false;
  roster::Stamp last_heard = roster::kNoStamp;
  bool ends_in_move = false;
  roster::Stamp used_http = roster::kNoStamp;
  roster::Stamp signed_off = roster::kNoStamp;
};

NamedRuns runs_of(const Roster& roster, const auto& entries) {
  NamedRuns runs;
  for (const auto& [key, entry] : entries)
    runs.add(entry, roster.lives.at(key.second).heard_on_socket(entry));
  return runs;
}

}  // namespace duelcast::stage
