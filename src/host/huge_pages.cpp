#include "host/huge_pages.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

namespace leash::host {

void prefer_huge_pages() {
  constexpr int kStepBytes = 256 << 20;
  constexpr int kLargestFromHeap = 32 << 20;
  char* const start = static_cast<char*>(sbrk(0));
  mallopt(M_TOP_PAD, kStepBytes);
  mallopt(M_MMAP_THRESHOLD, kLargestFromHeap);
  void* volatile forces_the_step = std::malloc(kLargestFromHeap / 2);
  std::free(forces_the_step);
  madvise(start, static_cast<char*>(sbrk(0)) - start, MADV_HUGEPAGE);
}

}  // namespace leash::host
