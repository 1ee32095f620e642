#include "common/battles/stage_client.h"

#include <algorithm>
#include <deque>
#include <set>

#include "base/budget.h"
#include "base/window.h"
#include "common/battles/minter.h"
#include "common/battles/routes.h"
#include "common/battles/unlisted.h"
#include "contracts/model/deadlines.h"
#include "contracts/placement/homes.h"

namespace duelcast {

using namespace stage;

namespace {

constexpr Duration kDeadline = 3s;
// It outlasts an election. A command for another cell waits for it.
constexpr Duration kReserveDeadline = 2 * deadline::kStageAnswer;
// A call that a leader cannot serve just now is repeated after this, if the budget allows. It counts calls.
constexpr Duration kRetry = 100ms;
constexpr Budget::Limits kRetries{.share = 0.2, .per_s = 30, .most = 300};
// For each shard, in calls. The others wait here, and one whose time is nearly out is not sent.
constexpr Window::Limits kWindow{.least_bytes = 32,
                                 .first_bytes = 256,
                                 .most_bytes = 4096,
                                 .most_messages = 4096,
                                 .queue = deadline::kStageAnswer / 2};
// Beyond this many open calls, a new one is refused as overloaded.
constexpr size_t kMaxCalls = 65'536;
constexpr size_t kMaxPage = 1000;
// As the stage encodes battles. Their JSON has six times as many at most, well within a connection's backlog.
constexpr size_t kMaxPageBytes = 1 << 20;
// Each of them may send a whole page.
constexpr size_t kMostShardsAtOnce = 32;

}  // namespace

class StageClient::Calls {
 public:
  Calls(Node& node, Leaders& leaders, Watcher& watcher)
      : minter(node, leaders, kDeadline), node_(node), watcher_(watcher), caller_(node, leaders, *this) {
    node.metrics().gauge("stage_calls_open", "Commands that wait for a stage",
                         [this] { return calls_.size(); });
  }

  void run(Ask ask, std::function<void(const Ruling&)> reply) {
    const Duration patience =
        std::holds_alternative<command::Reserve>(ask.command) ? kReserveDeadline : kDeadline;
    start(
        std::move(ask),
        [reply = std::move(reply)](Result<Found> result) {
          reply(result ? Ruling{result->refusal, result->battles.front(), result->tag, result->owed,
                                result->chunk, result->earlier, result->devices}
                       : Ruling{result.error()});
        },
        patience);
  }

  // A shard's long searches go one at a time, so that a backlog waits here, where it has no deadline.
  void read_gifts(const BattleId& battle, GiftQuery query, Reply<Gifts> reply) {
    if (!query.is_long()) return start_read({battle, 0, std::move(query)}, std::move(reply));
    auto& searches = long_searches_[battle.shard];
    searches.emplace_back(ReadGifts{battle, 0, std::move(query)}, std::move(reply));
    if (searches.size() == 1) start_long_search(battle.shard);
  }

  // Goes from shard to shard, until one has a battle for which the page has no room.
  void list(const BattleId& from, std::optional<RegionNumber> region, size_t limit, Reply<Page> reply) {
    ask_shards(std::make_shared<Listing>(Listing{from, region, limit, std::move(reply)}));
  }

  // The first shard at or after that place.
  std::optional<LogId> shard_from(CellNumber cell, LogNumber log, std::optional<RegionNumber> region) const {
    const auto& cells = node_.fleet().cells();
    for (auto it = cells.lower_bound(cell); it != cells.end(); ++it) {
      const LogId shard{0, it->first, it->first == cell ? log : LogNumber{0}};
      if (caller_.exists(shard) && (!region || node_.fleet().homes().region_of(shard.cell) == *region))
        return shard;
    }
    return std::nullopt;
  }

  void watch(const BattleId& battle, uint32_t viewers) {
    const auto [found, added] = watches_.emplace(battle, Watching{{}, viewers});
    if (!added) return;
    send_watch(battle, found->second);
    if (!caller_.exists(battle.shard))
      later([=, this] { end_watch(battle, unlisted(node_.fleet(), battle.shard)); });
  }

  void count(const BattleId& battle, uint32_t viewers) {
    if (const auto found = watches_.find(battle); found != watches_.end())
      caller_.send(Count{battle, found->second.viewers = viewers});
  }

  void tell(const auto& notice) { caller_.send(notice); }

  bool has_leader(const BattleId& battle) { return caller_.served(battle.shard); }

  void unwatch(const BattleId& battle) {
    if (watches_.erase(battle) != 0) caller_.send(Unwatch{battle});
  }

