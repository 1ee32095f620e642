#include "fleet/admin_client.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <thread>

namespace duelcast {
namespace {

HttpCall founding_call(const FleetFile& file, CellNumber cell) {
  const auto member =
      std::ranges::find(file.nodes, cell, [](const NodeEntry& node) { return node.member.cell; });
  if (cell == 0 || member == file.nodes.end()) {
    throw Refusal(Code::malformed, fmt::format("the fleet has no cell {}", cell));
  }
  return {member->admin_url() + "/found", "", {{"Authorization", "Bearer " + file.secrets.node}}, 3s};
}

Result<Epoch> read_founding(const Result<HttpAnswer>& answer) {
  if (!answer) return answer.error();
  const boost::json::value body = boost::json::parse(answer->body);
  if (answer->status == 200) return body.at("epoch").to_number<Epoch>();
  const std::string message(body.at("message").as_string());
  if (answer->status != 503) throw std::runtime_error(message);
  return Error{Code::unavailable, message};
}

}  // namespace

std::vector<Result<HttpAnswer>> ask_nodes(const FleetFile& file, const std::vector<std::string>& names,
                                          const std::string& target, Duration limit) {
  std::vector<HttpCall> calls;
  calls.reserve(names.size());
  for (const std::string& name : names)
    calls.push_back({.url = file.node(name).admin_url() + target, .limit = limit});
  return call_http(calls);
}

void repeat_until_done(Duration limit, const std::function<std::string()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (std::string trouble = attempt(); !trouble.empty(); trouble = attempt()) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error(trouble);
    std::this_thread::sleep_for(50ms);
  }
}

std::map<CellNumber, Epoch> found_cells(const FleetFile& file, std::vector<CellNumber> cells, Duration limit,
                                        const std::function<void()>& check) {
  std::map<CellNumber, Epoch> epochs;
  repeat_until_done(limit, [&] {
    check();
    std::vector<HttpCall> calls;
    calls.reserve(cells.size());
    for (const CellNumber cell : cells) calls.push_back(founding_call(file, cell));
    const std::vector<Result<HttpAnswer>> answers = call_http(calls);
    std::string trouble;
    for (size_t i = 0; i < cells.size(); ++i) {
      if (const Result<Epoch> epoch = read_founding(answers[i])) {
        epochs[cells[i]] = *epoch;
      } else {
        trouble =
            fmt::format("cell {} is not founded: {}: {}", cells[i], calls[i].url, epoch.error().message);
      }
    }
    std::erase_if(cells, [&](CellNumber cell) { return epochs.contains(cell); });
    return trouble;
  });
  return epochs;
}

}  // namespace duelcast
