// The one binary encoding, for client messages, links and disks. A struct is its fields in order, so
// reordering or retyping a field changes a format.
//
//   bool, 8-, 16- and 32-bit integers, enums, double   fixed width, little-endian
//   uint64_t                                           varint (LEB128)
//   string, Bytes, vector, map                         varint count, then the items
//   array, pair, struct                                the items
//   optional                                           a bool, then the value
//   variant                                            a byte for the alternative, then the value
//
// A type with `write` and `read` encodes itself.
//
// A stored type changes only in these ways, so that it still reads its earlier formats (from 5 on):
//
//   a new field        goes at the end, behind a `Since<F>` mark
//   a retired field    becomes an `Until<F, T>` in its place
//   a new alternative  goes at the end of its variant, and has a constant `kSince`
//
// Decoding throws Refusal(malformed), and ignores bytes after the value so that messages can grow.
#pragma once

#include <array>
#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <cstring>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fields.h"
#include "base/format.h"

namespace duelcast::wire {

static_assert(std::endian::native == std::endian::little);

// Types that are copied as they lie in memory. A struct opts in with `kWireRaw`.
template <class T>
concept Raw = (std::is_arithmetic_v<T> && !std::is_same_v<T, uint64_t> && !std::is_same_v<T, bool>) ||
              std::is_enum_v<T> || requires { T::kWireRaw; };

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept Map = requires { typename T::mapped_type; };
template <class T>
concept Tuple = requires { sizeof(std::tuple_size<T>); };

// Marks a place among a struct's fields. Formats below F end there, and leave the rest their defaults.
template <Format F>
struct Since {
  static constexpr Format kFieldsSince = F;
  auto operator<=>(const Since&) const = default;
};

// A field that only formats below F have.
template <Format F, class T>
struct Until {
  static constexpr Format kUntil = F;
  T value{};
  bool operator==(const Until&) const = default;
};

// Whether a struct goes on past a field of this type.
template <class Field>
constexpr bool goes_on(Format format) {
  if constexpr (requires { Field::kFieldsSince; }) return format >= Field::kFieldsSince;
  return true;
}

template <class Alternative>
constexpr bool exists_in(Format format) {
  if constexpr (requires { Alternative::kSince; }) return format >= Alternative::kSince;
  return true;
}

class Writer {
 public:
  explicit Writer(std::string& out, Format format = kFormat) : out_(out), format_(format) {}

  Format format() const { return format_; }

  template <class T>
  void put(const T& value) {
    if constexpr (Raw<T> || std::is_same_v<T, bool>) {
      put_raw(&value, sizeof value);
    } else if constexpr (std::is_same_v<T, uint64_t>) {
      uint64_t rest = value;
      for (; rest >= 0x80; rest >>= 7U) out_.push_back(static_cast<char>(rest | 0x80U));
      out_.push_back(static_cast<char>(rest));
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string> ||
                         std::is_same_v<T, std::string_view>) {
      put<uint64_t>(value.size());
      put_raw(value.data(), value.size());
    } else if constexpr (kIs<T, std::vector> || Map<T>) {
      put<uint64_t>(value.size());
      if constexpr (Raw<typename T::value_type>) {
        put_raw(value.data(), value.size() * sizeof(typename T::value_type));
      } else {
        for (const auto& item : value) put(item);
      }
    } else if constexpr (kIs<T, std::optional>) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (kIs<T, std::variant>) {
      put(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& item) { this->put_alternative(item); }, value);
    } else if constexpr (requires { T::kUntil; }) {
      if (format_ < T::kUntil) put(value.value);
    } else if constexpr (requires { value.write(*this); }) {
      value.write(*this);
    } else if constexpr (Tuple<T>) {
      std::apply([this](const auto&... items) { (this->put(items), ...); }, value);
    } else {
      put_fields(value);
    }
  }

  void put_fields(const auto& value) {
    std::apply([this](const auto&... fields) { (void)(this->put_field(fields) && ...); }, fields_of(value));
  }

  void put_raw(const void* data, size_t size) { out_.append(static_cast<const char*>(data), size); }

 private:
  template <class Field>
  bool put_field(const Field& field) {
    put(field);
    return goes_on<Field>(format_);
  }

  template <class Alternative>
  void put_alternative(const Alternative& item) {
    invariant(exists_in<Alternative>(format_), "the format has this alternative");
    put(item);
  }

  std::string& out_;
  Format format_;
};

