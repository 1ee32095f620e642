// The operator's side of the nodes' admin ports.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <map>

#include "base/format.h"
#include "fleet/fleet_file.h"
#include "runtime/net/http_call.h"

namespace duelcast {

// A GET on each of these nodes, many at a time.
std::vector<Result<HttpAnswer>> ask_nodes(const FleetFile& file, const std::vector<std::string>& names,
                                          const std::string& target, Duration limit = 2s);
// That node's /status. If it gave none, or another node has answered, only its name, its role and an "error".
boost::json::object report_of(const NodeEntry& node, const Result<HttpAnswer>& answer);
// The same of each node, in the file's order.
boost::json::array ask_statuses(const FleetFile& file, const std::string& query = "");
// Whether that node is known to run on another fleet file than the one with this FleetFile::digest.
bool has_another_file(const boost::json::value& report, const std::string& digest);

// Calls `attempt` until it gives an empty text. After the limit it throws the last text.
void repeat_until_done(Duration limit, const std::function<std::string()>& attempt);
// Tries until all of these cells are founded, and gives their epochs. `check` is called between attempts.
// If all the fleet's cells were empty, it has no release to go back to, and so gets the newest format.
std::map<CellNumber, Epoch> found_cells(
    const FleetFile& file, std::vector<CellNumber> cells, Duration limit,
    const std::function<void()>& check = [] {});
// Gives the fleet the newest format of its nodes' programs, and returns that once every member that answers
// has it on its disk. Throws, with nothing changed, unless all nodes run and have that format.
Format finalize_fleet(const FleetFile& file, Duration limit);
// The same for a fleet whose nodes the caller has just started from this file and one program, of any
// release.
void finalize_own_fleet(const FleetFile& file, Duration limit);

// It differs in each run of a node. Empty for one that gave no answer.
std::string challenge_in(const boost::json::value& report);
// An order's Authorization header, which shows the node secret without giving it away.
std::string proof_of(std::string_view secret, const std::string& order);
// That of POST /found.
std::string founding_proof(std::string_view secret, std::string_view challenge);
// Likewise of POST /finalize.
std::string finalizing_proof(std::string_view secret, std::string_view challenge, Format format);

}  // namespace duelcast
