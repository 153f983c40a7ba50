// Preloaded into a robot: a write of a batch that holds the value 0.7 takes a second longer.
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int file, const void* bytes, size_t size) {
  if (memmem(bytes, size, "\x60\x66\x66\xe6\x3f", 5) != NULL) sleep(1);
  return syscall(SYS_write, file, bytes, size);
}
