#include "front/openapi.h"

#include <absl/strings/ascii.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <fstream>
#include <regex>
#include <valijson/adapters/boost_json_adapter.hpp>
#include <valijson/schema_parser.hpp>
#include <valijson/validator.hpp>

#include "contracts/protocol/battle_json.h"

namespace duelcast::test {
namespace {

namespace json = boost::json;

// Clients must allow keys that they do not know, but the server should send none that is undescribed.
void forbid_other_keys(json::value& schema) {
  json::object* object = schema.if_object();
  if (object == nullptr) return;
  for (auto& entry : *object) forbid_other_keys(entry.value());
  if (object->contains("properties")) (*object)["additionalProperties"] = false;
}

bool matches(const std::string& pattern, std::string_view target) {
  const std::regex expression(std::regex_replace(pattern, std::regex(R"(\{\w+\})"), "[^/?]+") + "(\\?.*)?");
  return std::regex_match(target.begin(), target.end(), expression);
}

}  // namespace

OpenApi::OpenApi() {
  std::ifstream file(DUELCAST_SOURCE_DIR "/docs/openapi.json");
  document_ = json::parse(file);
  forbid_other_keys(document_);
  for (const auto& path : document_.at("paths").as_object()) {
    for (const auto& method : path.value().as_object()) {
      if (method.key() == "parameters") continue;
      Operation operation{
          absl::AsciiStrToUpper(std::string(method.key())), path.key(), {}, method.value().as_object()};
      const json::value* own = operation.description.if_contains("security");
      for (const auto& scheme : (own != nullptr ? *own : document_.at("security")).as_array()) {
        operation.callers.emplace_back(scheme.as_object().begin()->key());
      }
      operations_.push_back(std::move(operation));
    }
  }
}

std::string OpenApi::check(std::string_view method, std::string_view target, std::string_view body,
                           const Response& response) const {
  SCOPED_TRACE(std::string(method) + " " + std::string(target));
  const auto operation = std::ranges::find_if(operations_, [&](const Operation& candidate) {
    return candidate.method == method && matches(candidate.path, target);
  });
  const bool refused = response.result_int() >= 400;
  if (operation == operations_.end()) {
    EXPECT_TRUE(refused) << "an undescribed call worked";
    return {};
  }
  const json::object& description = operation->description;
  const std::string status = refused ? "default" : std::to_string(response.result_int());
  const json::value* content =
      resolve(description.at("responses").at(status)).as_object().if_contains("content");
  if (content == nullptr) {
    EXPECT_EQ(response.body(), "");
  } else if (const json::value* schema =
                 content->at(response["Content-Type"]).as_object().if_contains("schema")) {
    validate(*schema, response.body());
  }
  if (!refused && !body.empty()) {
    validate(description.at("requestBody").at_pointer("/content/application~1json/schema"), body);
  }
  return description.at("operationId").as_string().c_str();
}

const json::value& OpenApi::resolve(const json::value& value) const {
  const json::value* reference = value.as_object().if_contains("$ref");
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): every value is part of the document.
  return reference != nullptr ? document_.at_pointer(reference->as_string().subview(1)) : value;
}

void OpenApi::validate(const json::value& schema, std::string_view text) const {
  using valijson::adapters::BoostJsonAdapter;
  const json::value root =
      json::object{{"allOf", json::array{schema}}, {"components", document_.at("components")}};
  valijson::Schema parsed;
  valijson::SchemaParser().populateSchema(BoostJsonAdapter(root), parsed);
  const json::value value = parse_json(text);
  valijson::ValidationResults results;
  if (valijson::Validator().validate(parsed, BoostJsonAdapter(value), &results)) return;
  ADD_FAILURE() << results.begin()->context.back() << ": " << results.begin()->description << "\n" << text;
}

}  // namespace duelcast::test
