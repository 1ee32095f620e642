#ifdef __SANITIZE_ADDRESS__

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>

// The linker puts this in the place of the sanitizers' test of whether memory can be read. Theirs opens a
// pipe, and ends a process that is in a sandbox or has run out of descriptors.
bool is_readable(uintptr_t begin, uintptr_t size) asm("__wrap__ZN11__sanitizer23IsAccessibleMemoryRangeEmm");

bool is_readable(uintptr_t begin, uintptr_t size) {
  const int callers_error = errno;
  const uintptr_t into_page = begin % getpagesize();
  const bool readable =
      madvise(reinterpret_cast<void*>(begin - into_page), into_page + size, MADV_POPULATE_READ) == 0;
  errno = callers_error;
  return readable;
}

#endif
