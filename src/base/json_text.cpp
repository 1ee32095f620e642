#include "base/json_text.h"

#include <fmt/format.h>

#include <array>
#include <boost/json/serializer.hpp>
#include <cmath>
#include <utility>

namespace duelcast {
namespace {

// One serializer serves all the keys and leaves, which are too small to pay for one each.
class Writer {
 public:
  void append(const boost::json::value& value) {
    if (const auto* object = value.if_object()) {
      append_members(*object);
    } else if (const auto* array = value.if_array()) {
      append_items(*array);
    } else if (const double* number = value.if_double()) {
      text += std::isfinite(*number) ? fmt::to_string(*number) : "null";
    } else {
      append_leaf(&value);
    }
  }

  std::string text;

 private:
  void append_members(const boost::json::object& object) {
    text += '{';
    for (const auto& member : object) {
      if (&member != object.begin()) text += ',';
      append_leaf(member.key());
      text += ':';
      append(member.value());
    }
    text += '}';
  }

  void append_items(const boost::json::array& array) {
    text += '[';
    for (const auto& item : array) {
      if (&item != array.begin()) text += ',';
      append(item);
    }
    text += ']';
  }

  void append_leaf(auto leaf) {
    serializer_.reset(leaf);
    while (!serializer_.done()) text += serializer_.read(buffer_.data(), buffer_.size());
  }

  boost::json::serializer serializer_;
  std::array<char, 512> buffer_{};
};

}  // namespace

std::string json_text(const boost::json::value& value) {
  Writer writer;
  writer.append(value);
  return std::move(writer.text);
}

}  // namespace duelcast
