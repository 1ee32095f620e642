#include "edge/viewers/fetches.h"

#include <fmt/format.h>

#include "contracts/placement/homes.h"
#include "contracts/protocol/frame.h"
#include "edge/viewers/segment_version.h"

namespace duelcast {
namespace {

constexpr Duration kLease = 3s;
// What a playlist names by default, and the bundle that is not whole yet. Players start 3 s behind its end.
constexpr Duration kLeaseKeeps = 8s;
constexpr size_t kMaxRequests = 20'000;

Error no_segment(Code code) { return {code, fmt::format("the segment cannot be had: {}", name_of(code))}; }

}  // namespace

class Fetches::Request : public delivery::Reader {
 public:
  Request(Fetches& owner, uint64_t number, Reply<Edge::Fetched> reply, Duration wait)
      : reply(std::move(reply)),
        owner_(owner),
        number_(number),
        deadline_(owner.node_.now() + wait),
        wake_(owner.node_, [this] { look(); }) {
    wake_.set(deadline_);
  }

  void on_change() override { wake_.set_soon(); }

  Reply<Edge::Fetched> reply;
  BattleId battle;
  std::optional<Index> index;
  // It takes the newest segment that can be had.
  bool any_index = false;
  // Only a source can tell of an ended battle's take-down, so the cache waits for one.
  bool battle_ended = false;

 private:
  Index oldest_wanted() const override { return index.value_or(delivery::kNoIndex); }

  void look() {
    if (delivery::Stream* source = stream()) {
      if (!index && source->current()) index = source->head()->newest;
      const auto& head = source->head();
      if (any_index && index && *index < source->window_from() &&
          !(head && head->last && *index == head->newest))
        index.reset();
      if (const delivery::Stored* segment =
              index && (!battle_ended || source->current()) ? source->get(*index) : nullptr) {
        return owner_.finish(number_,
                             Edge::Fetched{protocol::frame_payload(segment->frame.bytes), segment->mixer,
                                           std::max(segment->kept_from, source->window_from())});
      }
      const Code code = index ? source->refusal(*index) : source->refusal();
      if (code != Code::ok) return owner_.finish(number_, no_segment(code));
    }
    if (owner_.node_.now() >= deadline_) return owner_.finish(number_, no_segment(Code::timeout));
    wake_.set(deadline_);
  }

  Fetches& owner_;
  uint64_t number_;
  Time deadline_;
  Timer wake_;
};

// Keeps a rendition mixed between a pulling player's requests, and cached for players who join.
class Fetches::Lease : public delivery::Reader {
 public:
  explicit Lease(Fetches& owner)
      : expiry(owner.node_, [this, &owner] { owner.leases_.erase(Rendition(stream()->rendition())); }) {}

  Timer expiry;

