#pragma once

#include <boost/json/value.hpp>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"

namespace duelcast {

// A place in a JSON document. Its methods throw Refusal(malformed) with its path, such as "hosts[1].id".
class JsonReader {
 public:
  explicit JsonReader(const boost::json::value& value, std::string path = {})
      : value_(&value), path_(std::move(path)) {}

  JsonReader at(std::string_view key) const;
  // A null counts as absent.
  std::optional<JsonReader> find(std::string_view key) const;
  void allow_only(std::span<const std::string_view> keys) const;
  void allow_only(std::initializer_list<std::string_view> keys) const {
    allow_only(std::span(keys.begin(), keys.size()));
  }
  std::vector<JsonReader> items(size_t fewest, size_t most) const;

  std::string text() const;
  bool boolean() const;
  double number() const;
  uint64_t whole(uint64_t least = 0, uint64_t most = std::numeric_limits<uint64_t>::max()) const;
  // The number times 1000, rounded: seconds as milliseconds, or kbit as bits.
  uint32_t thousandths() const;

  // Puts the path in front of the parser's refusal.
  template <class Parser>
  auto parsed(Parser parse) const {
    const std::string input = text();
    try {
      return parse(input);
    } catch (const Refusal& refusal) {
      throw Refusal(Code::malformed, path_ + ": " + refusal.what());
    }
  }

  [[noreturn]] void refuse(std::string_view problem) const;

 private:
  const boost::json::object& object() const;
  std::string path_to(std::string_view key) const;

  const boost::json::value* value_;
  std::string path_;
};

}  // namespace duelcast