// Reading from Bytes gives slices of it. Reading from a view copies into Bytes fields.
class Reader {
 public:
  explicit Reader(std::string_view input) : rest_(input) {}
  explicit Reader(const Bytes& input) : rest_(input.view()), source_(&input) {}
  explicit Reader(Bytes&&) = delete;

  Format format() const { return format_; }
  // What follows was written in that format.
  Reader& in_format(Format format) {
    format_ = format;
    return *this;
  }

  template <class T>
  T get() {
    T value{};
    get(value);
    return value;
  }

  template <class T>
  void get(T& value) {
    if constexpr (Raw<T>) {
      std::memcpy(static_cast<void*>(&value), take(sizeof value).data(), sizeof value);
    } else if constexpr (std::is_same_v<T, bool>) {
      value = get<uint8_t>() != 0;
    } else if constexpr (std::is_same_v<T, uint64_t>) {
      value = get_varint();
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
      value = take(get_varint());
    } else if constexpr (std::is_same_v<T, Bytes>) {
      const std::string_view view = take(get_varint());
      value = source_ ? source_->slice(view.data() - source_->data(), view.size()) : Bytes::copy(view);
    } else if constexpr (kIs<T, std::vector>) {
      get_items(value);
    } else if constexpr (Map<T>) {
      for (uint64_t left = get_count(); left > 0; --left) get(value[get<typename T::key_type>()]);
    } else if constexpr (kIs<T, std::optional>) {
      value.reset();
      if (get<bool>()) value = get<typename T::value_type>();
    } else if constexpr (kIs<T, std::variant>) {
      const size_t index = get<uint8_t>();
      if (index >= std::variant_size_v<T>) throw_unknown();
      boost::mp11::mp_with_index<std::variant_size_v<T>>(index, [&](auto i) {
        using Alternative = std::variant_alternative_t<i, T>;
        if (!exists_in<Alternative>(format_)) throw_unknown();
        value = this->template get<Alternative>();
      });
    } else if constexpr (requires { T::kUntil; }) {
      if (format_ < T::kUntil) get(value.value);
    } else if constexpr (requires { value.read(*this); }) {
      value.read(*this);
    } else if constexpr (Tuple<T>) {
      std::apply([this](auto&... items) { (this->get(items), ...); }, value);
    } else {
      get_fields(value);
    }
  }

  void get_fields(auto& value) {
    std::apply([this](auto&... fields) { (void)(this->get_field(fields) && ...); }, fields_of(value));
  }

  std::string_view take(uint64_t size) {
    if (size > rest_.size()) throw_short();
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

  std::string_view rest() const { return rest_; }

 private:
  [[noreturn]] static void throw_short() { throw Refusal(Code::malformed, "the message ends too early"); }
  [[noreturn]] static void throw_unknown() {
    throw Refusal(Code::malformed, "unknown alternative in a message");
  }

  template <class Field>
  bool get_field(Field& field) {
    get(field);
    return goes_on<Field>(format_);
  }

  uint64_t get_varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = static_cast<uint8_t>(take(1)[0]);
      value |= (byte & 0x7fU) << shift;
      if (byte < 0x80) return value;
    }
    throw Refusal(Code::malformed, "a varint is longer than ten bytes");
  }

  // Every item takes a byte at least, which bounds what a false count can allocate.
  uint64_t get_count() {
    const uint64_t count = get_varint();
    if (count > rest_.size()) throw_short();
    return count;
  }

  template <class Item>
  void get_items(std::vector<Item>& items) {
    const uint64_t count = get_count();
    if constexpr (Raw<Item>) {
      const std::string_view raw = take(count * sizeof(Item));
      items.resize(count);
      if (count > 0) std::memcpy(static_cast<void*>(items.data()), raw.data(), raw.size());
    } else {
      items.resize(count);
      for (Item& item : items) get(item);
    }
  }

  std::string_view rest_;
  const Bytes* source_ = nullptr;
  Format format_ = kFormat;
};

// The values one after another.
template <class... Values>
std::string encode_in(Format format, const Values&... values) {
  std::string out;
  Writer writer(out, format);
  (writer.put(values), ...);
  return out;
}

template <class... Values>
std::string encode(const Values&... values) {
  return encode_in(kFormat, values...);
}

template <class T>
T decode(const Bytes& input) {
  return Reader(input).get<T>();
}

template <class T>
T decode(std::string_view input) {
  return Reader(input).get<T>();
}

}  // namespace duelcast::wire
