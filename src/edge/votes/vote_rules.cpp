#include "edge/votes/vote_rules.h"

#include "common/battles/rules.h"
#include "common/votes/vote_names.h"

namespace duelcast {

HostNumber host_number(const Battle& battle, const std::string& host_id) {
  if (const Host* host = stage::find_host(battle, host_id))
    return static_cast<HostNumber>(host - battle.hosts.data());
  const bool possible = !host_id.empty() && host_id.size() <= stage::kMaxIdBytes;
  return possible ? static_cast<HostNumber>(battle.hosts.size()) : kNoHost;
}

bool is_guests_room(const Battle& battle, const Grant& grant) {
  return !grant.battle && std::ranges::count(battle.spec.hosts, grant.room, &HostSpec::room) == 0 &&
         std::ranges::count(battle.spec.rooms, grant.room) == 0;
}

VoteRules::VoteRules(const Battle& battle, const Grant* grant) : battle_(battle), grant_(grant) {
  if (grant == nullptr) return;
  if (!grant->opens(battle))
    objection_ = grant->banned_in(battle) ? Objection::not_allowed : Objection::other_room;
  guests_room_ = is_guests_room(battle, *grant);
}

// A battle loses no room, so one that it lacks at its close has never voted in it.
bool VoteRules::shuts_out() const { return is_stranger() && battle_.phase != Phase::voting; }

bool VoteRules::pass_unchanged(std::span<const Vote> votes) const {
  const bool limits = battle_.spec.free_votes_per_viewer.has_value();
  const auto plain = [&](const Vote& vote) {
    return vote.host < battle_.hosts.size() && (!limits || vote.gift != 0);
  };
  return objection_ == Objection::none && !guests_room_ && !battle_.in_lobby() &&
         std::ranges::all_of(votes, plain);
}

std::variant<Vote, Verdict> VoteRules::judge(Vote vote) const {
  if (is_withdrawal(vote)) return vote;
  const bool unseated = vote.host >= battle_.hosts.size();
  // After the close the ledger tells whether a gift has counted for another host. Otherwise its lane does.
  const bool late_gift = vote.gift != 0 && battle_.phase != Phase::voting;
  if (unseated && late_gift) return Verdict::unknown_host;
  Objection objection = objection_;
  if (objection == Objection::none && vote.host >= kMaxHosts) objection = Objection::impossible_host;
  // A gift is paid for, so it waits for the start and for its guest's seating.
  if (vote.gift != 0 && objection == Objection::none && (battle_.in_lobby() || unseated))
    return Verdict::retry;
  if (objection == Objection::none && battle_.in_lobby()) objection = Objection::not_allowed;
  if (objection != Objection::none) {
    // It may name any host, and a batch has room only for valid numbers.
    vote.host = 0;
  } else if (unseated) {
    objection = Objection::no_host;
    vote.host = static_cast<HostNumber>(battle_.hosts.size());
  }

  if (const std::optional<uint16_t> quota = battle_.spec.free_votes_per_viewer; quota && vote.gift == 0) {
    if (grant_ == nullptr || grant_->person == 0 || quota == 0) return verdict_on(objection);
    vote = limited_vote(battle_.ballot, vote, grant_->person, *quota);
  }
  vote.objection = objection;
  if (objection != Objection::none || guests_room_) vote.sender = sender();
  return vote;
}

// A refusal for a room must also bind a copy under a renewed token, so that room's viewers who have no `sub`
// pass for one.
uint32_t VoteRules::sender() const {
  if (grant_ == nullptr) return 0;
  const uint64_t viewer = grant_->person != 0 || guests_room_ ? grant_->person : grant_->token;
  return static_cast<uint32_t>(hash64(grant_->room, mix64(battle_.ballot.key, viewer))) | 1U;
}

}  // namespace duelcast
