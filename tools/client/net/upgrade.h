// The client's side of the WebSocket protocol: the opening handshake, and masked frames.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "client/net/address.h"
#include "contracts/protocol/frame_reader.h"

namespace duelcast::client {

class Upgrade {
 public:
  explicit Upgrade(uint64_t random);
  ~Upgrade();

  std::string request(const Address& address, std::string_view path, std::string_view token) const;
  // Takes the answer off the front of `input`. Once it is whole, gives Code::ok or the refusal.
  std::optional<Error> read(std::span<char>& input);

 private:
  struct Answer;

  std::string key_;
  std::unique_ptr<Answer> answer_;
};

void append_masked_frame(std::string& out, Opcode opcode, std::string_view payload, uint32_t mask);

}  // namespace duelcast::client
