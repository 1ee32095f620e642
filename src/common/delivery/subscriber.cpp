#include "common/delivery/subscriber.h"

#include "common/delivery/remote_stream.h"
#include "contracts/placement/homes.h"
#include "contracts/placement/placement.h"

namespace duelcast::delivery {

template <class Message>
void Subscriber::route() {
  node_.on<Message>([this](NodeId from, const Message& message) {
    if constexpr (std::is_same_v<Message, Deliver>) {
      if (node_.fleet().homes().is_abroad(node_.id(), from)) crossings_.add(message.rendition, message.index);
    }
    if (Stream* stream = streams_.find(message.rendition))
      static_cast<RemoteStream*>(stream)->handle(from, message);
  });
}

Subscriber::Subscriber(Node& node)
    : Part(node), upstreams_(node), streams_(node, [this](const Rendition& rendition) {
        return std::make_unique<RemoteStream>(streams_, upstreams_, rendition, choices_for(rendition));
      }) {
  route<Subscribed>();
  route<Deliver>();
  route<Via>();
  route<Lapsed>();
  route<Refuse>();
  route<Crowded>();
}

std::vector<NodeId> Subscriber::choices_for(const Rendition& rendition) const {
  // Both forms of a layout take one way, since they share their room on a mixer.
  return upstream_choices(node_.fleet(), node_.self(), {rendition.battle, rendition.layout.plain()});
}

void Subscriber::on_peer_reset(NodeId peer) {
  const Member* member = node_.fleet().find(peer);
  if (member != nullptr && member->role != Role::mixer && member->role != Role::relay) return;
  for (Stream* stream : streams_.all()) static_cast<RemoteStream*>(stream)->on_reset(peer);
}

void Subscriber::on_fleet_change() {
  for (Stream* stream : streams_.all())
    static_cast<RemoteStream*>(stream)->set_choices(choices_for(stream->rendition()));
}

}  // namespace duelcast::delivery
