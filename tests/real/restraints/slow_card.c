// Preloaded into a robot. A sync takes 200 ms while there is a file "slow", waits while there is
// one "hung", and fails while there is one "failed".
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int file) {
  if (access("slow", F_OK) == 0) usleep(200000);
  while (access("hung", F_OK) == 0) usleep(10000);
  if (access("failed", F_OK) != 0) return syscall(call, file);
  errno = EIO;
  return -1;
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
