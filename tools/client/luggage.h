#pragma once

#include <memory>

#include "base/wire.h"

namespace duelcast::client {

// Takes objects' state to another process of the same build, whose clock and edges' numbers agree.
// A class with more than plain fields has one `carry` for both ways, which must name each field.
class Luggage {
 public:
  explicit Luggage(std::string& packed) : packed_(&packed) {}
  explicit Luggage(wire::Reader& unpacked) : unpacked_(&unpacked) {}

  bool unpacks() const { return unpacked_ != nullptr; }
  void operator()(auto&... fields) { (carry(fields), ...); }

 private:
  template <class T>
  void carry(T& field) {
    static_assert(!std::is_pointer_v<T>);
    if constexpr (requires { field.carry(*this); }) {
      field.carry(*this);
    } else if constexpr (std::is_trivially_copy_constructible_v<T>) {
      void* const bytes = &field;
      if (unpacks()) return void(std::memcpy(bytes, unpacked_->take(sizeof field).data(), sizeof field));
      packed_->append(static_cast<const char*>(bytes), sizeof field);
    } else if constexpr (wire::kIs<T, std::shared_ptr>) {
      auto copy = unpacks() ? typename T::element_type() : *field;
      carry(copy);
      if (unpacks()) field = std::make_shared<typename T::element_type>(std::move(copy));
    } else {
      size_t size = field.size();
      carry(size);
      field.resize(size);
      for (auto& item : field) carry(item);
    }
  }

  std::string* packed_ = nullptr;
  wire::Reader* unpacked_ = nullptr;
};

}  // namespace duelcast::client
