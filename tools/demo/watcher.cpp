#include "demo/watcher.h"

#include <fmt/format.h>

#include <numeric>

#include "contracts/protocol/battle_json.h"

namespace duelcast::tools {
namespace {

constexpr int kWidest = 72;
constexpr Duration kAskAgain = 500ms;
constexpr Duration kLastAnswers = 3s;

// In the same orientation if it can be.
Size nearest_offered(uint8_t offered, Size wanted) {
  const auto distance = [&](Size size) {
    return std::tuple((offered >> size & 1U) == 0, size / kRungs != wanted / kRungs,
                      std::abs(static_cast<int>(size % kRungs) - static_cast<int>(wanted % kRungs)));
  };
  std::array<Size, kSizes> sizes{};
  std::iota(sizes.begin(), sizes.end(), 0);
  return std::ranges::min(sizes, {}, distance);
}

}  // namespace

Watcher::Watcher(Gateway& gateway, Screen& screen, const BattleId& battle, TokenFor token_for, Layout layout,
                 std::string footer)
    : gateway_(gateway),
      screen_(screen),
      token_for_(std::move(token_for)),
      footer_(std::move(footer)),
      socket_(gateway.network(), "/v1/watch", token_for_(battle)),
      viewer_(socket_, gateway.find_edges(battle, socket_.token()), random_number(), *this),
      look_up_alarm_(gateway.network(), [this](Time) { look_up_next(); }),
      size_(layout.size) {
  socket_.drive(viewer_);
  join(battle_from_json(gateway.call({.target = battle_path(battle), .bearer = socket_.token()})), layout);
}

void Watcher::join(const Battle& battle, Layout layout) {
  if (layout.focus == protocol::kOwnRoomFocus) layout.size = nearest_offered(battle.spec.sizes, layout.size);
  take_names(battle);
  join(battle.id, layout);
}

void Watcher::join(BattleId battle, Layout layout) {
  next_index_.reset();
  const Time now = client::steady_now();
  viewer_.join(now, battle, layout, {now});
  socket_.review_deadline();
}

void Watcher::switch_to(Layout layout) {
  const Time now = client::steady_now();
  viewer_.switch_to(now, layout, {now});
  socket_.review_deadline();
}

void Watcher::vote_for(Seat seat) {
  const HostNumber host = view_.header.seating[seat];
  if (host == kNoHost) return screen_.say(fmt::format("Nobody is in seat {}.", seat));
  const VoteId id = random_vote_id();
  if (viewer_.vote(client::steady_now(), id, host)) voted_for_[id] = view_.name_of(host);
  socket_.review_deadline();
}

void Watcher::give_up_votes() {
  viewer_.take_votes();
  for (const auto& [id, name] : std::exchange(voted_for_, {}))
    screen_.say(fmt::format("Vote for {}: no answer, so it may not have counted", name));
}

void Watcher::quit() {
  const std::optional<Error> end = end_;
  viewer_.leave(client::steady_now());
  // Closing a socket with unread bytes resets it, and a proxy may then drop the Leave.
  if (!end) gateway_.linger(deadline::kTransit);
  give_up_votes();
  end_ = end;
}

void Watcher::on_token_refused(Time /*now*/) {
  screen_.say("The token has expired, and casts no more votes.");
  give_up_votes();
}

void Watcher::on_joined(Time /*now*/, Layout /*layout*/, const Media& media) { view_.media = media; }

void Watcher::on_segment(Time /*now*/, const client::Arrival& arrival) {
  const auto segment = wire::decode<Segment>(arrival.bytes.substr(1));
  ++totals_.segments;
  if (next_index_ && arrival.index != *next_index_) ++totals_.gaps;
  next_index_ = arrival.index + 1;
  view_.bridge = segment.layout.is_bridge();
  if (!view_.bridge) view_.layout = segment.layout;
  read_tiles(segment);
  view_.header = segment.header;
  if (segment.header.version > names_version_ && !reading_names_) read_names();
  show();
}

void Watcher::read_tiles(const Segment& segment) {
  const auto keep = [&](const synthetic::MixedFrame& frame) {
    view_.tiles.assign(frame.tiles.begin(), frame.tiles.end());
  };
  keep(synthetic::empty_frame(view_.layout, segment.header));
  if (view_.bridge) return;
  for (const Track& track : segment.tracks) {
    if (track.kind == TrackKind::video && view_.media.codec == CodecKind::synthetic) {
      synthetic::verify_mixed_track(view_.media, segment.layout, segment.header, track.data.view(), keep);
    }
  }
}

// An edge's copy may be behind the segment, and the next one then asks another edge.
void Watcher::read_names() {
  reading_names_ = true;
  gateway_.send(
      {.target = battle_path(viewer_.battle()), .bearer = socket_.token()},
      [this, battle = viewer_.battle(), wanted = view_.header.version](Result<boost::json::value> json) {
        reading_names_ = false;
        if (json && battle == viewer_.battle()) {
          const Battle copy = battle_from_json(*json);
          if (copy.version < wanted) gateway_.pass_over_edge();
          if (copy.version >= names_version_) take_names(copy);
        }
        if (!after_names_) return;
        if (view_.winners) show();
        std::exchange(after_names_, {})();
      });
}

void Watcher::take_names(const Battle& battle) {
  names_version_ = battle.version;
  view_.names.clear();
  for (const Host& host : battle.hosts)
    view_.names.push_back(host.spec.name.empty() ? host.spec.id : host.spec.name);
  view_.winners = battle.outcome != Outcome::pending ? std::optional(battle.winners()) : std::nullopt;
  view_.teams = battle.teams();
}

void Watcher::show() {
  if (!screen_.is_terminal()) return screen_.say(describe_view(view_));
  const int columns = std::min(kWidest, screen_.columns());
  std::vector<std::string> lines = draw_view(view_, columns, screen_.rows() - 1);
  lines.push_back(fitted(footer_, columns));
  screen_.draw(lines);
}

void Watcher::on_final(Time /*now*/, const protocol::Final& final) {
  if ((final.flags & CutHeader::kLost) != 0) return screen_.say("No result: votes were lost");
  std::string line = (final.flags & CutHeader::kInexact) != 0 ? "Final, but not exact" : "Final";
  for (size_t host = 0; host < final.counts.size(); ++host)
    line += fmt::format(" | {} {}", view_.name_of(static_cast<HostNumber>(host)), final.counts[host]);
  screen_.say(line);
}

void Watcher::on_run_ended(Time /*now*/, Code code, std::optional<BattleId> next) {
  if (reading_names_ && next_index_ && view_.header.phase >= Phase::result && !view_.winners) {
    after_names_ = [=, this] { end_run(code, next); };
  } else {
    end_run(code, next);
  }
}

void Watcher::end_run(Code code, std::optional<BattleId> next) {
  screen_.keep_drawing();
  size_ = viewer_.layout().size;
  if (joins_unread_ && !next_index_ && code == Code::unknown_layout) {
    untried_sizes_ &= ~(1U << size_);
    size_ = nearest_offered(untried_sizes_, size_);
    if (untried_sizes_ != 0) return look_up_alarm_.set(client::steady_now());
  }
  joins_unread_ = joins_unread_ && code == Code::unknown_battle;
  if (joins_unread_) return look_up_alarm_.set(client::steady_now() + kAskAgain);
  if (next) return go_to(*next);
  if (code == Code::overloaded || code == Code::out_of_window) {
    screen_.say(code == Code::overloaded ? "The edge is full. Waiting for room."
                                         : "Fell behind. Joining anew.");
    return join(viewer_.battle(), viewer_.layout());
  }
  // A refused join does not name the next battle, but the battle does.
  if (code == Code::taken_down || (code == Code::ended && !next_index_)) {
    next_ = viewer_.battle();
    return look_up_next();
  }
  end_ = {code, fmt::format("the run is over: {}", name_of(code))};
}

void Watcher::go_to(const BattleId& next) {
  screen_.say("Next battle: " + to_string(next));
  next_ = next;
  untried_sizes_ = 0xff;
  votes_due_ = client::steady_now() + kLastAnswers;
  look_up_next();
}

void Watcher::look_up_next() {
  const std::string token = token_for_(next_);
  gateway_.send(
      {.target = battle_path(next_), .bearer = token}, [this, token](Result<boost::json::value> json) {
        if (!json) {
          if (json.error().code == Code::unauthorized && token == socket_.token() &&
              (joins_unread_ || next_ != viewer_.battle())) {
            joins_unread_ = true;
            return join(Battle{.id = next_}, {protocol::kOwnRoomFocus, size_});
          }
          if (!is_transient(json.error().code) && json.error().code != Code::unknown_battle)
            end_ = json.error();
        } else if (const Battle battle = battle_from_json(*json); battle.phase == Phase::ended) {
          passed_.insert(battle.id);
          if (battle.next && !passed_.contains(*battle.next)) return go_to(*battle.next);
          const Code code = battle.taken_down ? Code::taken_down : Code::ended;
          end_ = {code, fmt::format("the run is over: {}", name_of(code))};
        } else if (battle.id == viewer_.battle()) {
          // The run has ended, so this copy is old.
          gateway_.pass_over_edge();
        } else if (token == socket_.token() || voted_for_.empty() || client::steady_now() >= votes_due_) {
          return join_next(battle, token);
        }
        if (!end_) look_up_alarm_.set(client::steady_now() + kAskAgain);
      });
}

void Watcher::join_next(const Battle& battle, const std::string& token) {
  if (token != socket_.token()) {
    give_up_votes();
    viewer_.close(client::steady_now());
    socket_.set_token(token);
  }
  join(battle, {protocol::kOwnRoomFocus, size_});
  gateway_.send({.target = battle_path(battle.id) + "/edges", .bearer = token},
                [this](Result<boost::json::value> json) {
                  if (json) viewer_.set_edges(gateway_.take_edges(*json));
                });
}

void Watcher::on_switched(Time now, const client::Tap& tap, Code code) {
  if (code == Code::ok) {
    ++totals_.switches;
    totals_.longest_switch = std::max(totals_.longest_switch, now - tap.at);
  } else if (code != Code::superseded && code != Code::ended) {
    ++totals_.refused_switches;
    screen_.say(fmt::format("The switch to {} was refused: {}", to_string(tap.layout), name_of(code)));
  }
}

void Watcher::on_vote_answered(Time /*now*/, const client::Cast& cast, VoteAnswer answer) {
  screen_.say(fmt::format("Vote for {}: {}", voted_for_[cast.vote.id], name_of(answer.verdict)));
  voted_for_.erase(cast.vote.id);
}

void Watcher::on_connection_lost(Time /*now*/, const Error& error) {
  screen_.say("Trying another edge: " + printable(error.message));
}

void Watcher::on_stopped(Time /*now*/, const Error& error) { end_ = error; }

}  // namespace duelcast::tools
