#include "load/ferry.h"

#include <ranges>

namespace duelcast::load {

class Ferry::Seat final : public client::Passage {
 public:
  Seat(Route& route, FerryLine::Label label, Ready ready)
      : route_(route), label_(label), ready_(std::move(ready)) {
    route.seats[label.connection] = this;
  }
  ~Seat() override {
    write({});
    route_.seats.erase(label_.connection);
  }

  std::optional<size_t> read(std::span<char> into) override {
    if (unread_.empty() && ended_) return std::nullopt;
    const size_t size = unread_.copy(into.data(), into.size());
    unread_ = unread_.substr(size);
    return size;
  }
  void write(std::string_view bytes) override {
    if (!ended_) route_.line->add(label_, bytes);
  }

  void end() { ended_ = true; }
  // The client may destroy the seat.
  void deliver(std::string_view bytes, Duration waited) {
    ended_ |= bytes.empty();
    unread_ += bytes;
    const Ready ready = ready_;
    ready(waited);
  }

 private:
  Route& route_;
  FerryLine::Label label_;
  Ready ready_;
  std::string unread_;
  bool ended_ = false;
};

Ferry::Ferry(client::Network& network, std::vector<std::string> docks)
    : network_(network), docks_(std::move(docks)) {
  network.set_carrier(this);
}

Ferry::~Ferry() { network_.set_carrier(nullptr); }

std::unique_ptr<client::Passage> Ferry::open(client::EdgeNumber edge, Ready ready) {
  if (edge >= docks_.size() || docks_[edge].empty()) return nullptr;
  Route& route = routes_[docks_[edge]];
  if (!route.line) {
    route.line.emplace(std::make_unique<client::PolledSocket>(
        client::Address::resolve(docks_[edge]), network_.tls(), client::PolledSocket::Tuning()));
  }
  return std::make_unique<Seat>(route, FerryLine::Label{++connections_, edge}, std::move(ready));
}

// The dock and the line are the generator's own, so bytes that they have held up were read late.
Duration Ferry::waited(Route& route, const FerryLine::Label& label) const {
  if (label.read_s == 0) return {};
  const Time now = client::steady_now();
  route.ahead = std::min(route.ahead, now - Time(from_seconds(label.read_s)));
  return std::max(now - (Time(from_seconds(label.absent_s)) + route.ahead) - network_.input_age(now), 0us);
}

void Ferry::exchange() {
  std::vector<FerryLine*> lines;
  for (Route& route : std::views::values(routes_)) {
    if (route.line) lines.push_back(&*route.line);
  }
  FerryLine::find_idle(lines);
  for (Route& route : std::views::values(routes_)) {
    const auto deliver = [&](const FerryLine::Label& label, std::string_view bytes) {
      const auto found = route.seats.find(label.connection);
      if (found != route.seats.end()) found->second->deliver(bytes, waited(route, label));
    };
    if (!route.line) continue;
    if (route.line->receive(deliver)) {
      route.line->flush();
      continue;
    }
    const auto lost = route.seats;
    for (Seat* seat : std::views::values(lost)) seat->end();
    route.line.reset();
    for (const uint32_t connection : std::views::keys(lost)) deliver({connection}, {});
  }
}

}  // namespace duelcast::load
