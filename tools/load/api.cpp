#include "load/api.h"

namespace duelcast::load {
namespace {

constexpr size_t kEdgesInUse = 4;
constexpr Duration kAvoidFor = 2s;
// Both grow with each attempt.
constexpr Duration kPatience = 400ms;
constexpr Duration kRest = 25ms;
constexpr int kMostGrowth = 10;
// Between the calls that wait for something. Each poll for a battle that does not exist costs a log entry.
constexpr Duration kFirstPoll = 100ms;
constexpr Duration kLongestPoll = 800ms;

}  // namespace

struct Api::Call {
  client::HttpRequest request;
  Reply<client::HttpAnswer> reply;
  Code patient_with;
  std::optional<client::EdgeNumber> first;
  int failures = 0;
  size_t timeouts = 0;
  Duration poll = kFirstPoll;
};

Api::Api(client::Network& network, client::Edges edges)
    : network_(network),
      http_(network),
      edges_(std::move(edges)),
      avoided_until_(std::ranges::max(*edges_) + 1),
      random_(edges_->front()) {}

void Api::call(client::HttpRequest request, Reply<client::HttpAnswer> reply, Code patient_with,
               std::optional<client::EdgeNumber> first) {
  attempt(std::make_shared<Call>(Call{std::move(request), std::move(reply), patient_with, first}));
}

void Api::call_once(client::HttpRequest request, Reply<client::HttpAnswer> reply) {
  http_.send(pick(), std::move(request), std::move(reply));
}

void Api::attempt(const std::shared_ptr<Call>& call) {
  if (stand_in_ != nullptr) {
    call->first.reset();
    return after(detour_, [other = stand_in_, call] { other->attempt(call); });
  }
  const bool first_works = call->first && avoided_until_[*call->first] <= client::steady_now();
  const client::EdgeNumber edge = first_works ? *call->first : pick(call->timeouts);
  call->request.timeout = kPatience * (call->failures + 1);
  http_.send(edge, call->request, [this, call, edge](Result<client::HttpAnswer> answer) {
    const bool transient = !answer && is_transient(answer.error().code);
    if (answer || (!transient && answer.error().code != call->patient_with))
      return call->reply(std::move(answer));
    if (!transient) {
      return after(std::exchange(call->poll, std::min(2 * call->poll, kLongestPoll)),
                   [this, call] { attempt(call); });
    }
    avoided_until_[edge] = client::steady_now() + kAvoidFor;
    if (answer.error().code == Code::timeout) ++call->timeouts;
    on_trouble(answer.error());
    after(kRest * call->failures, [this, call] { attempt(call); });
    call->failures = std::min(call->failures + 1, kMostGrowth);
  });
}

void Api::after(Duration delay, std::function<void()> then) {
  auto timer = std::make_shared<boost::asio::steady_timer>(network_.io(), delay);
  timer->async_wait([timer, then = std::move(then)](boost::system::error_code) { then(); });
}

client::EdgeNumber Api::pick(size_t timeouts) {
  const size_t edges = edges_->size();
  const Time now = client::steady_now();
  boost::container::static_vector<client::EdgeNumber, kEdgesInUse> usable;
  for (size_t i = 0; i < edges && usable.size() < kEdgesInUse; ++i) {
    const client::EdgeNumber edge = (*edges_)[(i + timeouts * kEdgesInUse) % edges];
    if (avoided_until_[edge] <= now) usable.push_back(edge);
  }
  return usable.empty() ? (*edges_)[random_.below(edges)] : usable[random_.below(usable.size())];
}

}  // namespace duelcast::load
