#include "edge/viewers/place.h"

namespace duelcast {

Place::~Place() {
  if (state_ == State::none) return;
  lend();
  --places_.lent;
  const auto newest = places_.newest.find(token_);
  if (newest != places_.newest.end() && newest->second == this) places_.newest.erase(newest);
}

void Place::lend_old(Places& places, uint64_t token) {
  if (const auto old = places.newest.find(token); old != places.newest.end()) old->second->lend();
}

void Place::take(uint64_t token) {
  token_ = token;
  state_ = State::held;
  places_.newest[token] = this;
  places_.carry(1, 0);
}

void Place::set_bits_per_s(uint32_t bits) {
  if (state_ == State::held) places_.carry(0, int64_t{bits} - bits_per_s_);
  bits_per_s_ = bits;
}

void Place::lend() {
  if (state_ != State::held) return;
  state_ = State::lent;
  ++places_.lent;
  places_.carry(-1, -int64_t{bits_per_s_});
}

bool Place::reclaim() {
  if (state_ != State::lent) return true;
  if (!places_.has_room(bits_per_s_)) return false;
  state_ = State::held;
  --places_.lent;
  places_.carry(1, bits_per_s_);
  return true;
}

}  // namespace duelcast
