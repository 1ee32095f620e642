#include "contracts/protocol/json_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace duelcast {

JsonReader JsonReader::at(std::string_view key) const {
  if (auto found = find(key)) return std::move(*found);
  throw Refusal(Code::malformed, path_to(key) + " is required");
}

std::optional<JsonReader> JsonReader::find(std::string_view key) const {
  const boost::json::value* found = object().if_contains(key);
  if (found == nullptr || found->is_null()) return std::nullopt;
  return JsonReader(*found, path_to(key));
}

void JsonReader::allow_only(std::span<const std::string_view> keys) const {
  for (const auto& entry : object()) {
    const std::string_view key = entry.key();
    if (std::ranges::find(keys, key) != keys.end()) continue;
    throw Refusal(Code::malformed, fmt::format("{} is not a known key: use {}", path_to(key.substr(0, 40)),
                                               fmt::join(keys, ", ")));
  }
}

std::vector<JsonReader> JsonReader::items(size_t fewest, size_t most) const {
  const boost::json::array* array = value_->if_array();
  if (array == nullptr || array->size() < fewest || array->size() > most) {
    refuse(fewest == most ? fmt::format("must be a list of {} entries", most)
                          : fmt::format("must be a list of {} to {} entries", fewest, most));
  }
  std::vector<JsonReader> items;
  for (const auto& item : *array) items.emplace_back(item, fmt::format("{}[{}]", path_, items.size()));
  return items;
}

std::string JsonReader::text() const {
  if (!value_->is_string()) refuse("must be a string");
  return std::string(value_->get_string());
}

bool JsonReader::boolean() const {
  if (!value_->is_bool()) refuse("must be true or false");
  return value_->get_bool();
}

uint64_t JsonReader::whole(uint64_t least, uint64_t most) const {
  boost::system::error_code error;
  const auto number = value_->to_number<uint64_t>(error);
  if (error || number < least || number > most) {
    refuse(fmt::format("must be a whole number from {} to {}", least, most));
  }
  return number;
}

double JsonReader::number() const {
  if (!value_->is_number()) refuse("must be a number");
  return value_->to_number<double>();
}

uint32_t JsonReader::thousandths() const {
  constexpr double kMost = 4'000'000;
  if (number() < 0 || number() > kMost) refuse(fmt::format("must be a number from 0 to {}", kMost));
  return static_cast<uint32_t>(std::llround(number() * 1000));
}

void JsonReader::refuse(std::string_view problem) const {
  throw Refusal(Code::malformed, fmt::format("{} {}", path_.empty() ? "the body" : path_, problem));
}

const boost::json::object& JsonReader::object() const {
  if (!value_->is_object()) refuse("must be a JSON object");
  return value_->get_object();
}

std::string JsonReader::path_to(std::string_view key) const {
  return fmt::format("{}{}{}", path_, path_.empty() ? "" : ".", key);
}

}  // namespace duelcast
