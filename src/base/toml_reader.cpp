#include "base/toml_reader.h"

#include <fmt/format.h>

#include <sstream>

#include "base/error.h"
#include "base/files.h"

namespace duelcast {
namespace {

// The parser quotes what it could not read, which may be a secret.
std::string without_long_quotes(std::string_view description) {
  constexpr size_t kLongestQuote = 14;
  const size_t quote = description.find('\'');
  if (quote == std::string_view::npos) return std::string(description);
  const size_t end = std::min(description.find('\'', quote + 1), description.size() - 1) + 1;
  return fmt::format("{}{}{}", description.substr(0, quote),
                     end - quote > kLongestQuote ? "the value" : description.substr(quote, end - quote),
                     without_long_quotes(description.substr(end)));
}

// False for NaN.
bool within(std::optional<double> value, double low, double high) {
  return value && *value >= low && *value <= high;
}

toml::table parse(std::string_view text, const std::string& name) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw Refusal(Code::malformed, fmt::format("{}:{}: {}", name, error.source().begin.line,
                                               without_long_quotes(error.description())));
  }
}

}  // namespace

void TomlReader::read_file(const std::filesystem::path& path, const Visit& visit) {
  read_text(read_whole_file(path), path, visit);
}

void TomlReader::read_text(std::string_view text, const std::string& name, const Visit& visit) {
  const toml::table table = parse(text, name);
  TomlReader(table, name, "").read(visit);
}

std::string TomlReader::canonical_text() const {
  std::ostringstream text;
  text << toml::json_formatter(table_);
  return text.str();
}

void TomlReader::read(const Visit& visit) {
  visit(*this);
  for (const auto& [key, value] : table_) {
    if (!taken_.contains(key.str())) refuse(key.str(), "is not a known key here");
  }
}

void TomlReader::refuse(std::string_view key, std::string_view cause) const {
  const toml::node* place = has(key) ? table_.get(key) : &table_;
  // No known key is this long, and a secret on the wrong line may be.
  const std::string name = key.size() < 32 ? prefix_ + std::string(key) : "this name";
  throw Refusal(Code::malformed, fmt::format("{}:{}: {} {}", file_, place->source().begin.line, name, cause));
}

const toml::node* TomlReader::take(std::string_view key, bool required) {
  if (required && !has(key)) refuse(key, "is missing");
  taken_.emplace(key);
  return table_.get(key);
}

const toml::array& TomlReader::take_array(std::string_view key, std::string_view wanted) {
  static const toml::array kEmpty;
  const toml::node* node = take(key);
  if (node == nullptr) return kEmpty;
  if (!node->is_array()) refuse(key, wanted);
  return *node->as_array();
}

std::string TomlReader::text(std::string_view key, std::optional<std::string> fallback) {
  const toml::node* node = take(key, !fallback);
  if (node == nullptr) return *fallback;
  if (!node->is_string()) refuse(key, "must be a string");
  return node->as_string()->get();
}

int64_t TomlReader::integer(std::string_view key, int64_t low, int64_t high,
                            std::optional<int64_t> fallback) {
  const toml::node* node = take(key, !fallback);
  if (node == nullptr) return *fallback;
  const std::optional<int64_t> value = node->value_exact<int64_t>();
  if (!value || *value < low || *value > high) {
    refuse(key, fmt::format("must be a whole number from {} to {}{}", low, high,
                            value ? fmt::format(", not {}", *value) : ""));
  }
  return *value;
}

double TomlReader::number(std::string_view key, double low, double high, std::optional<double> fallback) {
  const toml::node* node = take(key, !fallback);
  if (node == nullptr) return *fallback;
  const std::optional<double> value = node->value<double>();
  if (!within(value, low, high)) {
    refuse(key, fmt::format("must be a number from {} to {}{}", low, high,
                            value ? fmt::format(", not {}", *value) : ""));
  }
  return *value;
}

std::vector<double> TomlReader::numbers(std::string_view key, size_t count, double low, double high) {
  const std::string wanted = fmt::format("must be a list of {} numbers from {} to {}", count, low, high);
  std::vector<double> values;
  for (const toml::node& item : take_array(key, wanted)) {
    const std::optional<double> value = item.value<double>();
    if (!within(value, low, high)) refuse(key, wanted);
    values.push_back(*value);
  }
  if (values.size() != count) refuse(key, wanted);
  return values;
}

bool TomlReader::flag(std::string_view key) {
  const toml::node* node = take(key);
  if (node != nullptr && !node->is_boolean()) refuse(key, "must be true or false");
  return node != nullptr && node->as_boolean()->get();
}

std::vector<std::string> TomlReader::texts(std::string_view key) {
  constexpr std::string_view kWanted = "must be a list of strings";
  std::vector<std::string> values;
  for (const toml::node& item : take_array(key, kWanted)) {
    if (!item.is_string()) refuse(key, kWanted);
    values.push_back(item.as_string()->get());
  }
  return values;
}

void TomlReader::read_below(std::string_view key, const toml::node& node, const Visit& visit) {
  if (!node.is_table()) refuse(key, "must be a table");
  TomlReader(*node.as_table(), file_, fmt::format("{}{}.", prefix_, key)).read(visit);
}

void TomlReader::table(std::string_view key, const Visit& visit) {
  if (const toml::node* node = take(key)) read_below(key, *node, visit);
}

void TomlReader::tables(std::string_view key, const Visit& visit) {
  for (const toml::node& item : take_array(key, "must be a list of tables")) read_below(key, item, visit);
}

}  // namespace duelcast
