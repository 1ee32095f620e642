// Describes how a type is encoded in a format. Names are left out, since they are not stored.
#pragma once

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <set>

#include "base/wire.h"

namespace duelcast {

template <class T>
std::string shape(Format format);

// What the format lacks has no shape, and is left out.
template <class... Items>
std::string shapes(Format format, const char* separator) {
  std::vector<std::string> all;
  const auto add = [&]<class Item>(std::type_identity<Item>) {
    if (wire::exists_in<Item>(format)) all.push_back(shape<Item>(format));
    return wire::goes_on<Item>(format);
  };
  (void)add;
  (void)(add(std::type_identity<std::remove_cvref_t<Items>>()) && ...);
  std::erase(all, "");
  return absl::StrJoin(all, separator);
}

template <template <class...> class List, class... Items>
std::string shapes_in(std::type_identity<List<Items...>> /*list*/, Format format, const char* separator) {
  return shapes<Items...>(format, separator);
}

template <class T>
std::string shape(Format format) {
  if constexpr (std::is_same_v<T, bool>) {
    return "bool";
  } else if constexpr (wire::Raw<T>) {
    return absl::StrCat("raw", sizeof(T));
  } else if constexpr (std::is_same_v<T, uint64_t>) {
    return "varint";
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
    return "bytes";
  } else if constexpr (requires { typename T::allocator_type; }) {
    return absl::StrCat("list(", shape<typename T::value_type>(format), ")");
  } else if constexpr (wire::kIs<T, std::optional>) {
    return absl::StrCat("optional(", shape<typename T::value_type>(format), ")");
  } else if constexpr (requires(const T& shared) { *shared; } && !std::is_aggregate_v<T>) {
    return shape<std::remove_cvref_t<decltype(*std::declval<T>())>>(format);
  } else if constexpr (wire::kIs<T, std::variant>) {
    return absl::StrCat("variant(\n  ", shapes_in(std::type_identity<T>(), format, "\n  "), ")");
  } else if constexpr (wire::kIs<T, std::pair>) {
    return shapes_in(std::type_identity<T>(), format, " ");
  } else if constexpr (wire::Tuple<T>) {
    return absl::StrCat(std::tuple_size_v<T>, "x(", shape<typename T::value_type>(format), ")");
  } else if constexpr (requires { T::kFieldsSince; }) {
    return "";
  } else if constexpr (requires { T::kUntil; }) {
    return format < T::kUntil ? shape<decltype(T::value)>(format) : "";
  } else {
    using Fields = decltype(fields_of(std::declval<T&>()));
    return absl::StrCat("{", shapes_in(std::type_identity<Fields>(), format, " "), "}");
  }
}

// A line for each that the format has, in the order of their types.
template <class... Messages>
std::string message_shapes(Format format) {
  std::multiset<std::pair<uint16_t, std::string>> all;
  ((wire::exists_in<Messages>(format) ? void(all.emplace(Messages::kType, shape<Messages>(format))) : void()),
   ...);
  std::string text;
  for (const auto& [type, line] : all) absl::StrAppend(&text, "message ", type, ": ", line, "\n");
  return text;
}

// Of all messages between nodes. list-messages.py writes it.
std::string describe_messages(Format format);

}  // namespace duelcast
