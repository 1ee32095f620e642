#pragma once

#include <map>

#include "contracts/messages/stills.h"
#include "runtime/node/node.h"

namespace duelcast {

// Has a mixer near the battle's home turn a chunk into a JPEG.
class Stills {
 public:
  explicit Stills(Node& node);

  void make(const Battle& battle, Bytes chunk, std::vector<Bytes> earlier, Reply<Bytes> reply);

 private:
  struct Request {
    Request(Stills& stills, uint64_t number, Reply<Bytes> answer);

    Reply<Bytes> reply;
    Timer deadline;
  };

  void finish(uint64_t number, const Result<Bytes>& result);

  Node& node_;
  std::map<uint64_t, Request> requests_;
};

}  // namespace duelcast
