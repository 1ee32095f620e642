// A process with thousands of clients finds each one gone from the cache when its turn comes. These load the
// next few while the one before is in a system call.
#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace duelcast {

// Starts to load these bytes. It never faults, whatever the address.
inline void prefetch(uintptr_t from, size_t bytes) {
  constexpr uintptr_t kLine = 64;
  for (uintptr_t line = from - from % kLine; line < from + bytes; line += kLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
    // g++ would otherwise drop the loop as having no effect.
    asm volatile("");
  }
}

inline void prefetch(const void* from, size_t bytes) { prefetch(reinterpret_cast<uintptr_t>(from), bytes); }

// Not for pointers: Boost's hash tables would find it in place of their own, and load nothing.
template <class Object>
  requires std::is_class_v<Object>
void prefetch(const Object& object) {
  prefetch(&object, sizeof object);
}

// For the object that `part` lies in, where its type is not known.
inline void prefetch_around(const void* part, size_t before, size_t after) {
  prefetch(reinterpret_cast<uintptr_t>(part) - before, before + after);
}

// An object whose turn comes soon, and which is itself loaded already.
class Prefetching {
 public:
  // `near` asks for what it points to. `far` comes a turn later, and asks for what that points to.
  enum class Reach : uint8_t { near, far };
  virtual void prefetch_parts(Reach reach) const = 0;

 protected:
  ~Prefetching() = default;
};

}  // namespace duelcast
