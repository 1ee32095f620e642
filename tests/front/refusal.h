#pragma once

#include "base/error.h"

namespace duelcast::test {

// "code: message" of the Refusal that the action throws.
template <class Action>
std::string refusal_of(Action action) {
  try {
    action();
  } catch (const Refusal& refusal) {
    return std::string(name_of(refusal.code())) + ": " + refusal.what();
  }
  return "accepted";
}

}  // namespace duelcast::test
