#pragma once

#include <set>

#include "common/keys/key_inquiry.h"
#include "edge/edge.h"
#include "runtime/http/session.h"
#include "runtime/node/node.h"

namespace duelcast::api {

// The keys in force. One that is taken away ends what its open sockets may change: a host's and the
// platform's are closed, and a viewer's goes on watching while its votes wait for a new token.
class Keyring final : public TokenChecker {
 public:
  Keyring(Node& node, Keys keys) : node_(node), inquiry_(node) { set(std::move(keys)); }

  const Keys& keys() const { return keys_; }
  void set(Keys keys);
  // Closes the socket if that key goes while the returned session lives.
  std::unique_ptr<Session> tie(uint64_t key, Socket& socket, std::unique_ptr<Session> session);

  KeyInquiry& inquiry() { return inquiry_; }

  // Throws Refusal.
  Claims check(std::string_view token) const;
  Grant check_viewer(std::string_view token) const override;
  bool holds(uint64_t key) const override { return std::ranges::count(fingerprints_, key) > 0; }

 private:
  class Tied;

  Node& node_;
  KeyInquiry inquiry_;
  Keys keys_;
  std::vector<uint64_t> fingerprints_;
  std::set<Tied*> tied_;
};

}  // namespace duelcast::api
