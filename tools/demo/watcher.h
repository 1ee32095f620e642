// A viewer that shows what it receives on a screen, and goes on to the next battle if one is named.
#pragma once

#include <set>

#include "client/net/web_socket.h"
#include "client/viewer.h"
#include "contracts/model/battle.h"
#include "demo/spare_finder.h"
#include "demo/terminal.h"
#include "demo/view.h"

namespace duelcast::tools {

// It must last as long as the gateway's loop runs.
class Watcher final : client::ViewerListener {
 public:
  struct Totals {
    size_t segments = 0;
    size_t gaps = 0;
    size_t switches = 0;
    size_t refused_switches = 0;
    Duration longest_switch = 0us;
  };

  using TokenFor = std::function<std::string(const BattleId&)>;

  // With the room's own focus, the size is the nearest that a battle offers. `footer` ends each drawing.
  Watcher(Gateway& gateway, Screen& screen, const BattleId& battle, TokenFor token_for, Layout layout,
          std::string footer = {});

  Layout wanted_layout() const { return viewer_.wanted_layout(); }
  void switch_to(Layout layout);
  void vote_for(Seat seat);
  // Says of each open vote that it may not have counted, and sends it no more.
  void give_up_votes();
  // Says Leave, or the close would miss this voter, and then gives up the votes that stay open.
  void quit();

  // The newest segment.
  const View& view() const { return view_; }
  const Totals& totals() const { return totals_; }
  // Why the run is over, once it is.
  const std::optional<Error>& end() const { return end_; }

 private:
  void on_joined(Time now, Layout layout, const Media& media) override;
  void on_segment(Time now, const client::Arrival& arrival) override;
  void on_final(Time now, const protocol::Final& final) override;
  void on_run_ended(Time now, Code code, std::optional<BattleId> next) override;
  void on_switched(Time now, const client::Tap& tap, Code code) override;
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;
  void on_token_refused(Time now) override;
  void on_connection_lost(Time now, const Error& error) override;
  void on_stopped(Time now, const Error& error) override;

  void join(BattleId battle, Layout layout);
  void end_run(Code code, std::optional<BattleId> next);
  void go_to(const BattleId& next);
  void look_up_next();
  void join_next(const Battle& battle, const std::string& token);
  void join(const Battle& battle, Layout layout);
  void read_tiles(const Segment& segment);
  void read_names();
  void take_names(const Battle& battle);
  void show();

  Gateway& gateway_;
  Screen& screen_;
  TokenFor token_for_;
  std::string footer_;
  client::WebSocket socket_;
  client::Viewer viewer_;
  SpareFinder spares_{gateway_, socket_, viewer_};
  // The battle to look up. It may be named before it is created.
  BattleId next_;
  client::Alarm look_up_alarm_;
  // Another battle's token need not open the one that has ended, so its votes have until then.
  Time votes_due_;
  // Those that have ended, since their `next` may form a ring.
  std::set<BattleId> passed_;
  // Whom each open vote is for, as the screen had it at the key.
  std::map<VoteId, std::string> voted_for_;
  Size size_;
  View view_;
  uint64_t names_version_ = 0;
  // The token has expired, so it cannot read the next battle, but its socket still watches.
  bool joins_unread_ = false;
  // One bit for each size that such a join has yet to try.
  uint8_t untried_sizes_ = 0;
  bool reading_names_ = false;
  // A short result can end before that read has brought its winners.
  std::function<void()> after_names_;
  std::optional<Index> next_index_;
  Totals totals_;
  std::optional<Error> end_;
};

}  // namespace duelcast::tools
