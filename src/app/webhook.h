#pragma once

#include "contracts/model/battle.h"
#include "fleet/fleet_file.h"
#include "runtime/net/http_call.h"
#include "runtime/node/node.h"

namespace duelcast {

// Posts final tallies, and who is feeding, to the platform, signed as docs/integration.md describes. The
// stage does the retrying.
class WebhookSender {
 public:
  WebhookSender(boost::asio::io_context& io, Node& node);

  // Without a webhook, every post fails. `tls` is needed for an https address.
  void configure(std::optional<Webhook> webhook, TlsContext tls);
  // `now` is the post's timestamp. `done` is called later. The stage bounds the open posts.
  void post(const Battle& battle, WallMs now, std::function<void(bool delivered)> done);

 private:
  // Counts and logs an attempt. It was delivered if there was no trouble.
  bool note(const std::string& trouble);

  boost::asio::io_context& io_;
  std::optional<Webhook> webhook_;
  TlsContext tls_;
  size_t open_ = 0;
  uint64_t& delivered_;
  uint64_t& failed_;
  // The last failure logged, so that an outage takes one line.
  std::string trouble_;
};

}  // namespace duelcast
