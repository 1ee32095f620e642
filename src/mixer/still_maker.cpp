#include "mixer/still_maker.h"

#include "common/media/h264/still.h"

namespace duelcast {
namespace {

constexpr size_t kMostWaiting = 32;

}  // namespace

StillMaker::StillMaker(Node& node) : node_(node) {
  node.on<MakeStill>([this](NodeId from, const MakeStill& request) { take(from, request); });
}

void StillMaker::take(NodeId from, const MakeStill& request) {
  if (waiting_ == kMostWaiting)
    return node_.send(from, StillMade{request.request, {Code::overloaded, "too many stills are being made"}});
  ++waiting_;
  const auto made = std::make_shared<StillMade>(StillMade{request.request});
  node_.world().work(
      Workers::bulk,
      [made, request] {
        try {
          made->jpeg = h264::still_of(request.media, request.chunk, request.earlier);
        } catch (const Refusal& refusal) {
          made->error = {Code::not_found, std::string("the host's video is damaged: ") + refusal.what()};
        } catch (const std::exception& failure) {
          made->error = {Code::unavailable, std::string("cannot make the still: ") + failure.what()};
        }
      },
      [this, from, made] {
        --waiting_;
        node_.send(from, *made);
      });
}

}  // namespace duelcast
