#include "common/media/scoreboard.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "contracts/model/ranking.h"

namespace duelcast {
namespace {

constexpr uint64_t kDoublings = 30;

std::string result_text(const CutHeader& header, const Lead& lead,
                        const std::function<std::string(HostNumber)>& name_of_host) {
  if (header.has(CutHeader::kLost)) return "No result: votes were lost";
  const bool inexact = header.has(CutHeader::kInexact);
  const std::string doubt = inexact ? "Votes missing. " : "";
  if (!lead.leader) return doubt + (lead.nobody ? "No winner" : "Result: a tie");
  return doubt + (inexact ? "Ahead: " : "Winner: ") + name_of_host(*lead.leader);
}

const Team* team_of(const Cut& cut, HostNumber host) {
  for (const Team& team : cut.teams) {
    if (host < kMaxHosts && has_host(team.hosts, host)) return &team;
  }
  return nullptr;
}

}  // namespace

int bar_length(uint64_t points, int full) {
  const uint64_t value = std::min<uint64_t>(points, (1ULL << kDoublings) - 1) + 1;
  // log2 in 256ths, linear between powers of two: floating point might differ between machines.
  const uint64_t whole = std::bit_width(value) - 1;
  const uint64_t log = whole * 256 + ((value * 256) >> whole) - 256;
  return static_cast<int>(log * full / (kDoublings * 256));
}

std::string points_text(uint64_t points) {
  return points < 1000 ? std::to_string(points)
                       : fmt::format("{},{:03}", points_text(points / 1000), points % 1000);
}

uint64_t points_of_seat(const CutHeader& header, Seat seat) {
  const HostNumber host = header.seating[seat];
  return host < header.counts.size() ? header.counts[host] : 0;
}

Seat colour_of(const Cut& cut, Seat seat) {
  const Team* team = team_of(cut, cut.header.seating[seat]);
  return team != nullptr ? team - cut.teams.data() : seat;
}

std::string name_of(const Cut& cut, HostNumber host) {
  if (const Team* team = team_of(cut, host)) return team->name;
  const auto* seat = std::ranges::find(cut.header.seating, host);
  if (seat != cut.header.seating.end()) return cut.tiles[seat - cut.header.seating.begin()].name;
  for (const auto& [number, name] : cut.absent) {
    if (number == host) return name;
  }
  return "a host who left";
}

Lead lead_in(const Cut& cut) {
  if (cut.header.has(CutHeader::kLost)) return {};
  const bool over = cut.header.phase >= Phase::result;
  HostSet shown = 0;
  for (size_t host = 0; host < std::min(cut.header.counts.size(), kMaxHosts); ++host) {
    const bool has_card = !cut.teams.empty() || std::ranges::count(cut.header.seating, host) > 0;
    if (has_card || !has_host(cut.removed, host)) shown |= only_host(host);
  }
  const Ranking ranking = rank_sides(cut.header.counts, cut.teams, over ? cut.winners : ~cut.removed, shown);
  // A side that is left alone has nobody to be ahead of.
  const bool alone = ranking.leader && (shown & ~side_of(*ranking.leader, cut.teams)) == 0;
  // The list of winners decides a result, even if the counts would set one of them apart.
  const bool decided = over ? ranking.front == cut.winners : ranking.first > 0;
  return {.leader = decided ? ranking.leader : std::nullopt,
          .first = ranking.first,
          .second = alone ? ranking.first : ranking.second,
          .nobody = over && cut.winners == 0};
}

bool leads(const Cut& cut, const Lead& lead, HostNumber host) {
  return lead.leader && host < kMaxHosts &&
         has_host(cut.teams.empty() ? only_host(*lead.leader) : cut.in_front(), host);
}

bool held_up(const CutHeader& header) {
  return header.phase < Phase::result && !header.has(CutHeader::kLobby) &&
         header.has(CutHeader::kStale | CutHeader::kClockStopped);
}

bool crowned(const CutHeader& header, const Lead& lead) {
  return lead.leader && !header.has(CutHeader::kInexact);
}

std::string said(const Words& words, std::string_view phrase, std::string_view number) {
  const auto own = words.find(phrase);
  std::string text(own != words.end() ? own->second : phrase);
  const size_t gap = text.find("{}");
  return gap != std::string::npos ? text.replace(gap, 2, number) : text;
}

std::string margin_text(const CutHeader& header, const Lead& lead, const Words& words) {
  const bool over = header.phase >= Phase::result;
  if (header.has(CutHeader::kLost)) return said(words, "Votes were lost");
  if (lead.nobody) return said(words, "No winner");
  if (header.has(CutHeader::kLobby)) return "";
  if (!lead.leader && lead.first == 0 && !over) return said(words, "No votes yet");
  if (!lead.leader) return said(words, over ? "A tie at {}" : "Level at {}", points_text(lead.first));
  const std::string verb = !over ? "leads" : header.has(CutHeader::kInexact) ? "ahead" : "wins";
  // A platform has no word for a bare "leads".
  if (lead.first <= lead.second) return over ? " " + said(words, verb) : "";
  const uint64_t times = lead.second > 0 ? lead.first / lead.second : 0;
  return " " + said(words, verb + " by {}",
                    times >= 3 ? points_text(times) + "×" : points_text(lead.first - lead.second));
}

std::string clock_text(const Media& media, const CutHeader& header, const Words& words) {
  if (header.has(CutHeader::kLost)) return said(words, "No result");
  if (header.phase >= Phase::result)
    return said(words, header.has(CutHeader::kInexact) ? "Votes missing" : "Final");
  if (header.has(CutHeader::kLobby)) return said(words, "Starting soon");
  const uint64_t seconds = (header.countdown * media.segment_ms + 999) / 1000;
  std::string status = header.phase == Phase::voting ? fmt::format("{}:{:02}", seconds / 60, seconds % 60)
                                                     : said(words, "Counting");
  if (header.has(CutHeader::kOvertime)) status = said(words, "Overtime {}", status);
  if (!held_up(header)) return status;
  return fmt::format("{} ({})", status,
                     said(words, header.has(CutHeader::kClockStopped) ? "clock stopped" : "votes delayed"));
}

std::string status_text(const Media& media, const CutHeader& header, const Lead& lead,
                        const std::function<std::string(HostNumber)>& name_of_host) {
  return header.phase >= Phase::result ? result_text(header, lead, name_of_host) : clock_text(media, header);
}

}  // namespace duelcast
