#include "stage/cut_source.h"

#include <set>

#include "stage/routes.h"

namespace duelcast {

using namespace stage;

class CutSource::Followed {
 public:
  Followed(Node& node, Leaders& leaders, Listener& listener)
      : listener_(listener), channel_(node, leaders, *this), refuse_(node, [this] {
          for (const BattleId& battle : std::exchange(unknown_, {})) {
            receive(CutRefused{battle, {}, Code::unknown_battle});
          }
        }) {}

  void follow(const BattleId& battle) {
    const auto [found, added] = battles_.try_emplace(battle);
    if (!added) return;
    subscribe(battle, found->second);
    if (channel_.exists(battle.shard)) return;
    unknown_.push_back(battle);
    refuse_.set_soon();
  }

  void fetch(const BattleId& battle, Index index) {
    const auto found = battles_.find(battle);
    if (found == battles_.end()) return;
    Following& following = found->second;
    if (following.next && index >= following.next && !following.over) return;
    if (following.fetches.insert(index).second) channel_.send(Fetch{battle, index});
  }

  void unfollow(const BattleId& battle) {
    if (battles_.erase(battle) != 0) channel_.send(Unfollow{battle});
  }

  void resend(const LogId& shard) { for_route(battles_, shard, std::bind_front(&Followed::subscribe, this)); }

  void receive(CutSent sent) {
    const auto found = battles_.find(sent.battle);
    if (found == battles_.end()) return;
    Following& following = found->second;
    const bool live = sent.subscription != 0;
    if (live ? sent.subscription != following.subscription
             : following.fetches.erase(sent.cut.header.index) == 0) {
      return;
    }
    if (live) advance(sent.battle, following, sent.cut);
    own_chunks(sent.cut, live ? &following.chunks : nullptr);
    listener_.on_cut(sent.battle, std::make_shared<const Cut>(std::move(sent.cut)), live);
  }

  void receive(const CutRefused& refused) {
    const auto found = battles_.find(refused.battle);
    if (found == battles_.end()) return;
    if (!refused.index) {
      battles_.erase(found);
    } else if (found->second.fetches.erase(*refused.index) == 0) {
      return;
    }
    listener_.on_cut_refused(refused.battle, refused.index, refused.code);
  }

 private:
  using Chunks = std::array<Bytes, kSeats>;

  struct Following {
    uint64_t subscription = 0;
    std::optional<Index> next;
    // The last cut has come.
    bool over = false;
    // Those of the newest cut, for its held tiles in the next.
    Chunks chunks;
    std::set<Index> fetches;
  };

  void subscribe(const BattleId& battle, Following& following) {
    following.subscription = ++last_subscription_;
    channel_.send(Follow{battle, following.subscription, following.next});
    send_fetches(battle, following);
  }

  void send_fetches(const BattleId& battle, const Following& following) {
    for (const Index index : following.fetches) channel_.send(Fetch{battle, index});
  }

  void advance(const BattleId& battle, Following& following, const Cut& cut) {
    following.next = cut.header.index + 1;
    following.over = cut.header.has(CutHeader::kLast);
    following.fetches.erase(cut.header.index);
    // The stage ignored the fetches of later cuts. It refuses them now that there will be none.
    if (following.over) send_fetches(battle, following);
  }

  // Copies the chunks out of their message, which carries other battles' cuts too and should not stay alive.
  static void own_chunks(Cut& cut, Chunks* previous) {
    for (Seat seat = 0; seat < kSeats; ++seat) {
      Tile& tile = cut.tiles[seat];
      if (!tile.chunk.empty()) {
        tile.chunk = Bytes::copy(tile.chunk.view());
      } else {
        tile.chunk = previous != nullptr && tile.state == TileState::held ? (*previous)[seat] : Bytes();
      }
      if (previous != nullptr) (*previous)[seat] = tile.chunk;
    }
  }

  Listener& listener_;
  Channel<CutRequests, CutReplies> channel_;
  std::map<BattleId, Following, ByRoute> battles_;
  uint64_t last_subscription_ = 0;
  // Followed battles whose shard is not in the fleet.
  std::vector<BattleId> unknown_;
  Timer refuse_;
};

CutSource::CutSource(Node& node, Leaders& leaders, Listener& listener)
    : Part(node), followed_(std::make_unique<Followed>(node, leaders, listener)) {}

CutSource::~CutSource() = default;

void CutSource::follow(const BattleId& battle) { followed_->follow(battle); }

void CutSource::fetch(const BattleId& battle, Index index) { followed_->fetch(battle, index); }

void CutSource::unfollow(const BattleId& battle) { followed_->unfollow(battle); }

}  // namespace duelcast
