#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "contracts/model/vote.h"

namespace duelcast::client {

// A vote on its way.
struct Cast {
  BattleId battle;
  Vote vote;
  Time first_sent;
  // It was answered as saved before, and is sent again as if that answer had been lost.
  bool duplicate = false;
};

// One viewer's unanswered votes, by the tag that their answers carry.
class OpenVotes {
 public:
  static constexpr size_t kLimit = 4096;

  struct Entry {
    Cast cast;
    Time send_at;
    uint16_t tag = 0;
    bool sent = false;
  };

  // Null at the limit.
  Entry* add(const Cast& cast, Time send_at);
  Entry* find(uint16_t tag);
  std::optional<Cast> take(uint16_t tag);
  std::vector<Cast> take_all();

  std::vector<Entry>& entries() { return entries_; }
  size_t size() const { return entries_.size(); }
  Time next_send() const;
  void prefetch() const { __builtin_prefetch(entries_.data()); }

  // See Luggage.
  void carry(auto& luggage) { luggage(entries_, next_tag_); }

 private:
  std::vector<Entry> entries_;
  uint16_t next_tag_ = 0;
};

}  // namespace duelcast::client
