// Preloaded into a robot. Opening a key waits, for up to 30 s, while there is a file "hung".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void stall(const char* path) {
  const char* end = strrchr(path, '.');
  if (end == NULL || strcmp(end, ".key") != 0 || access("hung", F_OK) != 0) return;
  mkdir("reading", 0700);
  for (int i = 0; i < 3000 && access("hung", F_OK) == 0; ++i) usleep(10000);
}

int open(const char* path, int flags, int mode) {
  stall(path);
  return ((int (*)(const char*, int, int))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}

FILE* fopen64(const char* path, const char* mode) {
  stall(path);
  return ((FILE * (*)(const char*, const char*)) dlsym(RTLD_NEXT, "fopen64"))(path, mode);
}
