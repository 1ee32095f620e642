#pragma once

#include "contracts/messages/roster.h"

namespace duelcast {

// One client's visit to a battle, as one edge knows it. Sockets and HTTP both feed it events, and it gives
// what the roster is to be told. spec/roster.pml mirrors the table in visit.cpp.
class Visit {
 public:
  enum class Event : uint8_t {
    // It has joined, resumed, voted or signed in, so it may tap from now on.
    came,
    // The same of a socket that is idle, or has come when no screen shows time. This edge offers it no vote.
    passed_by,
    // It has joined when no screen shows time any more.
    came_late,
    // It has shown its pass, so this run stands for all its earlier ones.
    took_over,
    // It has fetched a segment, which a page also does after its sign-off, or a vote has come that may be
    // old.
    fetched,
    // It has voted, opened HLS, enrolled or said a goodbye that does not hold, all over HTTP.
    called,
    // The next three are the client's own word, and come once its votes have lasting answers.
    signed_out,
    answered,
    left,
    overtime,
  };

  // The roster learns the `id` only of one that is `listed`. Any other's is this edge's own.
  Visit(uint64_t id, bool listed) : run_{id}, listed_(listed) {}

  // Sets both its state, and whether the roster counts it as a voter.
  void take(Event event);
  // Its first socket ended before anything was answered, so this edge has made no voter of it.
  void withdraw();
  // It goes on under another name, as `next`.
  void hand_over(Visit& next);
  // Dates a use of HTTP. A `glimpse` is a fetch that names no visit.
  void date_fetch(roster::Stamp now, bool glimpse);
  void date_call(roster::Stamp now);
  void set_number(roster::Number number) { run_.number = number; }
  // The first report that has its number, and has it open. Nothing may tell its client that it is enrolled
  // before the log has that one.
  uint64_t report() const { return report_; }
  void set_report(uint64_t report) { report_ = report; }
  // Its sockets and open clearings hold it. Says whether any is left.
  void hold() { ++holders_; }
  bool release() { return --holders_ > 0; }

  const roster::Visit& run() const { return run_; }
  uint64_t id() const { return run_.id; }
  bool listed() const { return listed_; }
  bool open() const { return run_.state == roster::Visit::State::open; }

 private:
  // One that `knows` only clears the visit's runs at other edges. One that is `sure` cannot be withdrawn.
  enum class Count : uint8_t { knows, counts, sure };

  // A count only rises.
  void count(Count least);

  roster::Visit run_;
  uint64_t report_ = 0;
  roster::When first_call_{};
  uint32_t holders_ = 0;
  Count count_ = Count::knows;
  bool listed_;
};

}  // namespace duelcast
