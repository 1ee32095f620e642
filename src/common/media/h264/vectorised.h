// At -O2, g++ leaves most loops without SIMD. This marks a function whose loops over pixels need it.
#pragma once

#ifdef __clang__
#define VECTORISED
#else
#define VECTORISED [[gnu::optimize("vect-cost-model=dynamic"), gnu::noinline]]
#endif
