#include "edge/viewers/place.h"

namespace duelcast {

Place::~Place() {
  if (state_ == State::none) return;
  lend();
  --audience_.lent_places;
  const auto newest = audience_.places.find(token_);
  if (newest != audience_.places.end() && newest->second == this) audience_.places.erase(newest);
}

void Place::lend_old(Audience& audience, uint64_t token) {
  if (const auto old = audience.places.find(token); old != audience.places.end()) old->second->lend();
}

void Place::take(uint64_t token) {
  token_ = token;
  state_ = State::held;
  audience_.places[token] = this;
  audience_.carry(1, 0);
}

void Place::set_bits_per_s(uint32_t bits) {
  if (state_ == State::held) audience_.carry(0, int64_t{bits} - bits_per_s_);
  bits_per_s_ = bits;
}

void Place::lend() {
  if (state_ != State::held) return;
  state_ = State::lent;
  ++audience_.lent_places;
  audience_.carry(-1, -int64_t{bits_per_s_});
}

bool Place::reclaim() {
  if (state_ != State::lent) return true;
  if (!audience_.has_room(1, bits_per_s_, Newcomer::staying)) return false;
  state_ = State::held;
  --audience_.lent_places;
  audience_.carry(1, bits_per_s_);
  return true;
}

}  // namespace duelcast
