#pragma once

#include "contracts/protocol/frame.h"
#include "contracts/protocol/messages.h"

namespace duelcast {

// Counts a client's messages, so that it can be told that it is heard.
class Receipts {
 public:
  void count_message() { ++read_, owed_ = true; }
  // A long message on a slow uplink earns Receipts with the same count.
  void count_part() { owed_ = true; }

  // The Receipt, or nothing if the client has sent nothing since the last.
  std::string frame() const { return owed_ ? protocol::framed(protocol::Receipt{read_}) : ""; }
  void sent() { owed_ = false; }
  std::string take() {
    std::string taken = frame();
    sent();
    return taken;
  }

 private:
  uint16_t read_ = 0;
  bool owed_ = false;
};

}  // namespace duelcast
