// Preloaded into a node. While the file that SLOW_SYNCS names exists, each sync takes 40 ms more.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void linger(void) {
  const char *file = getenv("SLOW_SYNCS");
  if (file && access(file, F_OK) == 0) {
    usleep(40000);
  }
}

int fsync(int descriptor) {
  linger();
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  linger();
  return syscall(SYS_fdatasync, descriptor);
}
