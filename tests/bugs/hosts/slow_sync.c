// Makes each sync of a file take as many microseconds more as the file that SLOW_SYNC names has bytes.
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  struct stat delay;
  if (stat(getenv("SLOW_SYNC"), &delay) == 0) usleep(delay.st_size);
  return syscall(SYS_fdatasync, descriptor);
}
