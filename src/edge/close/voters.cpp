#include "edge/close/voters.h"

#include "base/hash.h"
#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

constexpr Duration kTick = 500ms;
// From the last word of an edge until its voters have moved.
constexpr Duration kMove = calls::kTellEvery + kTick + deadline::kQuietAfterLoss;
// A mover can come before the word of its last edge has lapsed.
constexpr Duration kResumeTold = 4 * calls::kTellEvery;

}  // namespace

// One that has another socket here may only have closed the older.
bool Voters::Voter::left() const { return said_goodbye > heard + (sockets.empty() ? 0s : calls::kPingEvery); }

bool Voters::Voter::silent(Time now) const {
  return !left() && (sockets.empty() || asked < now - deadline::kVoteRetry);
}

void Voters::Voter::listen() {
  for (Viewer* socket : sockets) {
    if (const Time answered = socket->answered_ping(); answered > heard) {
      heard = answered;
      asked = kNever;
    }
  }
}

std::optional<Voters::Seat> Voters::add(const BattleId& id, const Grant& grant, Viewer& viewer) {
  const Battle* battle = battles_.find(id);
  if (battle == nullptr || battle->phase != Phase::voting || !grant.votes_in(*battle)) return std::nullopt;
  const uint32_t rank = calls::rank_of(grant, *battle);
  Crowd& crowd = crowds_[id];
  Voter& voter = crowd.voters[rank];
  voter.sockets.push_back(&viewer);
  voter.came = std::min(voter.came, node_.now());
  voter.rank_expires = grant.subject != 0 ? std::numeric_limits<WallMs>::max() : grant.expires;
  if (node_.now() > crowd.arrivals_aged + calls::kVoterKept) {
    crowd.arrivals[1] = std::exchange(crowd.arrivals[0], {});
    crowd.arrivals_aged = node_.now();
  }
  crowd.arrivals[0][rank] = node_.now();
  // No earlier ping has reached this socket.
  voter.pinged = voter.said_goodbye = crowd.next_round = kLongAgo;
  if (!tick_.pending()) tick_.set_in(kTick);
  return Seat{id, rank, voter.heard == kLongAgo};
}

void Voters::resume(const Seat& seat) {
  const auto crowd = crowds_.find(seat.battle);
  if (crowd == crowds_.end()) return;
  if (const auto found = crowd->second.voters.find(seat.rank); found != crowd->second.voters.end())
    found->second.resumed = node_.now();
  auto& resumes = crowd->second.resumes;
  resumes[seat.rank] = node_.now();
  if (resumes.size() > calls::kSampledVoters) resumes.erase(std::prev(resumes.end()));
}

void Voters::remove(const Seat& seat, Viewer& viewer, bool left) {
  const auto crowd = crowds_.find(seat.battle);
  if (crowd == crowds_.end()) return;
  const auto found = crowd->second.voters.find(seat.rank);
  if (found == crowd->second.voters.end()) return;
  Voter& voter = found->second;
  voter.listen();
  voter.sockets.erase(std::ranges::remove(voter.sockets, &viewer).begin(), voter.sockets.end());
  voter.said_goodbye = left ? node_.now() : kLongAgo;
  // One that has answered no ping here may be missed at the edge that it came from.
  const bool matters = left && (voter.resumed || voter.pinged != kLongAgo ||
                                crowd->second.voters.size() <= calls::kSampledVoters);
  if (voter.sockets.empty() && voter.heard == kLongAgo && !matters) crowd->second.voters.erase(found);
}

uint32_t Voters::go_round(const BattleId& id, Crowd& crowd, Time pinged_before, Visit visit) {
  const Time now = node_.now();
  size_t sampled = 0;
  uint32_t last_rank = UINT32_MAX;
  // Other edges wait for those who resumed, so the rest must not crowd them out.
  std::array<size_t, 2> goodbyes{};
  for (auto at = crowd.voters.begin(); at != crowd.voters.end() && sampled < calls::kSampledVoters;) {
    Voter& voter = at->second;
    voter.listen();
    if (voter.pinged < pinged_before) {
      for (Viewer* socket : voter.sockets) {
        voter.pinged = socket->ping(crowd.called);
        voter.traceable |= socket->names(id);
      }
      voter.asked = std::min(voter.asked, now);
    }
    if (!crowd.called) crowd.newest = std::max(crowd.newest, voter.last_sign());
    const bool known = voter.last_sign() != kLongAgo;
    const bool forgotten =
        known && (voter.last_sign() < crowd.newest - calls::kVoterRemembered ||
                  (voter.left() && ++goodbyes[voter.resumed ? 1 : 0] > calls::kSampledVoters));
    if (!forgotten && !voter.left() && ++sampled == calls::kSampledVoters) last_rank = at->first;
    if (known && !forgotten) visit(at->first, voter);
    at = forgotten && voter.sockets.empty() ? crowd.voters.erase(at) : std::next(at);
  }
  crowd.next_round = now + calls::kPingEvery / 5;
  return last_rank;
}

