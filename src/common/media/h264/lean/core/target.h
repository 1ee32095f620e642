// What differs between the core's two builds. Each has a namespace of its own, so that the linker never takes
// one's function for the other's. Without AVX2, the SIMDe library stands in for its instructions.
#pragma once

#ifdef __AVX2__
#include <immintrin.h>
#define LEAN_CORE avx2
#define LEAN_INLINE [[gnu::always_inline]] inline
#else
#define SIMDE_ENABLE_NATIVE_ALIASES
#include <simde/x86/avx2.h>
#define LEAN_CORE portable
#define LEAN_INLINE inline
#endif
