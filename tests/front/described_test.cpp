// docs/openapi.json against all the keys that the server takes and gives. Door checks each call's own.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "front/door.h"

namespace duelcast::test {
namespace {

namespace json = boost::json;

class Described : public Door {
 protected:
  using Keys = std::set<std::string>;
  // Makes a whole body from one of its objects.
  using Wrap = std::function<json::value(const json::value&)>;

  static Keys keys_of(const json::value& object) {
    Keys keys;
    for (const auto& entry : object.as_object()) keys.emplace(entry.key());
    return keys;
  }

  // The refusal of an unknown key lists the known ones.
  void compare_keys(const std::string& method, const std::string& target, const json::value& described,
                    const Wrap& wrap) {
    const json::object& schema = api.resolve(described).as_object();
    if (const json::value* item = schema.if_contains("items"))
      return compare_keys(method, target, *item, [&](const json::value& one) {
        return wrap(json::array{one, one});
      });
    if (!schema.contains("properties")) return;
    Keys keys;
    for (const auto& entry : schema.at("properties").as_object()) {
      if (entry.value().as_object().contains("readOnly")) continue;
      keys.emplace(entry.key());
      compare_keys(method, target, entry.value(), [&](const json::value& inner) {
        return wrap(json::object{{entry.key(), inner}});
      });
    }
    json::object probe{{"unheard-of", 1}};
    if (keys.contains("id")) probe["id"] = "a";
    // Only a viewer's sign-off takes all its keys.
    const std::string bearer = target.ends_with("/sign-off") ? token({.room = "ana"}) : kKey;
    const std::string why = refusal(method, target, bearer, json::serialize(wrap(probe)));
    const std::vector<std::string> halves = absl::StrSplit(why, "is not a known key: use ");
    EXPECT_EQ(keys, static_cast<Keys>(absl::StrSplit(halves.back(), ", "))) << target << ": " << why;
  }

  static void expect_widths(const json::value& part) {
    if (const json::array* items = part.if_array()) std::ranges::for_each(*items, expect_widths);
    const json::object* object = part.if_object();
    if (object == nullptr) return;
    for (const auto& entry : *object) expect_widths(entry.value());
    if (!object->contains("type") || json::serialize(object->at("type")).find("integer") == std::string::npos)
      return;
    const bool small = object->contains("maximum") && object->at("maximum").as_int64() <= INT32_MAX;
    EXPECT_TRUE(small || (object->contains("format") && object->at("format") == "int64")) << part;
  }
};

TEST_F(Described, EachBodyHasTheKeysThatTheServerTakes) {
  const std::string battle = to_string(id_of(create()));
  for (const OpenApi::Operation& operation : api.operations()) {
    const json::value* body = operation.description.if_contains("requestBody");
    if (body == nullptr || body->at("content").as_object().contains("application/sdp")) continue;
    const std::string target =
        absl::StrReplaceAll(operation.path, {{"{battle}", battle}, {"{host}", "ana"}, {"{name}", "glove"}});
    compare_keys(operation.method, target, body->at_pointer("/content/application~1json/schema"),
                 [&](json::value whole) {
                   if (operation.description.at("operationId") == "createBattle")
                     whole.as_object().emplace("hosts", json::parse(R"([{"id": "a"}, {"id": "b"}])"));
                   return whole;
                 });
  }
}

TEST_F(Described, ABattleWithEverythingHasEveryKey) {
  const std::string battle = create(R"("start": "manual", "overtime_s": 5, "await_sign_off": true,
      "free_votes_per_viewer": 3, "media": {"codec": "h264"}, "style": {"panel": "strip"},
      "teams": [{"id": "red", "hosts": ["ana"]}, {"id": "blue", "hosts": ["bo"]}])");
  ok("POST", battle + "/start");
  ok("PUT", battle + "/extensions/glove", kKey, R"({"seconds": 5})");
  ok("PUT", battle + "/bans/troll");
  const json::value given = ok("POST", battle + "/close", kKey, R"({"forfeit": "bo"})");
  const json::value& schemas = api.document().at_pointer("/components/schemas");
  // One key is there only while a timed close waits.
  const std::string late = create(R"("voting_s": 1, "await_sign_off": true)");
  sim.run_for(8s);
  EXPECT_EQ(ok("GET", late).at("close_awaits"), json::parse(R"([{"what": "sign_off", "where": null}])"));
  Keys keys = keys_of(given);
  keys.emplace("close_awaits");
  EXPECT_EQ(keys, keys_of(schemas.at_pointer("/Battle/properties")));
  EXPECT_EQ(given.at_pointer("/media/codec_version"),
            schemas.at_pointer("/Media/properties/codec_version/default"));
}

// A generator takes 32 bits unless it is told otherwise.
TEST_F(Described, EachIntegerIsSmallOrHas64Bits) { expect_widths(api.document()); }

}  // namespace
}  // namespace duelcast::test
