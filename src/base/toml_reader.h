// Strict reading of a TOML file. Every complaint is a Refusal(malformed) that gives the file, line and cause.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <set>

namespace duelcast {

class TomlReader {
 public:
  using Visit = std::function<void(TomlReader&)>;

  // A key that `visit` does not ask for is an error, here and in the tables below.
  static void read_file(const std::filesystem::path& path, const Visit& visit);
  // Complaints call the text `name`.
  static void read_text(std::string_view text, const std::string& name, const Visit& visit);

  // The same for every way to lay out and save the same keys and values.
  std::string canonical_text() const;
  bool has(std::string_view key) const { return table_.contains(key); }
  // Without a fallback, the key is required.
  std::string text(std::string_view key, std::optional<std::string> fallback = {});
  int64_t integer(std::string_view key, int64_t low, int64_t high, std::optional<int64_t> fallback = {});
  // An integer is taken too.
  double number(std::string_view key, double low, double high, std::optional<double> fallback = {});
  // Exactly `count` of them.
  std::vector<double> numbers(std::string_view key, size_t count, double low, double high);
  // False if absent.
  bool flag(std::string_view key);
  // These three take an absent key as empty.
  std::vector<std::string> texts(std::string_view key);
  void table(std::string_view key, const Visit& visit);
  void tables(std::string_view key, const Visit& visit);

  // `cause` follows the key's name, as in "must be a string".
  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const;

 private:
  TomlReader(const toml::table& table, std::string file, std::string prefix)
      : table_(table), file_(std::move(file)), prefix_(std::move(prefix)) {}

  void read(const Visit& visit);
  void read_below(std::string_view key, const toml::node& node, const Visit& visit);
  const toml::node* take(std::string_view key, bool required = false);
  const toml::array& take_array(std::string_view key, std::string_view wanted);

  const toml::table& table_;
  std::string file_;
  std::string prefix_;
  std::set<std::string, std::less<>> taken_;
};

}  // namespace duelcast
