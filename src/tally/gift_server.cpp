#include "tally/gift_server.h"

#include "tally/lane.h"

namespace duelcast {
namespace {

// For a reader that has stopped half way.
constexpr Duration kKeepSorted = 10s;

}  // namespace

GiftServer::GiftServer(Node& node, const std::vector<std::unique_ptr<Lane>>& lanes)
    : node_(node), lanes_(lanes) {
  node.on<AskGifts>([this](NodeId from, const AskGifts& ask) { take(from, ask); });
}

void GiftServer::take(NodeId from, const AskGifts& ask) {
  GiftsSent refusal{ask.request, ask.battle};
  if (ask.lane.log >= lanes_.size() || !lanes_[ask.lane.log]->caught_up()) return node_.send(from, refusal);
  Lane& lane = *lanes_[ask.lane.log];
  if (lane.id() == ask.lane && lane.state().open(ask.poll)) {
    lane.ask_for_orders(from, ask.poll);
    return node_.send(from, refusal);
  }
  const Key key{ask.lane, ask.poll};
  if (!sorted_.contains(key)) {
    auto records = lane.id() == ask.lane ? lane.state().sealed_records(ask.poll) : std::nullopt;
    refusal.gone = lane.leads();
    if (!records) return node_.send(from, refusal);
    sort(key, std::move(*records));
  }
  sorted_[key].waiting[from] = ask;
  serve(key);
}

void GiftServer::sort(const Key& key, std::vector<Bytes> records) {
  auto all = std::make_shared<GiftPage>();
  node_.world().work(
      Workers::bulk,
      [all, records = std::move(records), times = lanes_[key.first.log]->state().gift_times(key.second)] {
        all->gifts = IdSet::gifts_in(records, [&](uint64_t number) {
          const auto after = std::ranges::upper_bound(times, number, {}, &tally::GiftTime::from);
          return after == times.begin() ? 0 : std::prev(after)->wall_ms;
        });
        std::ranges::sort(all->gifts, comes_before, &Gift::id);
      },
      [this, key, all] {
        sorted_.at(key).gifts = all;
        serve(key);
      });
}

void GiftServer::serve(const Key& key) {
  Sorted& sorted = sorted_.at(key);
  if (!sorted.gifts) return;
  sorted.used = node_.now();
  bool more = false;
  for (const auto& [reader, ask] : std::exchange(sorted.waiting, {})) {
    const GiftsSent sent{ask.request, ask.battle, sorted.gifts->slice(ask.from, ask.limit)};
    more |= sent.page->next.has_value();
    node_.send(reader, sent);
  }
  if (more) return sweep_.set_by(node_.now() + kKeepSorted);
  sorted_.erase(key);
}

void GiftServer::sweep() {
  std::erase_if(sorted_, [this](const auto& entry) {
    return entry.second.gifts && entry.second.used + kKeepSorted <= node_.now();
  });
  if (!sorted_.empty()) sweep_.set_in(kKeepSorted);
}

}  // namespace duelcast
