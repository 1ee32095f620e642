// The fields of a plain struct, as references. Boost.PFR does this, but crashes g++ 12 on our structs.
#pragma once

#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>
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

inline std::tuple<> tie_fields(auto& /*value*/, std::integral_constant<size_t, 0> /*count*/) { return {}; }

#define DUELCAST_TIE_FIELDS(z, count, unused)                                     \
  auto tie_fields(auto& value, std::integral_constant<size_t, count> /*count*/) { \
    auto& [BOOST_PP_ENUM_PARAMS(count, field)] = value;                           \
    return std::tie(BOOST_PP_ENUM_PARAMS(count, field));                          \
  }
// A struct with more fields needs only a higher bound here.
BOOST_PP_REPEAT_FROM_TO(1, 64, DUELCAST_TIE_FIELDS, )
#undef DUELCAST_TIE_FIELDS

template <class T>
auto fields_of(T& value) {
  return tie_fields(value, std::integral_constant<size_t, field_count<std::remove_const_t<T>>()>());
}

}  // namespace duelcast
