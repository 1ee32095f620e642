#include "common/votes/call_post.h"

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

// A timer that is later than this shows a stall.
constexpr Duration kStallTick = 50ms;

}  // namespace

template <class Letters>
void CallPost::serve(stage::Outbox<Letters>& outbox, auto take) {
  node_.on<Letters>([this, &outbox, take](NodeId from, const Letters& letters) {
    for (const auto& item : letters.items) {
      const auto& letter = std::get<0>(item);
      if (letter.to == node_.id()) {
        keep_time();
        if (take) take(Address{letter.from, letter.from != from ? from : NodeId::none}, letter.body);
      } else if (letter.from == from && node_.fleet().find(letter.to) != nullptr &&
                 node_.healthy(letter.to)) {
        outbox.send(letter.to, letter);
      }
    }
  });
}

CallPost::CallPost(Node& node, OnCall on_call, OnMark on_mark) : node_(node) {
  serve(calls_, std::move(on_call));
  serve(marks_, std::move(on_mark));
}

Duration CallPost::stood() const {
  const Time now = node_.now();
  return now - kStallTick > tick_due_ ? stood_ + (now - tick_due_) : stood_;
}

void CallPost::keep_time() {
  last_call_ = node_.now();
  if (tick_due_ == kNever) tick();
}

void CallPost::tick() {
  stood_ = stood();
  tick_.set(tick_due_ =
                node_.now() < last_call_ + deadline::kWatcherLost ? node_.now() + kStallTick : kNever);
}

}  // namespace duelcast
