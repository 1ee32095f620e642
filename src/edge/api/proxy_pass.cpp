#include "edge/api/proxy_pass.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/hash.h"

namespace duelcast::api {
namespace {

// "SECONDS.MILLISECONDS 0ROUND_TRIP_US", and " TERM.US.TRY" when it brings a reading back.
constexpr std::string_view kProxyHeader = "Duelcast-Proxy";
// "PLACE CONNECTION", where the connection is any text that no other has.
constexpr std::string_view kOrderHeader = "Duelcast-Order";
// The bytes that nginx has sent in each of its attempts so far, as in "0, 312 : 340".
constexpr std::string_view kSentHeader = "Duelcast-Sent";
// A reading's way to the proxy counts as age, and the next may be quicker.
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

// Each of `passes` ends with one answered attempt. After a last one that sent nothing, the present pass may
// try several edges.
bool has_strayed(std::string_view sent, uint64_t passes) {
  const std::vector<std::string> attempts =
      absl::StrSplit(std::string(sent), absl::ByAnyChar(" ,:"), absl::SkipEmpty());
  if (attempts.empty()) return false;
  return attempts.back() == "0" || attempts.size() - std::ranges::count(attempts, "0") > passes;
}

}  // namespace

std::optional<ProxyPass> ProxyPass::of(const HttpRequest& request) {
  const std::string_view header = request.header(kProxyHeader);
  if (header.empty()) return std::nullopt;
  std::vector<uint64_t> numbers = numbers_in(header);
  numbers.resize(6);
  // nginx counts whole milliseconds, from the end of TCP's handshake. A cut can hold up that end together
  // with a plain request, and the round trip then has the delay.
  // If TCP could not measure it, the age is unknown.
  const bool unmeasured = header.find(" 00 ") != std::string_view::npos;
  const uint64_t age_us = unmeasured ? UINT64_MAX : (numbers[0] * 1000 + numbers[1] + 1) * 1000 + numbers[2];
  ProxyPass pass{age_us, {numbers[3], numbers[4]}, numbers[5]};
  pass.strayed = has_strayed(request.header(kSentHeader), pass.tries);
  const std::string_view order = request.header(kOrderHeader);
  if (const size_t space = order.find(' '); space != std::string_view::npos) {
    pass.connection = hash64(order.substr(space), 0);
    pass.place = parse_whole(kOrderHeader, order.substr(0, space), 0, UINT64_MAX);
  }
  return pass;
}

HttpResponse ProxyPass::again(const Reading& next) const {
  if (tries >= kMostTries) {
    return HttpResponse::error(
        {Code::unavailable, "this call could undo one that is newer than its connection: make it again"});
  }
  return HttpResponse::error({Code::unavailable, "the proxy did not follow X-Accel-Redirect"})
      .with_header("X-Accel-Redirect", "@duelcast_fenced")
      .with_header("Duelcast-Fence", fmt::format("{}.{}.{}", next.term, next.us, tries + 1));
}

Respond ProxyPass::minding_copies(Respond respond) const {
  return [pass = *this, respond = std::move(respond)](HttpResponse response) {
    if (response.status != 403 && response.status != 404) return respond(std::move(response));
    if (pass.tries == 0) return respond(pass.again({}));
    if (!pass.strayed) return respond(std::move(response));
    respond(HttpResponse::error(
        {Code::unavailable, "an edge that did not answer may yet take this call: make it again"}));
  };
}

}  // namespace duelcast::api
