#include "app/webhook.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/crypto.h"
#include "base/json_text.h"
#include "contracts/protocol/battle_json.h"

namespace duelcast {
namespace {

constexpr Duration kAnswerLimit = 5s;

std::string trouble_with(const Result<HttpAnswer>& answer) {
  if (!answer) return answer.error().message;
  return answer->status / 100 == 2 ? "" : fmt::format("it answered {}", answer->status);
}

}  // namespace

WebhookSender::WebhookSender(boost::asio::io_context& io, Node& node)
    : io_(io),
      delivered_(node.metrics().counter("webhook_posts_total{outcome=\"delivered\"}", "Webhook attempts")),
      failed_(node.metrics().counter("webhook_posts_total{outcome=\"failed\"}", "Webhook attempts")) {
  node.metrics().gauge("webhook_posts_open", "Webhook attempts that wait for an answer",
                       [this] { return static_cast<double>(open_); });
}

void WebhookSender::configure(std::optional<Webhook> webhook, TlsContext tls) {
  webhook_ = std::move(webhook);
  tls_ = std::move(tls);
}

void WebhookSender::post(const Battle& battle, WallMs now, std::function<void(bool)> done) {
  const std::string url = !webhook_                            ? ""
                          : battle.outcome == Outcome::pending ? webhook_->feeds_url
                                                               : webhook_->url;
  if (url.empty()) {
    boost::asio::post(io_,
                      [this, done = std::move(done)] { done(note("the fleet file has no address for it")); });
    return;
  }
  const std::string body = json_text(battle_to_json(battle));
  const std::string time = std::to_string(now / 1000);
  const std::string signature = absl::BytesToHexString(hmac_sha256(webhook_->secret, time + "." + body));
  HttpCall call{url,
                body,
                {{"Content-Type", "application/json"},
                 {"Duelcast-Timestamp", time},
                 {"Duelcast-Signature", "v1=" + signature}},
                kAnswerLimit,
                tls_,
                true};
  ++open_;
  call_http(io_, std::move(call), [this, done = std::move(done)](const Result<HttpAnswer>& answer) {
    --open_;
    done(note(trouble_with(answer)));
  });
}

bool WebhookSender::note(const std::string& trouble) {
  ++(trouble.empty() ? delivered_ : failed_);
  if (std::exchange(trouble_, trouble) != trouble && !trouble.empty())
    spdlog::warn("the webhook failed, and will be tried again: {}", trouble);
  return trouble.empty();
}

}  // namespace duelcast
