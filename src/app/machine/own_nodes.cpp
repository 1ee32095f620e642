#include "app/machine/own_nodes.h"

#include <fmt/format.h>

#include "runtime/net/http_call.h"

namespace duelcast {
namespace {

// 0 if the node lacks it.
double metric_in(const std::string& text, std::string_view name) {
  const std::string lead = fmt::format("\nduelcast_{} ", name);
  const size_t at = text.find(lead);
  return at == std::string::npos ? 0 : std::strtod(&text[at + lead.size()], nullptr);
}

void add_reading(NodeReadings& readings, const Member& node, const Result<HttpAnswer>& answer) {
  if (!answer || metric_in(answer->body, "ready") == 0) {
    readings.not_ready.push_back(node.name);
    readings.are_members_ready &= node.cell == 0;
  }
  if (!answer) {
    readings.run &= node.cell != 0;
    return;
  }
  readings.format = std::max(readings.format, static_cast<Format>(metric_in(answer->body, "format")));
  if (node.draining) return;
  if (node.role == Role::edge) readings.load.edges.add({metric_in(answer->body, "edge_load_share"), 1});
  if (node.role != Role::mixer) return;
  // One that holds sizes down would take more if it could.
  const double is_short = metric_in(answer->body, "mixer_short");
  readings.load.mixers.add({std::max(metric_in(answer->body, "mixer_load_share"), is_short), 1});
}

void add_status(NodeReadings& readings, const Member& node, const Result<HttpAnswer>& answer) {
  if (answer && answer->status == 200) readings.statuses[node.name] = answer->body;
}

}  // namespace

void read_nodes(boost::asio::io_context& io, const std::vector<NodeEntry>& nodes, bool with_statuses,
                const std::function<void(const NodeReadings&)>& reply) {
  const auto readings = std::make_shared<NodeReadings>(NodeReadings{.run = true});
  const auto left = std::make_shared<size_t>();
  const auto read = [&](const NodeEntry& node, const std::string& path, auto add) {
    ++*left;
    call_http(io, {.url = node.admin_url() + path},
              [=, member = node.member](const Result<HttpAnswer>& answer) {
                add(*readings, member, answer);
                if (--*left == 0) reply(*readings);
              });
  };
  for (const NodeEntry& node : nodes) {
    read(node, "/metrics", add_reading);
    if (with_statuses && node.member.cell != 0) read(node, "/status", add_status);
  }
}

}  // namespace duelcast
