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

// A result can count a missing vote only if its voter has enrolled. A lasting refusal is left to the vote,
// which an edge of 0.10.0 takes without this call.
void enrol(tools::Gateway& gateway, const client::HttpRequest& request) {
  try {
    gateway.call(request);
  } catch (const Refusal& refusal) {
    if (is_transient(refusal.code())) throw;
  }
}

void vote(const VoteOptions& options) {
  const std::string id = to_string(options.id.empty() ? tools::random_vote_id() : parse_vote_id(options.id));
  boost::json::object body = {{"id", id}, {"host", options.host}};
  if (options.points > 0) body["points"] = options.points;
  const std::string battle = tools::battle_path(options.access.battle());
  const client::HttpRequest request{
      .method = "POST",
      .target = battle + (options.points > 0 ? "/votes" : "/votes?visit=" + id),
      // Under a limit on free votes each `sub` has IDs of its own, so a repeat needs the same one.
      .bearer =
          options.points > 0 ? options.access.platform_key() : options.access.viewer_token("vote-" + id),
      .body = serialize(body)};
  const auto gateway = options.access.connect();
  if (options.points == 0)
    enrol(*gateway, {.method = "POST", .target = battle + "/enrol?visit=" + id, .bearer = request.bearer});
  const auto in_doubt = [&](Code code, const std::exception& error) {
    return Refusal(code, fmt::format("{}. The vote may be saved: repeat it with --id {}", error.what(), id));
  };
  boost::json::value answer;
  try {
    answer = gateway->call(request);
  } catch (const Refusal& refusal) {
    if (!is_transient(refusal.code()) && gateway->failures() == 0) throw;
    throw in_doubt(refusal.code(), refusal);
  } catch (const std::exception& error) {
    throw in_doubt(Code::unavailable, error);
  }
  const std::string_view verdict = answer.at("verdict").as_string();
  if (verdict != name_of(Verdict::counted) && verdict != name_of(Verdict::already_counted)) {
    fmt::print("Vote {}: {}\n", id, verdict);
    throw CLI::RuntimeError(1);
  }
  const boost::json::value& points = answer.at("points");
  const bool other = !points.is_null() && points != std::max<uint64_t>(options.points, 1);
  const std::string_view host = answer.at("host").as_string();
  const bool shown = other || (options.points > 0 && !points.is_null());
  fmt::print("Vote {}: {} for {}{}\n", id, verdict, tools::printable(host),
             shown ? ", with points " + serialize(points) : "");
  if (other || host != options.host)
    throw std::runtime_error("that ID has counted for another vote, so this one is not in the tally");
}

}  // namespace

void add_vote(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("vote", "Vote for a host, or send a gift");
  auto options = std::make_shared<VoteOptions>();
  options->access.add_options(command);
  command.add_option("host", options->host, "The host's ID")->required();
  command.add_option("--id", options->id, "The vote's ID, to repeat it safely; by default a new one");
  command.add_option("--points", options->points, "Send a gift of this many points, with the platform's key")
      ->check(CLI::Range(1U, UINT32_MAX));
  command.callback([options, &command] {
    if (command.count("--id") > 0 && options->id.empty()) throw Refusal(Code::malformed, "--id is empty");
    vote(*options);
  });
}

}  // namespace duelcast
