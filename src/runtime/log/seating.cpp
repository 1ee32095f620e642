// Who may vote and confirm entries. spec/roll.pml models these rules.
//
// A process counts only under the admission that the counter's own roll has for its seat, and names that
// admission only once it is committed. So an admission takes the seat from its former holder at once, and
// gives it to the next only when no majority can overlook that.
#include "runtime/log/log.h"
#include "runtime/log/moves.h"

namespace duelcast::raft {

Position Log::admitted() const {
  return entries_.roll().counts(node_.id(), admission_) && context_.wal.saved(admission_ticket_) ? admission_
                                                                                                 : Position{};
}

Standing Log::standing() const {
  const std::vector<Term>& lineage = committed_roll().lineage;
  return {.last = entries_.last(),
          .admitted = admitted(),
          .tenure = ballot_.tenure,
          .reached = context_.wal.reached(number_),
          .wall_ms = node_.world().wall_ms(),
          .roll = entries_.roll_changed(),
          .commit = leader_commit_,
          .lineage = lineage.empty() ? 0 : lineage.back(),
          .is_copy = is_copy_};
}

void Log::note_admission() {
  const Roll::Seat seat = entries_.roll().seat_of(node_.id());
  const bool named = seat.holder.nonce == context_.nonce;
  if (named && seat.given != admission_ && seat.given.index <= std::min(commit_, synced_)) {
    admission_ = seat.given;
    ballot_.tenure = admission_.index;
    admission_ticket_ = context_.wal.write(number_, ballot_);
    context_.wal.forget_loss(number_);
    strays_.clear();
  }
  const bool votes = voter();
  ack_due_ = ack_due_ || std::exchange(told_voter_, votes) != votes;
  caught_up_ = caught_up_ && named;
}

void Log::give_up_seat() {
  admission_ = {};
  chosen_ = nullptr;
  become_follower();
}

void Log::fall_silent() {
  become_follower();
  election_timer_.cancel();
  received_.reset();
}

void Log::inherit(const Bequest::Share& share) {
  give_up_seat();
  heir_ = true;
  admission_ = share.admitted;
  ballot_.tenure = std::max(ballot_.tenure, admission_.index);
  set_ballot(std::max(term(), share.term), ballot_.voted || term() <= share.term);
  admission_ticket_ = ballot_ticket_;
}

bool Log::kept_out(const Peer& peer) const {
  return entries_.roll().outlived(peer.machine, standings_[peer.number].tenure);
}

bool Log::elected_by_majority() const {
  // A majority that lacks a committed entry has a member whose memory went back.
  const auto knows_more = [this](const Grant& grant) {
    return grant.standing && grant.standing->commit > entries_.last().index;
  };
  if (leader_commit_ > entries_.last().index || std::ranges::any_of(grants_, knows_more)) return false;
  const size_t others = std::ranges::count_if(context_.peers, [this](const Peer& peer) {
    const Grant& grant = grants_[peer.number];
    return grant.standing && entries_.roll().counts(peer.id, grant.standing->admitted);
  });
  return voter() && 1 + others >= context_.majority();
}

// All members hold all that was committed, unless a successor took over from one of them, or too many disks
// have lost something.
bool Log::elected_by_all() const {
  std::vector<Standing> all{standing()};
  if (kept_out()) return false;
  for (const Grant& grant : grants_) {
    if (!grant.standing || entries_.roll().outlived(grant.machine, grant.standing->tenure)) return false;
    all.push_back(*grant.standing);
  }
  return !too_damaged(all) && !outnumbered() && !of_another_history();
}

// A majority shares a roll that this log lacks, so it may be of an abandoned history, however late its terms
// are. Those members need no election by all.
bool Log::outnumbered() const {
  std::map<LogIndex, size_t> strangers;
  return !voter() && std::ranges::any_of(context_.peers, [&](const Peer& peer) {
    const Standing& theirs = *grants_[peer.number].standing;
    return theirs.admitted.index != 0 && !entries_.roll().counts(peer.id, theirs.admitted) &&
           ++strangers[theirs.roll] >= context_.majority();
  });
}

// The same after a restart of all: this log has the latest terms, but a majority has another lineage.
// Either side may be the restored one, and any clock may be or have been wrong, so the operator must choose.
bool Log::of_another_history() const {
  const size_t strangers = std::ranges::count_if(standings_, [this](const Standing& theirs) {
    if (theirs.last.index == 0 || theirs.last >= entries_.last()) return false;
    // It is from before this log's upgrade, or has gone on without it.
    if (theirs.last.term < kFirstClockTerm) return committed_roll().origin() != 0;
    return theirs.lineage != 0 && std::ranges::count(entries_.roll().lineage, theirs.lineage) == 0;
  });
  return !voter() && strangers >= context_.majority();
}

bool Log::awaits_folders() const {
  return context_.disk.awaits_carried_folders() && most_have_moved(entries_.roll(), node_.fleet());
}

bool Log::may_be_a_twin() const {
  return context_.disk.may_have_a_twin(context_.epoch()) &&
         has_moved_with_most(entries_.roll(), ballot_.tenure, node_.self(), node_.fleet());
}

bool Log::too_damaged(std::span<const Standing> all) const {
  const auto lost_more = [this](const Standing& member) { return member.reached > entries_.last(); };
  const auto unsound = [&](const Standing& member) { return lost_more(member) || member.tenure == 0; };
  return (awaits_folders() || std::ranges::any_of(all, lost_more)) &&
         static_cast<size_t>(std::ranges::count_if(all, unsound)) >= context_.majority();
}

bool Log::too_damaged() const {
  std::vector<Standing> all{standing()};
  for (const Standing& other : standings_) {
    // Only the member with the longest log can tell.
    if (other.last > entries_.last()) return false;
    all.push_back(other);
  }
  return too_damaged(all);
}

// Those who count keep their seats, so that a member that fails before the commit takes no votes with it.
std::vector<Admission> Log::admitted_by_all() const {
  std::vector<Admission> members;
  if (!voter()) members.push_back({node_.id(), context_.nonce, context_.machine});
  for (const Peer& peer : context_.peers) {
    const Grant& grant = grants_[peer.number];
    if (!entries_.roll().counts(peer.id, grant.standing->admitted))
      members.push_back({peer.id, grant.nonce, grant.machine});
  }
  return members;
}

// Otherwise most members have their own disks, and one of those has each committed entry.
bool Log::elected_from_backups() const {
  const size_t others = std::ranges::count_if(
      grants_, [](const Grant& grant) { return grant.standing->is_copy || grant.standing->last.index == 0; });
  return is_copy_ || (entries_.last().index > 0 && others >= context_.majority());
}

// Earlier releases pass over the last byte.
void Log::append_admissions(Kind kind, const std::vector<Admission>& members, bool from_backup) {
  append({term(), kind, Bytes(from_backup ? wire::encode(members, true) : wire::encode(members))},
         node_.now());
}

// An admission that cannot commit would only unseat a holder who may yet return.
void Log::offer_seat(const Peer& peer) {
  const size_t others = std::ranges::count_if(context_.peers, [&](const Peer& other) {
    return &other != &peer && confirms(other) && context_.takes_part(other);
  });
  const Roll::Seat seat = entries_.roll().seat_of(peer.id);
  if (!voter() || 1 + others < context_.majority() || (seat.vacant() && seat.given.index > commit_)) return;
  // A machine that returns gets its seat by way of a vacancy. At every point one of the two can then take
  // part in an election by all.
  const bool returns = !seat.vacant() && seat.holder.machine != peer.machine &&
                       entries_.roll().replaced.contains(peer.machine);
  append_admissions(Kind::rejoin, {returns ? Admission{peer.id, 0, seat.holder.machine}
                                           : Admission{peer.id, peer.nonce, peer.machine}});
}

// Its memory went back with its disk, as in a VM that was reverted, and its pulses did not show it.
void Log::unseat(const Peer& peer) {
  append_admissions(Kind::rejoin, {{peer.id, peer.nonce, peer.machine}});
  context_.count_unseated();
}

bool Log::confirms(const Peer& peer) const {
  return entries_.roll().counts(peer.id, progress_[peer.number].admitted);
}

}  // namespace duelcast::raft
