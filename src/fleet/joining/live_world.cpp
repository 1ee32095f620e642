#include "fleet/joining/live_world.h"

#include <boost/asio/post.hpp>
#include <future>

#include "base/crypto.h"
#include "fleet/admin_client.h"
#include "fleet/cell_view.h"

namespace duelcast::joining {

namespace {

// A firewall may keep machines from each other's admin ports. This gives what they have read of their own.
std::map<std::string, std::string> ask_machines(const FleetFile& file,
                                                const std::vector<NodeEntry>& members) {
  std::map<std::string, std::string> statuses;
  if (file.version < 3) return statuses;
  boost::asio::io_context io;
  Post post(io, file.secrets.node);
  post.release.fleet = 12;
  std::map<std::string, std::string> addresses;
  for (const NodeEntry& node : members) addresses[node.machine] = node.address;
  size_t left = addresses.size();
  for (const auto& [name, address] : addresses) {
    // It claims the latest edition, so that none is sent.
    const Call call{.from = {.has = {UINT64_MAX}}, .to = name, .wants_statuses = true};
    post.call(address, call, [&, name](Result<Answer> answer) {
      --left;
      if (answer && answer->from.peer.name == name) statuses.merge(answer->statuses);
    });
  }
  const auto limit = std::chrono::steady_clock::now() + 2s;
  while (left > 0 && io.run_one_until(limit) > 0) {
  }
  return statuses;
}

}  // namespace

Life new_life() { return std::max(hash64(random_bytes(sizeof(Life))), Life{1}); }

void LiveWorld::work(std::function<void()> job, std::function<void()> done) {
  boost::asio::post(workers_, [&io = io_, job = std::move(job), done = std::move(done)]() mutable {
    job();
    boost::asio::post(io, std::move(done));
  });
}

CellsHealth LiveWorld::inspect(const FleetFile& file, const std::set<CellNumber>& cells) {
  FleetFile members;
  std::ranges::copy_if(file.nodes, std::back_inserter(members.nodes),
                       [&](const NodeEntry& node) { return cells.contains(node.member.cell); });
  auto told = std::async(std::launch::async, [&] { return ask_machines(file, members.nodes); });
  const boost::json::array statuses = ask_statuses(members);
  const std::map<std::string, std::string> second_hand = told.get();
  CellsHealth health;
  for (Cell cell : file.cells) {
    if (!cells.contains(cell.number)) continue;
    CellHealth& own = health[cell.number];
    CellView::Reports reports;
    for (size_t i = 0; i < statuses.size(); ++i) {
      const NodeEntry& node = members.nodes[i];
      if (node.member.cell != cell.number) continue;
      boost::json::object& report = reports[node.member.name] = statuses[i].as_object();
      if (const auto text = second_hand.find(node.member.name);
          report.contains("error") && text != second_hand.end())
        report = report_of(node, HttpAnswer{200, text->second});
      if (!report.contains("error")) own.running.insert(node.member.name);
      cell.members.push_back(node.member.id());
    }
    const CellView view(cell, reports);
    if (!view.waits() && !view.is_unfounded()) own.caught_up = view.keepers();
  }
  return health;
}

}  // namespace duelcast::joining