  void later(std::function<void()> action) {
    later_.push_back(std::move(action));
    later_timer_.set_soon();
  }

  void resend(const LogId& shard) {
    for (const auto& [number, call] : calls_) {
      if (call.route == shard && call.ticket && node_.now() < call.deadline) call.send();
    }
    for_route(watches_, shard, std::bind_front(&Calls::send_watch, this));
  }

  bool needs(const LogId& shard) const { return has_route(watches_, shard) || lines_.contains(shard); }

  void receive(Answer answer) {
    if (answer.owed)
      return finish(answer.request,
                    Found{.battles = {nullptr}, .refusal = answer.error, .owed = answer.owed});
    if (answer.battle)
      return finish(answer.request, Found{.battles = {share(*answer.battle)},
                                          .refusal = answer.error,
                                          .tag = answer.tag,
                                          .chunk = answer.chunk,
                                          .earlier = std::move(answer.earlier),
                                          .devices = std::move(answer.devices)});
    if (answer.error.code != Code::unavailable) return finish(answer.request, answer.error);
    const auto found = calls_.find(answer.request);
    if (found == calls_.end() || !found->second.ticket) return;
    found->second.trouble = std::move(answer.error.message);
    found->second.timer.set_by(node_.now() + kRetry);
  }

  void receive(Listed listed) {
    for (const LogId& shard : listed.shards) {
      if (caller_.exists(shard)) continue;
      return finish(listed.request, Error{Code::unavailable,
                                          fmt::format("this edge's fleet file lacks log {} of stage cell {}",
                                                      shard.log, shard.cell)});
    }
    Found found{.next = listed.next};
    for (Battle& battle : listed.battles) found.battles.push_back(share(battle));
    finish(listed.request, std::move(found));
  }

  void receive(GiftsRead read) { finish(read.request, Found{{share(read.battle)}, std::move(read.page)}); }

  void receive(Watched watched) {
    const auto found = watches_.find(watched.id);
    if (found == watches_.end()) return;
    if (!watched.battle && watched.request == found->second.request)
      return end_watch(watched.id, no_such_battle());
    if (!watched.battle || watched.battle->recency() <= found->second.recency) return;
    found->second.recency = watched.battle->recency();
    watcher_.on_watched(watched.id, share(*watched.battle));
  }

  void receive(Counted counted) {
    if (watches_.contains(counted.id)) watcher_.on_counted(counted.id, counted.viewers);
  }

  void receive(const Overdrawn& overdrawn) { watcher_.on_overdrawn(overdrawn); }

  Node& node() const { return node_; }

  Minter minter;

 private:
  struct Found {
    std::vector<BattlePtr> battles;
    GiftPage gifts;
    std::optional<BattleId> next;
    Error refusal{};
    command::Tag tag{};
    std::optional<command::Legacy> owed{};
    Bytes chunk{};
    std::vector<Bytes> earlier{};
    SeatDevices devices{};
  };
  struct Watching {
    // The one that the watcher has.
    std::pair<WallMs, uint64_t> recency;
    uint32_t viewers = 0;
    uint64_t request = 0;
  };
  struct Call {
    Call(Calls& calls, uint64_t number) : timer(calls.node_, [&calls, number] { calls.retry(number); }) {}

    LogId route;
    std::function<void()> send;
    Reply<Found> reply;
    Time deadline;
    // Empty unless it is with the leader.
    std::optional<Window::Ticket> ticket;
    std::string trouble = "no leader of the battle's stage answered in time";
    Timer timer;
  };

  struct Listing {
    // In the first shard that has not been asked.
    std::optional<BattleId> from;
    std::optional<RegionNumber> region;
    size_t limit = 0;
    // Empty once it has been called.
    Reply<Page> reply;
    Page page{};
    size_t bytes = 0;
    // It grows with each shard that leaves room, as a page of many quiet ones must come within a proxy's
    // patience.
    size_t at_once = 1;
    // In the shards' order.
    std::deque<std::optional<Result<Found>>> answers{};
  };

  // The open calls of one route.
  struct Line {
    Window window;
    std::set<uint64_t> waiting{};
  };

  Line& line_for(const LogId& route) {
    return lines_.try_emplace(route, Line{Window(kWindow, node_.hearing().distance(route.cell))})
        .first->second;
  }

  static BattlePtr share(Battle& battle) { return std::make_shared<const Battle>(std::move(battle)); }