std::vector<calls::Voter> Voters::sample_for(const calls::Call& call) {
  const auto found = crowds_.find(call.battle);
  if (found == crowds_.end()) return {};
  const Time now = node_.now();
  Time pinged_before = now - calls::kClosingPingEvery;
  if (call.hear_from <= call.stamp)
    pinged_before = std::max(pinged_before, now - Duration(call.stamp - call.hear_from));
  found->second.called = true;
  std::vector<calls::Voter> sample;
  go_round(call.battle, found->second, pinged_before, [&](uint32_t rank, const Voter& voter) {
    sample.push_back({rank, call.stamp_of(voter.last_sign(), now), voter.left(), voter.connected(),
                      voter.stayed_ms(), voter.resumed.has_value()});
    if (voter.silent(now)) missed_ = now;
  });
  return sample;
}

std::vector<std::pair<uint32_t, calls::Stamp>> Voters::arrivals_for(const calls::Call& call) const {
  const auto crowd = crowds_.find(call.battle);
  if (crowd == crowds_.end()) return {};
  std::vector<std::pair<uint32_t, calls::Stamp>> found;
  for (const uint32_t rank : call.missed) {
    const auto here = crowd->second.voters.find(rank);
    if (here != crowd->second.voters.end() && here->second.last_sign() == kLongAgo &&
        here->second.pinged != kLongAgo)
      continue;
    for (const auto& arrivals : crowd->second.arrivals) {
      if (const auto came = arrivals.find(rank); came != arrivals.end())
        found.emplace_back(rank, call.stamp_of(came->second, node_.now()));
    }
  }
  return found;
}

bool Voters::any_connected(const BattleId& id) const {
  const auto found = crowds_.find(id);
  return found != crowds_.end() && std::ranges::any_of(found->second.voters, [](const auto& entry) {
           return entry.second.connected();
         });
}

void Voters::tell(Crowd& crowd, stage::Heard& heard) {
  uint64_t hash = 0;
  for (const stage::Heard::Voter& voter : heard.voters)
    hash = mix64(hash, voter.rank * 2ULL + (voter.left ? 1 : 0));
  if (std::exchange(crowd.told_of, hash) == hash && node_.now() < crowd.told + calls::kTellEvery) return;
  crowd.told = node_.now();
  absl::erase_if(crowd.resumes, [&](const auto& each) { return each.second < crowd.told - kResumeTold; });
  for (const auto& [rank, came] : crowd.resumes) {
    if (rank > heard.last_rank) heard.arrivals.emplace_back(rank, calls::age_ms(came, crowd.told));
  }
  if (!heard.voters.empty()) battles_.tell(heard);
}

// A battle stays watched while it has voters, so that its close hears of them, and a restarted stage of their
// goodbyes.
void Voters::tick() {
  const Time now = node_.now();
  const bool in_doubt = now < missed_ + calls::kClosingPingEvery && now > last_message_ + kTick;
  const WallMs moved_by = node_.world().wall_ms() + kMove / 1ms;
  // When each was last heard.
  std::vector<Time> silent;
  size_t others = 0;
  for (auto at = crowds_.begin(); at != crowds_.end();) {
    Crowd& crowd = at->second;
    bool over = false;
    if (in_doubt || now >= std::min(crowd.next_round, crowd.told + calls::kTellEvery)) {
      stage::Heard heard{at->first, node_.id(), life_};
      const auto count = [&](uint32_t rank, const Voter& voter) {
        heard.voters.push_back(
            {rank, calls::age_ms(voter.last_sign(), now), voter.left(), voter.connected(), voter.traceable});
        heard.voters.back().lasting = voter.rank_expires > moved_by;
        heard.voters.back().stayed_ms = voter.stayed_ms();
        if (voter.resumed) heard.voters.back().resumed_ms = calls::age_ms(*voter.resumed, now);
        if (in_doubt) voter.silent(now) ? silent.push_back(voter.heard) : void(++others);
      };
      heard.last_rank =
          go_round(at->first, crowd, now - (in_doubt ? calls::kClosingPingEvery : calls::kPingEvery), count);
      tell(crowd, heard);
      const bool deserted = std::ranges::all_of(crowd.voters, [](const auto& entry) {
        return entry.second.sockets.empty() && entry.second.left();
      });
      const Battle* battle = battles_.find(at->first);
      over = battle == nullptr || battle->phase != Phase::voting ||
             (deserted && now > crowd.newest + calls::kVoterRemembered);
    }
    at = over ? crowds_.erase(at) : std::next(at);
  }
  const Time last = silent.empty() ? now : std::ranges::max(silent);
  std::erase_if(silent, [&](Time heard) { return heard < last - calls::kTogether; });
  deaf_ = silent.size() >= calls::kFewVoters && silent.size() > others;
  if (!crowds_.empty()) tick_.set_in(kTick);
}

}  // namespace duelcast
