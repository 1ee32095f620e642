#include "client/net/ways_abroad.h"

namespace duelcast::client {

// It goes round the edges until one opens, or the client has no more need.
class WaysAbroad::Probe final : public Client {
 public:
  Probe(WaysAbroad& owner, std::unique_ptr<WebSocket> socket, Time now)
      : Client(*socket, owner.edges_, now.time_since_epoch().count()),
        owner_(owner),
        socket_(std::move(socket)) {
    socket_->drive(*this);
    start(now);
  }

  bool over() const { return over_; }

 private:
  void end() {
    stop();
    over_ = true;
  }

  void opened(Time /*now*/) override {
    end();
    owner_.client_.on_way_abroad(edge());
    owner_.socket_.review_deadline();
  }
  void received(Time /*now*/, uint8_t /*type*/, std::string_view /*message*/) override {}
  void lost(Time /*now*/, const Error& /*error*/) override {}
  void stopped(Time /*now*/, const Error& /*error*/) override { over_ = true; }
  bool in_a_hurry() const override { return false; }
  Time next_deadline() const override { return kNever; }
  void run_deadlines(Time /*now*/) override {
    if (!owner_.client_.needs_way_abroad()) end();
  }

  WaysAbroad& owner_;
  std::unique_ptr<WebSocket> socket_;
  bool over_ = false;
};

WaysAbroad::WaysAbroad(WebSocket& socket, Client& client) : socket_(socket), client_(client) {
  client.set_scout(this);
}

WaysAbroad::~WaysAbroad() { client_.set_scout(nullptr); }

void WaysAbroad::look(Time now) {
  if (edges_ && (!probe_ || probe_->over())) probe_ = std::make_unique<Probe>(*this, socket_.sibling(), now);
}

}  // namespace duelcast::client