  void ask_shards(const std::shared_ptr<Listing>& listing) {
    while (listing->from && listing->answers.size() < listing->at_once) {
      const BattleId from = *listing->from;
      const std::optional<LogId> next = shard_from(from.shard.cell, from.shard.log + 1, listing->region);
      listing->from = next ? std::optional(BattleId{*next, 0}) : std::nullopt;
      start(List{from, 0, listing->limit - listing->page.battles.size(), kMaxPageBytes - listing->bytes},
            [this, listing, answer = &listing->answers.emplace_back()](Result<Found> result) {
              *answer = std::move(result);
              if (listing->reply) fill_page(listing);
            });
    }
  }

  void fill_page(const std::shared_ptr<Listing>& listing) {
    Page& page = listing->page;
    const auto reply = [&](Result<Page> result) {
      std::exchange(listing->reply, nullptr)(std::move(result));
    };
    for (auto& answers = listing->answers; !answers.empty() && answers.front(); answers.pop_front()) {
      const Result<Found>& found = *answers.front();
      if (!found) return reply(found.error());
      std::optional<BattleId> left_out = found->next;
      for (const BattlePtr& battle : found->battles) {
        if (page.battles.size() == listing->limit || listing->bytes == kMaxPageBytes) {
          left_out = battle->id;
          break;
        }
        page.battles.push_back(battle);
        listing->bytes = std::min(listing->bytes + wire::encode(*battle).size(), kMaxPageBytes);
      }
      if (left_out) {
        page.cursor = to_string(*left_out);
        return reply(std::move(page));
      }
      listing->at_once = std::min(listing->at_once + 1, kMostShardsAtOnce);
    }
    ask_shards(listing);
    if (listing->answers.empty()) reply(std::move(page));
  }

  void start_read(ReadGifts request, Reply<Gifts> reply) {
    start(std::move(request), [reply = std::move(reply)](Result<Found> result) {
      reply(result ? Result<Gifts>(Gifts{result->battles.front(), std::move(result->gifts)})
                   : result.error());
    });
  }

  // If the stage does not answer one, those behind it fail too, and so no wait outlasts its deadline by much.
  void start_long_search(const LogId& shard) {
    start_read(std::move(long_searches_.at(shard).front().first), [this, shard](const Result<Gifts>& result) {
      auto& searches = long_searches_.at(shard);
      const size_t over = !result && is_transient(result.error().code) ? searches.size() : 1;
      std::vector<Reply<Gifts>> replies;
      for (; replies.size() < over; searches.pop_front())
        replies.push_back(std::move(searches.front().second));
      searches.empty() ? void(long_searches_.erase(shard)) : start_long_search(shard);
      for (const Reply<Gifts>& reply : replies) reply(result);
    });
  }

  void send_watch(const BattleId& battle, Watching& watching) {
    caller_.send(Watch{battle, watching.viewers, watching.request = ++last_call_});
  }

  void end_watch(const BattleId& battle, const Error& why) {
    if (watches_.erase(battle) != 0) watcher_.on_watched(battle, why);
  }

  template <class Request>
  void start(Request request, Reply<Found> reply, Duration patience = kDeadline) {
    if (!caller_.exists(shard_of(request)))
      return later([reply, why = unlisted(node_.fleet(), shard_of(request))] { reply(why); });
    if (calls_.size() >= kMaxCalls) {
      return later([reply] { reply(Error{Code::overloaded, "too many commands wait at this edge"}); });
    }
    request.request = ++last_call_;
    Call& call = calls_.try_emplace(last_call_, *this, last_call_).first->second;
    call.route = Routes::any_epoch(shard_of(request));
    call.send = [this, request = std::move(request)] { caller_.send(request); };
    call.reply = std::move(reply);
    call.deadline = node_.now() + patience;
    call.timer.set(call.deadline);
    retries_.earn(1);
    line_for(call.route).waiting.insert(last_call_);
    send_waiting(call.route);
  }

  void send_waiting(const LogId& route) {
    Line& line = lines_.at(route);
    while (line.window.open() && !line.waiting.empty()) {
      Call& call = calls_.at(line.waiting.extract(line.waiting.begin()).value());
      if (node_.now() >= call.deadline - kRetry) continue;
      call.ticket = line.window.send(node_.now(), 1);
      call.send();
    }
    if (line.window.messages() == 0) lines_.erase(route);
  }

  void retry(uint64_t number) {
    Call& call = calls_.at(number);
    const Time now = node_.now();
    if (now >= call.deadline) return finish(number, Error{Code::unavailable, call.trouble});
    const bool paid = retries_.take(now, 1);
    call.timer.set(paid ? call.deadline : std::min(call.deadline, now + kRetry));
    if (paid) call.send();
  }

