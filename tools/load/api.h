#pragma once

#include "client/net/http_client.h"
#include "load/random.h"

namespace duelcast::load {

// HTTP calls to any edge, repeated on others until they have a lasting answer.
class Api {
 public:
  // A part keeps to the first few of `edges` that work, so that a large fleet does not cost it many
  // connections.
  Api(client::Network& network, client::Edges edges);

  // It also goes on while the answer is `patient_with`. It prefers the edge `first`, if that works.
  void call(client::HttpRequest request, Reply<client::HttpAnswer> reply, Code patient_with = Code::ok,
            std::optional<client::EdgeNumber> first = {});
  void call_once(client::HttpRequest request, Reply<client::HttpAnswer> reply);
  // Unlike an Alarm, it cannot be cancelled.
  void after(Duration delay, std::function<void()> then);
  // From now on its calls go to `other`, and each takes that much longer. Null ends that.
  void hand_to(Api* other, Duration detour) {
    stand_in_ = other;
    detour_ = detour;
  }

  // Hears of each transient refusal, and of each call that had no answer.
  std::function<void(const Error&)> on_trouble = [](const Error&) {};

 private:
  struct Call;

  void attempt(const std::shared_ptr<Call>& call);
  // After a timeout it looks further away, since the nearest edges fail together.
  client::EdgeNumber pick(size_t timeouts = 0);

  client::Network& network_;
  client::HttpClient http_;
  client::Edges edges_;
  std::vector<Time> avoided_until_;
  Random random_;
  Api* stand_in_ = nullptr;
  Duration detour_{};
};

}  // namespace duelcast::load
