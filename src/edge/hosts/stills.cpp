#include "edge/hosts/stills.h"

#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kWait = 2s;
constexpr size_t kMixersTried = 16;

}  // namespace

Stills::Request::Request(Stills& stills, uint64_t number, Reply<Bytes> answer)
    : reply(std::move(answer)), deadline(stills.node_, [&stills, number] {
        stills.finish(number, Error{Code::unavailable, "no mixer made the still in time"});
      }) {
  deadline.set_in(kWait);
}

Stills::Stills(Node& node) : node_(node) {
  node.on<StillMade>([this](NodeId /*from*/, const StillMade& made) {
    finish(made.request, made.error.code == Code::ok ? Result<Bytes>(made.jpeg) : made.error);
  });
}

void Stills::make(const Battle& battle, Bytes chunk, std::vector<Bytes> earlier, Reply<Bytes> reply) {
  const std::vector<NodeId> mixers = node_.fleet().homes().ranked(battle.id, Role::mixer, kMixersTried);
  const auto mixer = std::ranges::find_if(mixers, [this](NodeId id) { return node_.healthy(id); });
  if (mixer == mixers.end()) return reply(Error{Code::unavailable, "no mixer is in reach"});
  const uint64_t number = node_.world().random();
  requests_.try_emplace(number, *this, number, std::move(reply));
  node_.send(*mixer, MakeStill{number, battle.spec.media, std::move(chunk), {}, std::move(earlier)});
}

void Stills::finish(uint64_t number, const Result<Bytes>& result) {
  if (const auto request = requests_.extract(number)) request.mapped().reply(result);
}

}  // namespace duelcast
