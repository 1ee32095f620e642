// The fields of a plain struct, as references. Boost.PFR does this, but crashes g++ 12 on our structs.
#pragma once

#include <tuple>
#include <type_traits>

namespace duelcast {

struct AnyField {
  template <class T>
  operator T() const;
};

template <class T, class... Fields>
constexpr size_t field_count() {
  if constexpr (requires { T{Fields{}..., AnyField{}}; }) {
    return field_count<T, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

// clang-format off
#define DUELCAST_FIELDS(count, ...) \
  if constexpr (kCount == (count)) { auto& [__VA_ARGS__] = value; return std::tie(__VA_ARGS__); }

template <class T>
auto fields_of(T& value) {
  constexpr size_t kCount = field_count<std::remove_const_t<T>>();
  static_assert(kCount <= 21, "split the struct");
  if constexpr (kCount == 0) return std::tuple<>();
  DUELCAST_FIELDS(1, a)
  DUELCAST_FIELDS(2, a, b)
  DUELCAST_FIELDS(3, a, b, c)
  DUELCAST_FIELDS(4, a, b, c, d)
  DUELCAST_FIELDS(5, a, b, c, d, e)
  DUELCAST_FIELDS(6, a, b, c, d, e, f)
  DUELCAST_FIELDS(7, a, b, c, d, e, f, g)
  DUELCAST_FIELDS(8, a, b, c, d, e, f, g, h)
  DUELCAST_FIELDS(9, a, b, c, d, e, f, g, h, i)
  DUELCAST_FIELDS(10, a, b, c, d, e, f, g, h, i, j)
  DUELCAST_FIELDS(11, a, b, c, d, e, f, g, h, i, j, k)
  DUELCAST_FIELDS(12, a, b, c, d, e, f, g, h, i, j, k, l)
  DUELCAST_FIELDS(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  DUELCAST_FIELDS(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  DUELCAST_FIELDS(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  DUELCAST_FIELDS(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
  DUELCAST_FIELDS(17, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q)
  DUELCAST_FIELDS(18, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)
  DUELCAST_FIELDS(19, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s)
  DUELCAST_FIELDS(20, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t)
  DUELCAST_FIELDS(21, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u)
}

#undef DUELCAST_FIELDS
// clang-format on

}  // namespace duelcast