  void finish(uint64_t number, Result<Found> result) {
    const auto entry = calls_.extract(number);
    if (!entry) return;
    const Call& call = entry.mapped();
    Line& line = line_for(call.route);
    if (!call.ticket) {
      line.waiting.erase(number);
    } else if (node_.now() >= call.deadline) {
      line.window.failed(node_.now(), *call.ticket);
    } else {
      line.window.answered(node_.now(), *call.ticket);
    }
    send_waiting(call.route);
    call.reply(std::move(result));
  }

  Node& node_;
  Watcher& watcher_;
  ShardCaller<ClientRequests, ClientReplies> caller_;
  // It starts at random, so that an answer for this node's previous life matches no call.
  uint64_t last_call_ = node_.world().random() >> 1U;
  std::map<uint64_t, Call> calls_;
  std::map<LogId, Line> lines_;
  // The first of each shard is under way.
  std::map<LogId, std::deque<std::pair<ReadGifts, Reply<Gifts>>>> long_searches_;
  Budget retries_{kRetries};
  absl::btree_map<BattleId, Watching, ByRoute> watches_;
  std::vector<std::function<void()>> later_;
  Timer later_timer_{node_, [this] {
                       for (const auto& action : std::exchange(later_, {})) action();
                     }};
};

StageClient::StageClient(Node& node, Leaders& leaders, Watcher& watcher)
    : calls_(std::make_unique<Calls>(node, leaders, watcher)) {}

StageClient::~StageClient() = default;

void StageClient::mint(uint64_t nonce, Reply<BattleId> reply, size_t region, LogRoom least) {
  calls_->minter.mint(nonce, region, least, std::move(reply));
}

void StageClient::run(const BattleId& battle, command::Command command,
                      const std::optional<command::Tag>& seen, std::function<void(const Ruling&)> reply,
                      std::optional<command::Legacy> passed, bool reserved) {
  calls_->run({battle, 0, std::move(command), seen, std::move(passed), {}, reserved}, std::move(reply));
}

void StageClient::run(const BattleId& battle, command::Command command, Reply<BattlePtr> reply) {
  run(battle, std::move(command), {},
      [reply = std::move(reply)](const Ruling& ruling) { reply(ruling.result()); });
}

void StageClient::reserve(const BattleId& battle, Reply<bool> reply) {
  run(battle, command::Reserve{}, {}, [reply = std::move(reply)](const Ruling& ruling) {
    const Code code = ruling.error.code;
    if (code == Code::conflict) return reply(ruling.error);
    reply(code == Code::ok || code == Code::unknown_battle);
  });
}

void StageClient::list(const std::string& cursor, size_t limit, Reply<Page> reply,
                       std::optional<size_t> region) {
  BattleId from;
  try {
    if (!cursor.empty()) from = parse_battle_id(cursor);
  } catch (const Refusal&) {
    return calls_->later([reply] {
      reply(Error{Code::malformed, "the cursor is not one that a page gave"});
    });
  }
  const std::optional<LogId> shard = calls_->shard_from(from.shard.cell, from.shard.log, region);
  if (!shard) return calls_->later([reply] { reply(Page{}); });
  const uint64_t nonce = *shard == Routes::any_epoch(from.shard) ? from.nonce : 0;
  calls_->list({*shard, nonce}, region, std::clamp<size_t>(limit, 1, kMaxPage), std::move(reply));
}

void StageClient::read_gifts(const BattleId& battle, GiftQuery query, Reply<Gifts> reply) {
  calls_->read_gifts(battle, std::move(query), std::move(reply));
}

void StageClient::watch(const BattleId& battle, uint32_t viewers) { calls_->watch(battle, viewers); }

void StageClient::count(const BattleId& battle, uint32_t viewers) { calls_->count(battle, viewers); }

void StageClient::tell(const std::variant<Spent, Used, roster::Report>& notice) {
  std::visit([this](const auto& each) { calls_->tell(each); }, notice);
}

bool StageClient::is_removed(const BattleId& battle) const {
  return calls_->node().fleet().removed(battle.shard.cell);
}

Node& StageClient::node() { return calls_->node(); }

bool StageClient::has_leader(const BattleId& battle) { return calls_->has_leader(battle); }

void StageClient::unwatch(const BattleId& battle) { calls_->unwatch(battle); }

}  // namespace duelcast
