// A viewer that shows what it receives on a screen, and goes on to the next battle if one is named.
#pragma once

#include "client/net/web_socket.h"
#include "client/viewer.h"
#include "demo/gateway.h"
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

  // `footer` is the last line of each drawing.
  Watcher(Gateway& gateway, Screen& screen, const BattleId& battle, const std::string& token, Layout layout,
          std::string footer = {});

  Layout wanted_layout() const { return viewer_.wanted_layout(); }
  void switch_to(Layout layout);
  void vote_for(Seat seat);

  // The newest segment.
  const View& view() const { return view_; }
  const Totals& totals() const { return totals_; }
  // Why the run is over, once it is.
  const std::optional<Error>& end() const { return end_; }

 private:
  void on_joined(Time now, Layout layout, const Media& media) override;
  void on_segment(Time now, const client::Arrival& arrival) override;
  void on_run_ended(Time now, Code code, std::optional<BattleId> next) override;
  void on_switched(Time now, const client::Tap& tap, Code code) override;
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;
  void on_connection_lost(Time now, const Error& error) override;
  void on_stopped(Time now, const Error& error) override;

  void read_tiles(const Segment& segment);
  void read_names();
  void take_names(const boost::json::value& json);
  void show();

  Gateway& gateway_;
  Screen& screen_;
  std::string token_;
  std::string footer_;
  client::WebSocket socket_;
  client::Viewer viewer_;
  // A next battle that has not been joined yet. It may be named before it is created.
  std::optional<BattleId> next_;
  client::Alarm join_alarm_;
  View view_;
  // The battle's version when the names were last asked for.
  uint64_t names_version_ = 0;
  std::optional<Index> next_index_;
  Totals totals_;
  std::optional<Error> end_;
};

}  // namespace duelcast::tools