 private:
  void on_change() override {}
  Index oldest_wanted() const override {
    const auto& head = stream()->head();
    return head ? head->newest - std::min<Index>(head->newest, kLeaseKeeps / head->period())
                : delivery::kNoIndex;
  }
};

Fetches::Fetches(Node& node, Battles& battles, delivery::Streams& streams)
    : node_(node), battles_(battles), streams_(streams) {
  node.on<delivery::Audited>([this](NodeId from, const delivery::Audited& audited) {
    finish(audited.request, audited.code == Code::ok
                                ? Result<Edge::Fetched>(Edge::Fetched{audited.segment, from})
                                : no_segment(audited.code));
  });
  node.metrics().gauge("segment_fetches", "HTTP requests waiting for a segment",
                       [this] { return requests_.size(); });
}

Fetches::~Fetches() = default;

void Fetches::fetch(const Rendition& rendition, std::optional<Index> index, Reply<Edge::Fetched> reply,
                    Duration wait) {
  begin(rendition, std::move(reply), wait, [this, rendition, index](uint64_t /*number*/, Request& request) {
    // The stream need not bring its newest segment for a request that names another.
    const delivery::Demand demand{delivery::Need::joining, false, index ? delivery::kNoIndex : 0};
    request.index = index;
    request.any_index = !index;
    request.open(streams_, rendition, demand);
    request.on_change();
    if (index) return;
    auto& lease = leases_[rendition];
    if (!lease) (lease = std::make_unique<Lease>(*this))->open(streams_, rendition, demand);
    lease->expiry.set_in(kLease);
  });
}

// If this edge's copy is older than the segment, the stage judges a host's grant. A viewer's goes by the
// copy, since waiting would risk a stall at every change.
void Fetches::fetch_for(const Grant& grant, const Rendition& rendition, std::optional<Index> index,
                        Reply<Edge::Fetched> reply) {
  auto check = [this, grant, id = rendition.battle,
                reply = std::move(reply)](const Result<Edge::Fetched>& fetched) {
    const Battle* copy = battles_.find(id);
    if (!fetched || (copy != nullptr && copy->version >= version_of(fetched->segment) && grant.opens(*copy)))
      return reply(fetched);
    battles_.get(id, &grant, {}, [reply, fetched](const Result<Battles::Held>& opened) {
      opened ? reply(fetched) : reply(opened.error());
    });
  };
  fetch(rendition, index, std::move(check), Edge::kFetchWait);
}

void Fetches::count_players(const Rendition& rendition, uint32_t players) {
  if (const auto lease = leases_.find(rendition); lease != leases_.end())
    lease->second->set_interest({.viewers = players});
}

void Fetches::audit(const Rendition& rendition, Index index, size_t mixer_rank, Reply<Edge::Fetched> reply) {
  const Homes& homes = node_.fleet().homes();
  const size_t mixers =
      homes.regions()[homes.region_of(rendition.battle.shard.cell)].with_role(Role::mixer).size();
  if (mixer_rank >= mixers)
    return reply(Error{Code::not_found, fmt::format("the fleet has {} mixers for this battle", mixers)});
  const NodeId mixer = homes.ranked(rendition.battle, Role::mixer, mixer_rank + 1).back();
  begin(rendition, std::move(reply), Edge::kFetchWait,
        [this, rendition, index, mixer](uint64_t number, Request& /*request*/) {
          node_.send(mixer, delivery::Audit{number, rendition, index});
        });
}

void Fetches::begin(const Rendition& rendition, Reply<Edge::Fetched> reply, Duration wait,
                    std::function<void(uint64_t, Request&)> go) {
  make_room();
  const uint64_t number = next_number_++;
  requests_[number] = std::make_unique<Request>(*this, number, std::move(reply), wait);
  requests_[number]->battle = rendition.battle;
  by_battle_[rendition.battle].insert(number);
  const Layout layout = rendition.layout.plain();
  const Battles::Test served = [layout](const Battle& battle) {
    return layout.is_bridge() ? (battle.spec.sizes >> layout.size & 1U) != 0 : offers(battle, layout);
  };
  battles_.get(rendition.battle, nullptr, served,
               [this, number, layout, served, go](const Result<Battles::Held>& copy) {
                 if (!copy) return finish(number, copy.error());
                 const Battle& battle = *(*copy)->battle;
                 if (battle.taken_down)
                   return finish(number, Error{Code::taken_down, "the battle was taken down"});
                 if (!served(battle)) {
                   return finish(
                       number, Error{Code::unknown_layout, "the battle does not offer " + to_string(layout)});
                 }
                 const auto found = requests_.find(number);
                 if (found == requests_.end()) return;
                 found->second->battle_ended = battle.phase == Phase::ended;
                 go(number, *found->second);
               });
}

// The battle with the most requests loses its oldest, which are the least likely to be answered. A batch goes
// at once, so that a flood does not pay for the search each time.
void Fetches::make_room() {
  while (requests_.size() >= kMaxRequests) {
    const auto& numbers = std::ranges::max_element(by_battle_, {}, [](const auto& entry) {
                            return entry.second.size();
                          })->second;
    for (const uint64_t number :
         std::vector(numbers.begin(), std::next(numbers.begin(), 1 + numbers.size() / 100)))
      finish(number, Error{Code::overloaded, "too many of this battle's segments are being fetched"});
  }
}

void Fetches::finish(uint64_t number, Result<Edge::Fetched> result) {
  const auto entry = requests_.extract(number);
  if (!entry) return;
  const auto siblings = by_battle_.find(entry.mapped()->battle);
  siblings->second.erase(number);
  if (siblings->second.empty()) by_battle_.erase(siblings);
  entry.mapped()->reply(std::move(result));
}

}  // namespace duelcast
