/* Preloaded, it shows a process the wall clock plus the nanoseconds in the file STEP_FILE. As with
   a real step back, a wait for an absolute wall time goes on until the stepped clock shows that
   time. Other clocks are untouched. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static volatile int64_t none, *step = &none;
static int (*real_gettime)(clockid_t, struct timespec*);
static int (*real_wait)(pthread_cond_t*, pthread_mutex_t*, const struct timespec*);

__attribute__((constructor)) static void start(void) {
  real_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_wait = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (!real_wait) real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  step = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("STEP_FILE"), O_RDONLY), 0);
}

static struct timespec plus(struct timespec t, int64_t ns) {
  ns += t.tv_sec * 1000000000LL + t.tv_nsec;
  return (struct timespec){ns / 1000000000, ns % 1000000000};
}

int clock_gettime(clockid_t id, struct timespec* t) {
  if (!real_gettime) start();
  const int result = real_gettime(id, t);
  if (id == CLOCK_REALTIME) *t = plus(*t, *step);
  return result;
}

int pthread_cond_timedwait(pthread_cond_t* cond, pthread_mutex_t* mutex,
                           const struct timespec* until) {
  if (!real_wait) start();
  if (until->tv_sec < 1000000000 || until->tv_sec > 8000000000)
    return real_wait(cond, mutex, until);
  for (;;) {
    const int64_t before = *step;
    const struct timespec real = plus(*until, -before);
    const int result = real_wait(cond, mutex, &real);
    if (result != ETIMEDOUT || *step >= before) return result;
  }
}
