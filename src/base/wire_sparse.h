// An encoding for a struct whose fields mostly have their default or small values: a varint with a bit for
// each field that differs from its default, and then those fields. A bool is only its bit, and an integer is
// a varint.
#pragma once

#include "base/wire.h"

namespace duelcast::wire {

// Calls visit(field, its default, its bit) for each field that the format has.
template <class T>
void for_each_sparse(T& value, Format format, auto visit) {
  static constexpr size_t kFields = std::tuple_size_v<decltype(fields_of(value))>;
  static_assert(kFields <= 64);
  static const std::remove_const_t<T> usual{};
  bool has = true;
  uint64_t bit = 1;
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<kFields>>([&](auto at) {
    auto& field = std::get<at>(fields_of(value));
    using Field = std::remove_cvref_t<decltype(field)>;
    if constexpr (std::is_empty_v<Field>) {
      has &= goes_on<Field>(format);
    } else if (has) {
      visit(field, std::get<at>(fields_of(usual)), std::exchange(bit, bit << 1U));
    }
  });
}

template <class T>
void put_sparse(Writer& writer, const T& value) {
  uint64_t present = 0;
  for_each_sparse(value, writer.format(), [&](const auto& field, const auto& usual, uint64_t bit) {
    present |= field == usual ? 0 : bit;
  });
  writer.put(present);
  for_each_sparse(value, writer.format(), [&]<class Field>(const Field& field, const Field&, uint64_t bit) {
    if ((present & bit) == 0 || std::is_same_v<Field, bool>) return;
    writer.put<std::conditional_t<std::is_unsigned_v<Field>, uint64_t, Field>>(field);
  });
}

template <class T>
void get_sparse(Reader& reader, T& value) {
  const auto present = reader.get<uint64_t>();
  for_each_sparse(value, reader.format(), [&]<class Field>(Field& field, const Field& usual, uint64_t bit) {
    if ((present & bit) == 0) {
      field = usual;
    } else if constexpr (std::is_same_v<Field, bool>) {
      field = !usual;
    } else if constexpr (std::is_unsigned_v<Field>) {
      field = static_cast<Field>(reader.get<uint64_t>());
    } else {
      reader.get(field);
    }
  });
}

}  // namespace duelcast::wire
