#include "demo/watcher.h"

#include <fmt/format.h>

#include "contracts/protocol/battle_json.h"

namespace duelcast::tools {
namespace {

constexpr int kWidest = 72;

}  // namespace

Watcher::Watcher(Gateway& gateway, Screen& screen, const BattleId& battle, const std::string& token,
                 Layout layout, std::string footer)
    : gateway_(gateway),
      screen_(screen),
      token_(token),
      footer_(std::move(footer)),
      socket_(gateway.network(), "/v1/watch", token),
      viewer_(socket_, gateway.find_edges(battle, token), random_number(), *this),
      join_alarm_(gateway.network(), [this](Time now) {
        viewer_.join(now, *next_, {protocol::kOwnRoomFocus, view_.layout.size}, {now});
      }) {
  take_names(gateway.call({.target = battle_path(battle), .bearer = token}));
  socket_.drive(viewer_);
  const Time now = client::steady_now();
  viewer_.join(now, battle, layout, {now});
}

void Watcher::switch_to(Layout layout) {
  const Time now = client::steady_now();
  viewer_.switch_to(now, layout, {now});
  socket_.review_deadline();
}

void Watcher::vote_for(Seat seat) {
  if (!viewer_.watching()) return;
  const HostNumber host = view_.header.seating[seat];
  if (host == kNoHost) return screen_.say(fmt::format("Nobody is in seat {}.", seat));
  viewer_.vote(client::steady_now(), viewer_.battle(), random_vote_id(), host);
  socket_.review_deadline();
}

void Watcher::on_joined(Time /*now*/, Layout /*layout*/, const Media& media) {
  view_.media = media;
  next_.reset();
}

void Watcher::on_segment(Time /*now*/, const client::Arrival& arrival) {
  const auto segment = wire::decode<Segment>(arrival.bytes.substr(1));
  ++totals_.segments;
  if (next_index_ && arrival.index != *next_index_) ++totals_.gaps;
  next_index_ = arrival.index + 1;
  view_.bridge = segment.layout.is_bridge();
  if (!view_.bridge) view_.layout = segment.layout;
  read_tiles(segment);
  view_.header = segment.header;
  if (segment.header.version > names_version_) read_names();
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

void Watcher::read_names() {
  names_version_ = view_.header.version;
  gateway_.send({.target = battle_path(viewer_.battle()), .bearer = token_},
                [this](Result<boost::json::value> json) {
                  if (json) take_names(*json);
                });
}

// An edge's copy may be behind the segment, and is then asked for again.
void Watcher::take_names(const boost::json::value& json) {
  const Battle battle = battle_from_json(json);
  names_version_ = battle.version;
  view_.names.clear();
  view_.removed = 0;
  for (const Host& host : battle.hosts) {
    if (host.removed) view_.removed |= uint64_t{1} << view_.names.size();
    view_.names.push_back(host.spec.name.empty() ? host.spec.id : host.spec.name);
  }
}

void Watcher::show() {
  if (!screen_.is_terminal()) return screen_.say(describe_view(view_));
  const int columns = std::min(kWidest, screen_.columns());
  std::vector<std::string> lines = draw_view(view_, columns, screen_.rows() - 1);
  lines.push_back(fitted(footer_, columns));
  screen_.draw(lines);
}

void Watcher::on_run_ended(Time now, Code code, std::optional<BattleId> next) {
  screen_.keep_drawing();
  if (next_ && code == Code::unknown_battle) return join_alarm_.set(now + 500ms);
  if (!next) {
    end_ = {code, fmt::format("the run is over: {}", name_of(code))};
    return;
  }
  screen_.say("Next battle: " + to_string(*next));
  next_index_.reset();
  names_version_ = 0;
  view_.names.clear();
  next_ = next;
  viewer_.join(now, *next, {protocol::kOwnRoomFocus, viewer_.layout().size}, {now});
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
  screen_.say(fmt::format("Vote for {}: {}", view_.name_of(cast.vote.host), name_of(answer.verdict)));
}

void Watcher::on_connection_lost(Time /*now*/, const Error& error) {
  screen_.say("Trying another edge: " + printable(error.message));
}

void Watcher::on_stopped(Time /*now*/, const Error& error) { end_ = error; }

}  // namespace duelcast::tools
