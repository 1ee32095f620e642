#include "edge/api/commander.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "contracts/protocol/battle_json.h"

namespace duelcast::front {
namespace {

// "SECONDS.MILLISECONDS 0ROUND_TRIP_US", and " TERM.NUMBER.TRY" when it brings a fence back.
constexpr std::string_view kProxyHeader = "Duelcast-Proxy";
// A fence that was slow on its way to the proxy is dated back too far, and the next may do better.
constexpr uint64_t kMostTries = 4;

std::vector<uint64_t> numbers_in(std::string_view header) {
  const std::vector<std::string> words =
      absl::StrSplit(std::string(header), absl::ByAnyChar(" ."), absl::SkipEmpty());
  if (words.size() != 3 && words.size() != 6)
    throw Refusal(Code::malformed, fmt::format("{} is not as the nginx recipe sets it", kProxyHeader));
  std::vector<uint64_t> numbers;
  numbers.reserve(words.size());
  for (const std::string& word : words)
    numbers.push_back(parse_whole(kProxyHeader, word, 0, numbers.size() < 3 ? UINT32_MAX : UINT64_MAX));
  return numbers;
}

HttpResponse back_to_proxy(const stage::Fence& fence, uint64_t tries) {
  return HttpResponse::error({Code::unavailable, "the proxy did not follow X-Accel-Redirect"})
      .with_header("X-Accel-Redirect", "@duelcast_fenced")
      .with_header("Duelcast-Fence", fmt::format("{}.{}.{}", fence.term, fence.number, tries));
}

}  // namespace

Commander::Commander(const Call& call)
    : stage_(call.edge.stage()),
      battle_(call.battle_id()),
      respond_(call.respond),
      probe_(call.request.probe) {
  const std::string_view header = call.request.header(kProxyHeader);
  proxied_ = !header.empty();
  if (!proxied_) return;
  const std::vector<uint64_t> numbers = numbers_in(header);
  if (numbers.size() == 3) return;
  // nginx counts whole milliseconds, from the end of TCP's handshake. A cut can hold up that end together
  // with a plain request, and the round trip then has the delay.
  // If TCP could not measure it, the age is unknown.
  const bool unmeasured = header.find(" 00 ") != std::string_view::npos;
  const uint64_t age_us = unmeasured ? UINT64_MAX : (numbers[0] * 1000 + numbers[1] + 1) * 1000 + numbers[2];
  fence_ = {numbers[3], numbers[4] - std::min(numbers[4], age_us), numbers[4]};
  tries_ = numbers[5];
}

void Commander::run(command::Command command) const {
  auto reply = then<BattlePtr>(respond_, [respond = respond_](const BattlePtr& battle) {
    respond(HttpResponse::json(battle_to_json(*battle)));
  });
  if (!proxied_) return stage_.run(battle_, std::move(command), std::move(reply), probe_);
  const auto offer = [respond = respond_, tries = tries_](const stage::Fence& fence) {
    if (tries < kMostTries) return respond(back_to_proxy(fence, tries + 1));
    respond(HttpResponse::error(
        {Code::unavailable, "this call could undo one that is newer than its connection: make it again"}));
  };
  stage_.run(battle_, std::move(command), std::move(reply), fence_, offer);
}

}  // namespace duelcast::front
