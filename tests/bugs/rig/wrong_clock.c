// Preloaded, it moves the wall clock by CLOCK_OFF seconds, and the boot clock by BOOT_CLOCK_OFF if that is set.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec*);
static long off, boot_off;

int clock_gettime(clockid_t id, struct timespec* time) {
  if (!real) {
    off = atol(getenv("CLOCK_OFF"));
    if (getenv("BOOT_CLOCK_OFF")) boot_off = atol(getenv("BOOT_CLOCK_OFF"));
    real = dlsym(RTLD_NEXT, "clock_gettime");
  }
  const int result = real(id, time);
  if (id == CLOCK_REALTIME) time->tv_sec += off;
  if (id == CLOCK_BOOTTIME) time->tv_sec += boot_off;
  return result;
}
