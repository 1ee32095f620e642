// Preloaded, it moves the wall clock by CLOCK_OFF seconds.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec*);
static long off;

int clock_gettime(clockid_t id, struct timespec* time) {
  if (!real) {
    off = atol(getenv("CLOCK_OFF"));
    real = dlsym(RTLD_NEXT, "clock_gettime");
  }
  const int result = real(id, time);
  if (id == CLOCK_REALTIME) time->tv_sec += off;
  return result;
}
