#include "client/open_votes.h"

#include <algorithm>
#include <utility>

namespace duelcast::client {

OpenVotes::Entry* OpenVotes::add(const Cast& cast, Time send_at) {
  if (entries_.size() >= kLimit) return nullptr;
  while (find(next_tag_) != nullptr) ++next_tag_;
  return &entries_.emplace_back(Entry{cast, send_at, next_tag_++});
}

OpenVotes::Entry* OpenVotes::find(uint16_t tag) {
  const auto found = std::ranges::find(entries_, tag, &Entry::tag);
  return found == entries_.end() ? nullptr : &*found;
}

std::optional<Cast> OpenVotes::take(uint16_t tag) {
  Entry* entry = find(tag);
  if (entry == nullptr) return std::nullopt;
  const Cast cast = entry->cast;
  entries_.erase(entries_.begin() + (entry - entries_.data()));
  return cast;
}

std::vector<Cast> OpenVotes::take_all() {
  std::vector<Cast> casts;
  casts.reserve(entries_.size());
  for (const Entry& entry : std::exchange(entries_, {})) casts.push_back(entry.cast);
  return casts;
}

Time OpenVotes::next_send() const {
  Time next = kNever;
  for (const Entry& entry : entries_) next = std::min(next, entry.send_at);
  return next;
}

}  // namespace duelcast::client
