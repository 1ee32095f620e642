#include "fleet/joining/live_world.h"

#include <boost/asio/post.hpp>

#include "base/crypto.h"
#include "fleet/admin_client.h"
#include "fleet/cell_view.h"

namespace duelcast::joining {

Life new_life() { return std::max(hash64(random_bytes(sizeof(Life))), Life{1}); }

void LiveWorld::work(std::function<void()> job, std::function<void()> done) {
  boost::asio::post(workers_, [&io = io_, job = std::move(job), done = std::move(done)]() mutable {
    job();
    boost::asio::post(io, std::move(done));
  });
}

CellHealth LiveWorld::inspect(const FleetFile& file, CellNumber cell) {
  FleetFile members{.cells = {*std::ranges::find(file.cells, cell, &Cell::number)}};
  std::ranges::copy_if(file.nodes, std::back_inserter(members.nodes),
                       [&](const NodeEntry& node) { return node.member.cell == cell; });
  const boost::json::array statuses = ask_statuses(members);
  CellView::Reports reports;
  CellHealth health;
  for (size_t i = 0; i < statuses.size(); ++i) {
    const NodeEntry& node = members.nodes[i];
    const boost::json::object& status = statuses[i].as_object();
    // Another machine may have got that address.
    const bool is_it = status.contains("machine") && status.at("machine").as_string() == node.machine &&
                       status.at("name").as_string() == node.member.name;
    reports[node.member.name] = is_it ? status : boost::json::object();
    if (is_it) health.running.insert(node.member.name);
    members.cells[0].members.push_back(node.member.id());
  }
  const CellView view(members.cells[0], reports);
  if (!view.waits() && !view.is_unfounded()) health.caught_up = view.keepers();
  return health;
}

}  // namespace duelcast::joining
