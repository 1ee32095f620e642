#pragma once

#include "edge/api/call.h"

namespace duelcast::api {

// A call's pass through nginx, which would answer a probe by itself. In its place nginx takes a reading from
// the edge and sends the call again, with that reading and the age of the caller's connection at that moment.
// See "A command's way" in docs/architecture.md.
struct ProxyPass {
  struct Reading {
    uint64_t term = 0;
    uint64_t us = 0;
  };

  // Empty if the call did not come through the recipe. Throws Refusal if its header cannot be read.
  static std::optional<ProxyPass> of(const HttpRequest& request);

  // Asks for another pass, or refuses the call if it has had enough.
  HttpResponse again(const Reading& next) const;

  // For a call that no fence holds back. Its 403 or 404 is true only if nginx has left no copy of it at an
  // edge that did not answer, which nginx tells only in a later pass.
  Respond minding_copies(Respond respond) const;

  // The caller sent the call no earlier.
  uint64_t age_us = 0;
  // All zeros in the first pass.
  Reading reading;
  uint64_t tries = 0;
  // See stage::Fence.
  uint64_t connection = 0;
  uint64_t place = 0;
  // In an earlier pass, an edge got the call and did not answer.
  bool strayed = false;
};

}  // namespace duelcast::api
