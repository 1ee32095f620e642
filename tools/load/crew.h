// The machines of a run. The first one gives the orders, and each of the others keeps a line to it.
#pragma once

#include "load/site.h"

namespace duelcast::load {

class Crew {
 public:
  explicit Crew(Site& site) : site_(site) {}

  // Waits until all the other machines have called. Throws if some do not, and Refusal if one differs.
  void assemble();
  // Has all machines carry it out at once, or only those of these nodes. Throws if one cannot. A machine that
  // does not answer in time has left the run for good.
  std::vector<Answer> ask(const Order& order, const std::vector<std::string>& nodes = {});
  // The same for all machines while the run plays. It leaves the slowest tenth behind if it must, so that one
  // sick machine delays no fault. They still carry the order out, but their answers are missing.
  std::vector<Answer> ask_in_time(const Order& order);
  // Of all parts. A machine that is left behind counts with what it last said.
  PartsState look();
  // Ends a run that has broken down, on the machines that are left. Gives what they know to have failed.
  std::vector<std::string> abandon();

  // What each machine has told of itself with its answers.
  const std::map<std::string, MachineUsage>& machines() const { return machines_; }

 private:
  struct Member {
    ControlLine line;
    // More than one after an order that was interrupted, or that it was too slow for.
    int answers_due = 0;
    // Since when it has owed an answer and given none.
    Time silent_since;

    void send(std::string_view order);
  };
  struct Round {
    std::vector<Answer> answers;
    std::vector<std::string> errors;
  };

  // With no `machines`, all are asked.
  Round go_round(const Order& order, const std::set<std::string>& machines, Duration patience);
  void take(Answer answer, Round& round);
  void take(Member& member, std::string_view answer, Round& round);

  Site& site_;
  boost::asio::io_context io_;
  // All by machine.
  std::map<std::string, Member> members_;
  std::map<std::string, MachineUsage> machines_;
  std::map<std::string, PartsState> parts_;
};

// Calls the first machine, and does as it says until the run is over. Throws if that breaks down.
void follow_orders(Site& site);

}  // namespace duelcast::load
