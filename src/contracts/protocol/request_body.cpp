#include "contracts/protocol/request_body.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "base/error.h"
#include "base/hash.h"

namespace duelcast {
namespace {

constexpr auto kNullable = std::to_array<std::string_view>({"next", "after", "name", "room", "reference"});

// Calls `visit` with the path, key and value of each member of an object, at any depth.
void for_each_member(const boost::json::value& value, const std::string& path, const auto& visit) {
  if (const boost::json::array* items = value.if_array()) {
    for (size_t place = 0; place < items->size(); ++place)
      for_each_member((*items)[place], fmt::format("{}[{}]", path, place), visit);
  }
  if (!value.is_object()) return;
  for (const auto& member : value.get_object()) {
    const std::string_view key = member.key();
    const std::string inner = fmt::format("{}{}{}", path, path.empty() ? "" : ".", key.substr(0, 40));
    visit(inner, key, member.value());
    for_each_member(member.value(), inner, visit);
  }
}

// The parser keeps only the last of two equal keys.
size_t keys_written(std::string_view json) {
  size_t colons = 0;
  bool quoted = false;
  for (size_t at = 0; at < json.size(); ++at) {
    if (json[at] == ':' && !quoted) ++colons;
    if (json[at] == '"') quoted = !quoted;
    if (json[at] == '\\') ++at;
  }
  return colons;
}

}  // namespace

void check_unambiguous(std::string_view text, const boost::json::value& body) {
  size_t keys = 0;
  for_each_member(body, "",
                  [&](const std::string& path, std::string_view key, const boost::json::value& value) {
                    ++keys;
                    if (value.is_null() && std::ranges::count(kNullable, key) == 0)
                      throw Refusal(Code::malformed, path + " must not be null");
                  });
  if (keys != keys_written(text)) throw Refusal(Code::malformed, "the body has the same key twice");
}

uint64_t hash_of_request(const boost::json::value& body) {
  uint64_t sum = 0;
  for_each_member(body, "",
                  [&](const std::string& path, std::string_view key, const boost::json::value& value) {
                    // The hosts' own members are visited too.
                    if (key != "hosts" && !value.is_object()) sum += hash64(serialize(value), hash64(path));
                  });
  return sum;
}

}  // namespace duelcast
