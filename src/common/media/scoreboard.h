// What a picture says about the vote, whether it is drawn in video or in a terminal.
#pragma once

#include <functional>

#include "contracts/model/cut.h"

namespace duelcast {

// Without Cut::bars, a host's bar depends on its own points alone, so it only grows. Each doubling adds the
// same length, up to `full` at 2^30 points.
int bar_length(uint64_t points, int full);

// One of kPhrases in the platform's words.
std::string said(const Words& words, std::string_view phrase, std::string_view number = {});

// 1234567 as "1,234,567".
std::string points_text(uint64_t points);

uint64_t points_of_seat(const CutHeader& header, Seat seat);
// Of the host's side: see side_of.
std::string name_of(const Cut& cut, HostNumber host);
// The seat whose colour this one has. A team's hosts share one.
Seat colour_of(const Cut& cut, Seat seat);

struct Lead {
  // None on a tie. One host stands for her team.
  std::optional<HostNumber> leader;
  // The most points of a side in front, and of any other that is shown. There is a margin only if `first` is
  // higher.
  uint64_t first = 0;
  uint64_t second = 0;
  // There is a result that nobody has won.
  bool nobody = false;
};
// A side that cannot win may still have its card, as after a forfeit.
Lead lead_in(const Cut& cut);
bool leads(const Cut& cut, const Lead& lead, HostNumber host);
// Trouble has frozen the counts or the clock.
bool held_up(const CutHeader& header);
// There is a leader, and no doubt about the result.
bool crowned(const CutHeader& header, const Lead& lead);

// The countdown or the counting notice with the stale mark, or the kind of result.
std::string clock_text(const Media& media, const CutHeader& header, const Words& words = {});
// What follows the leader's name, such as " leads by 2", or stands alone if there is no leader.
std::string margin_text(const CutHeader& header, const Lead& lead, const Words& words = {});

// The countdown, the counting notice or the result, with the stale mark.
std::string status_text(const Media& media, const CutHeader& header, const Lead& lead,
                        const std::function<std::string(HostNumber)>& name_of_host);

}  // namespace duelcast
