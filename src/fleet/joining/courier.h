#pragma once

#include "fleet/joining/keeper.h"

namespace duelcast::joining {

// One machine's part in a fleet that machines join: it keeps the machine's edition current, says what the
// machine wants, and passes both on for the machines below it. It does no I/O and reads no clock.
class Courier {
 public:
  // The edition, the vote and the claim are from its disk, if it has them.
  Courier(Surroundings& world, Wish self, Life life, Edition edition = {}, Vote vote = {}, Claim claim = {});
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;

  // Call it in each kPeriod.
  void tick();
  Answer answer(const Call& call);
  // The machine's nodes all run, under that load.
  void set_running(const Load& load);
  // All its members of cells are, so they have their data.
  void set_members_ready();
  // Its public name has been found after all.
  void set_public_address(std::string address);
  // Has the fleet drain the machine.
  void leave();
  // The last step of a clean stop, after which it takes no part. See Handover.
  void retire(std::function<void()> done);

  const Edition& edition() const { return exchange_.edition(); }
  Life life() const { return exchange_.life(); }
  // Null unless the machine is listed at its address.
  const Page* own_page() const;
  // Whether the others have had time to learn of this machine's nodes, and it of any successor.
  bool may_run() const { return world_.now() >= known_at_ && !is_asking(); }
  // After `leave`: whether the others know of it, or there is no use in waiting for that.
  bool has_left() const;
  // It is listed and not leaving, but its nodes do not all run yet, or the fleet still has it as away.
  bool is_returning() const;
  bool has_writer() const { return exchange_.card().has_writer(); }
  // See Answer::use. Empty without a writer.
  std::map<std::string, double> use() const;
  // Why the machine must give up, or empty.
  const std::string& refusal() const { return refusal_; }
  // Why it has no writer, if it has none.
  const std::string& trouble() const { return trouble_; }

  // The edition has changed, or an answer lets the machine run.
  std::function<void()> on_news = [] {};

 private:
  void take_edition(const Edition& before);
  bool is_asking() const { return world_.now() < asks_until_; }
  void ask_around();
  Report take_report();
  void call_parent();
  void hear_from(const Peer& peer, Time asked, const Result<Answer>& answer);
  void check_name();
  void keep_claim();
  std::string why_replaced() const;
  void hold_or_give(const Call& call, Answer& answer);
  void take_over(const Handover& handover);

  Surroundings& world_;
  Wish wish_;
  Exchange exchange_;
  Keeper keeper_{exchange_};
  Vote vote_;
  // As its disk has it.
  Claim claim_;
  uint64_t folder_ = 0;
  uint64_t predecessor_ = claim_.predecessor;
  // The text of its name's page and the edition's format, when it last read its options there.
  std::pair<std::string, Format> judged_;
  bool has_options_ = false;
  bool has_data_ = false;
  // Other keepers' by their names, each with the run that it is kept for once one has called.
  std::map<std::string, std::pair<Handover, Life>> handovers_;
  bool is_retired_ = false;
  // The addresses that have not let it in, while it has no edition, and what one with another secret has
  // said.
  std::set<std::string> tried_;
  std::string turned_away_;
  Load load_;
  Report from_below_;
  std::vector<Peer> parents_;
  // Among those and then the seeds.
  size_t parent_ = 0;
  Time parent_until_ = kLongAgo;
  Time next_try_of_first_;
  Time next_wish_;
  // Calls that may bring a whole edition.
  size_t fetching_ = 0;
  Time asks_until_ = kLongAgo;
  Time known_at_ = kNever;
  Time known_as_leaving_at_ = kNever;
  Time leaves_by_ = kNever;
  std::map<std::string, double> use_;
  std::string refusal_;
  std::string trouble_;
};

}  // namespace duelcast::joining
