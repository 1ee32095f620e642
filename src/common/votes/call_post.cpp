#include "common/votes/call_post.h"

namespace duelcast {

template <class Letters>
void CallPost::serve(stage::Outbox<Letters>& outbox, auto take) {
  node_.on<Letters>([this, &outbox, take](NodeId from, const Letters& letters) {
    for (const auto& item : letters.items) {
      const auto& letter = std::get<0>(item);
      if (letter.to == node_.id()) {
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

}  // namespace duelcast
