#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "commands/access.h"
#include "contracts/protocol/battle_json.h"
#include "demo/terminal.h"

namespace duelcast {
namespace {

struct VoteOptions {
  Access access;
  std::string host;
  std::string id;
  uint32_t points = 0;
};

void vote(const VoteOptions& options) {
  const std::string id = to_string(options.id.empty() ? tools::random_vote_id() : parse_vote_id(options.id));
  boost::json::object body = {{"id", id}, {"host", options.host}};
  if (options.points > 0) body["points"] = options.points;
  const client::HttpRequest request{
      .method = "POST",
      .target = tools::battle_path(options.access.battle()) + "/votes",
      .bearer = options.points > 0 ? options.access.platform_key() : options.access.token(),
      .body = serialize(body)};
  boost::json::value answer;
  try {
    answer = options.access.connect()->call(request);
  } catch (const Refusal& refusal) {
    if (!is_transient(refusal.code())) throw;
    throw Refusal(refusal.code(),
                  fmt::format("{}. The vote may be saved: repeat it with --id {}", refusal.what(), id));
  }
  const std::string_view verdict = answer.at("verdict").as_string();
  if (verdict != name_of(Verdict::counted) && verdict != name_of(Verdict::already_counted)) {
    fmt::print("Vote {}: {}\n", id, verdict);
    throw CLI::RuntimeError(1);
  }
  const boost::json::value& points = answer.at("points");
  const bool other = !points.is_null() && points != std::max<uint64_t>(options.points, 1);
  fmt::print("Vote {}: {} for {}{}\n", id, verdict, tools::printable(answer.at("host").as_string()),
             other ? ", with points " + serialize(points) : "");
}

}  // namespace

void add_vote(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("vote", "Vote for a host, or send a gift");
  auto options = std::make_shared<VoteOptions>();
  options->access.add_options(command);
  command.add_option("host", options->host, "The host's ID")->required();
  command.add_option("--id", options->id, "The vote's ID, to repeat it safely; by default a new one");
  command.add_option("--points", options->points, "Send a gift of this many points, with the platform's key")
      ->check(CLI::PositiveNumber);
  command.callback([options] { vote(*options); });
}

}  // namespace duelcast
