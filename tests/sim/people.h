// The real clients on simulated lines, with what a story wants to know of them.
#pragma once

#include <set>

#include "check/witness.h"
#include "client/host.h"
#include "sim/line.h"

namespace duelcast::test {

// Every edge of its region, with `first` in front.
client::Edges edges_from(const Machines& machines, client::EdgeNumber first);

// It lives in the region of its first edge, and so does a host.
class SimViewer final : private client::ViewerListener {
 public:
  SimViewer(Machines& machines, check::Recorder& recorder, client::EdgeNumber edge, Grant grant);

  // In place of all the fleet's edges.
  void use_edges(const std::vector<std::string>& urls) { viewer_.set_edges(line_.edges_at(urls)); }
  void join(const BattleId& battle, Layout layout);
  bool switch_to(Layout layout);
  VoteId vote(HostNumber host);
  // Sends a vote that was first sent elsewhere, or a duplicate.
  void resend(const client::Cast& cast);
  void close();
  void set_hidden(bool hidden);
  // Both are like a client of a release before 0.9.0.
  void refuse_chains() { viewer_.take_chains(false); }
  void keep_backlogs() { viewer_.keep_backlogs(); }
  // It stops reading, with the connection open.
  void stall(bool stalled);
  // It drops off the network without closing. Back on it, it connects anew.
  void go_offline(bool offline);

  const client::Viewer& client() const { return viewer_; }
  Line& line() { return line_; }
  check::Witness& witness() { return witness_; }

  // In order of arrival, each under its plain layout, and whether it was chained.
  std::vector<Segment> segments;
  std::vector<bool> chained;
  std::vector<Code> switches;
  std::vector<Code> run_ends;
  // As the last of those named it.
  std::optional<BattleId> next_battle;
  std::map<VoteId, VoteAnswer> answers;
  // As it was told in line.
  std::optional<protocol::Final> final;
  size_t lost_connections = 0;
  // When the last real segment came.
  Time last_picture;

  // Its screen shows time until then, whatever its countdown says.
  Time shows_time_until = kLongAgo;

  std::function<void()> after_segment;
  std::function<void(Code)> after_run;
  std::function<void(const client::Cast&, VoteAnswer)> after_answer;

 private:
  bool shows_time(Time now) override { return now < shows_time_until; }
  void on_segment(Time now, const client::Arrival& segment) override;
  void on_final(Time /*now*/, const protocol::Final& told) override { final = told; }
  void on_run_ended(Time now, Code code, std::optional<BattleId> next) override;
  void on_switched(Time now, const client::Tap& tap, Code code) override;
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;
  void on_connection_lost(Time now, const Error& error) override;
  void trace(const std::string& event) const;
  void note_silent_voter();

  Machines& machines_;
  check::Recorder& recorder_;
  // It has resent votes in these, which makes it their voter though its witness follows another battle.
  std::set<BattleId> resent_in_;
  uint64_t seed_;
  check::Witness witness_;
  Line line_;
  client::Viewer viewer_;
};

// Sends a chunk for each segment duration until its feed is over.
class SimHost final : private client::HostListener {
 public:
  SimHost(Machines& machines, check::Recorder& recorder, client::EdgeNumber edge, const BattleId& battle,
          const std::string& id);

  // Its frames of that time are never sent.
  void go_offline(bool offline);

  // See SimViewer.
  void use_edges(const std::vector<std::string>& urls) { host_.set_edges(line_.edges_at(urls)); }

  const client::Host& client() const { return host_; }
  Line& line() { return line_; }

  size_t chunks_saved = 0;
  std::vector<protocol::FeedSize> sizes;
  std::optional<Error> stopped;

 private:
  void on_feed_started(Time now, const protocol::FeedStarted& feed) override;
  void on_chunk_answered(Time now, const protocol::ChunkAnswer& answer) override;
  void on_feed_size(Time /*now*/, const protocol::FeedSize& size) override { sizes.push_back(size); }
  void on_stopped(Time /*now*/, const Error& error) override;
  void send_chunk();

  Machines& machines_;
  check::Recorder& recorder_;
  BattleId battle_;
  std::optional<protocol::FeedStarted> feed_;
  Line line_;
  client::Host host_;
};

}  // namespace duelcast::test
