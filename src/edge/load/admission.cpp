#include "edge/load/admission.h"

namespace duelcast {
namespace {

constexpr double kTakeoverSlack = 1.08;
// Those who are turned away may keep the loop this busy.
constexpr double kMostBusyShare = CpuLoad::kShort;
// The shares of its audience that an edge lets in each second while it is full, and while its network is in
// doubt. It lets in at least so many, unless it hears no other machine.
constexpr double kAdmittedWhenFull = 0.02;
constexpr double kAdmittedInDoubt = 0.08;
constexpr double kLeastAdmitted = 50;
constexpr double kAdmittedInOutage = 10;
// So many get in while its viewers starve, if a neighbour has sent it some.
constexpr double kAdmittedWithMovers = 400;
// An edge has the packets for a further connection for each viewer that it has fewer than this.
constexpr double kSmallAudience = 200;
// Longer than the line's calls are apart, and than one who is called takes to join.
constexpr Duration kLineSeenFor = 300ms;
// Handshakes then take a twentieth of the loop at most.
constexpr Duration kRestWhileStarving = 20ms;

}  // namespace

Admission::Admission(Node& node, Overload& overload, const EdgeLoads& loads)
    : node_(node), overload_(overload), loads_(loads) {
  node.metrics().gauge("viewers", "Viewers with a run, unless they seem gone", [this] { return runs_; });
  node.metrics().gauge("edge_load_share",
                       "The share in use of the nearest limit: viewers, bitrate, connections or CPU",
                       [this] { return load(); });
  node.metrics().gauge("viewer_bytes_per_second", "The sum of the viewers' bitrates",
                       [this] { return bits_per_s_ / 8.0; });
}

bool Admission::has_room(size_t runs, int64_t bits_per_s, Newcomer who) const {
  if (runs > 0 && who == Newcomer::fresh && overload_.gives_up(Comfort::newcomers) &&
      !overload_.has_seats(runs))
    return false;
  if (runs > 0 && who == Newcomer::resuming && overload_.gives_up(Comfort::resumes)) return false;
  if (runs > 0 && who <= Newcomer::resuming && static_cast<double>(runs_ + runs) > overload_.link_seats())
    return false;
  const double slack = who == Newcomer::fresh ? 1 : kTakeoverSlack;
  const Settings& settings = node_.settings();
  return (runs == 0 || static_cast<double>(runs_ + runs) <= settings.edge_viewers * slack) &&
         static_cast<double>(bits_per_s_ + bits_per_s) <= settings.edge_mbit_per_s * 1e6 * slack;
}

bool Admission::admit(uint32_t bits_per_s, Newcomer who) {
  if (who == Newcomer::resuming && loads_.expects_movers()) who = Newcomer::invited;
  const bool room = has_room(1, bits_per_s, who);
  room ? overload_.note_join() : turnstile_.note_refusal(node_.now());
  if (who != Newcomer::resuming && who != Newcomer::invited) return room;
  if (room) turnstile_.note_resume();
  overload_.note_resume();
  return room;
}

// A crowd at the door would crowd out the viewers that a neighbour sends, and their votes with them.
double Admission::load() const {
  const bool besieged = overload_.measuring() && turnstile_.connections_per_s().has_value();
  const bool has_line = node_.now() < line_seen_at_ + kLineSeenFor;
  return std::max({static_cast<double>(runs_) / node_.settings().edge_viewers,
                   static_cast<double>(bits_per_s_) / (node_.settings().edge_mbit_per_s * 1e6),
                   connection_share_, overload_.share_in_use(), besieged || has_line ? 1.0 : 0.0});
}

std::optional<size_t> Admission::connections_per_s(int64_t away) const {
  // Those whom its neighbours starve are about to race, all at once.
  if (overload_.starves()) {
    return static_cast<size_t>(loads_.expects_movers()
                                   ? kAdmittedWithMovers
                                   : std::max(kAdmittedInOutage, kAdmittedWhenFull * overload_.carriable()));
  }
  if (!node_.in_doubt() && !overload_.signs().jammed)
    return is_door_free() ? std::nullopt : turnstile_.connections_per_s();
  const auto runs = static_cast<double>(runs_ + away);
  // Until TCP has resent, nearly all who dial are about to hear from their own connections.
  const double ration = node_.hearing().heard_again(node_.now())
                            ? std::max(kLeastAdmitted, kAdmittedInDoubt * runs)
                            : kAdmittedInOutage;
  return static_cast<size_t>(std::max(ration, kSmallAudience - runs));
}

Duration Admission::door_rest() const {
  return overload_.starves() ? kRestWhileStarving : is_door_free() ? 0us : turnstile_.rest();
}

void Admission::carry(int runs, int64_t bits_per_s) {
  runs_ += runs;
  bits_per_s_ += bits_per_s;
  overload_.count_runs(runs_);
  if (!overload_.measuring()) turnstile_.open();
}

void Admission::count_connections(size_t in_use, size_t most, double handshake_share) {
  connection_share_ = static_cast<double>(in_use) / static_cast<double>(most);
  overload_.count_connections(static_cast<int64_t>(in_use), handshake_share);
}

void Admission::adjust_door() {
  turnstile_.adjust(node_.now(),
                    overload_.loop_share() > kMostBusyShare || overload_.gives_up(Comfort::open_door),
                    std::max(kLeastAdmitted, kAdmittedWhenFull * static_cast<double>(runs_)));
}

}  // namespace duelcast
