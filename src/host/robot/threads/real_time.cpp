#include "host/robot/threads/real_time.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <future>
#include <span>
#include <system_error>
#include <utility>

namespace leash::host {
namespace {

// A program that has called mlockall(MCL_FUTURE) would lose that to another call.
bool locks_new_mappings() {
  void* page = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const bool locked = msync(page, 1, MS_INVALIDATE) != 0 && errno == EBUSY;
  munmap(page, 1);
  return locked;
}

// For dl_iterate_phdr, which lists the program first. That is where a base's code usually is.
struct Locking {
  bool is_program = true;
  int error = 0;
};

int lock_code(dl_phdr_info* file, std::size_t /*size*/, void* data) {
  Locking& locking = *static_cast<Locking*>(data);
  const bool is_program = std::exchange(locking.is_program, false);
  const auto own = reinterpret_cast<std::uintptr_t>(&locks_new_mappings);
  for (const ElfW(Phdr) & segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    const std::uintptr_t start = file->dlpi_addr + segment.p_vaddr;
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    if (!is_program && own - start >= segment.p_memsz) continue;
    const std::uintptr_t offset = start % getpagesize();
    void* page = reinterpret_cast<void*>(start - offset);  // NOLINT(performance-no-int-to-ptr)
    // Code that may not be locked is still read in.
    madvise(page, offset + segment.p_memsz, MADV_POPULATE_READ);
    if (mlock(page, offset + segment.p_memsz) != 0) locking.error = errno;
  }
  return 0;
}

}  // namespace

bool may_run_urgently() {
  return std::async(std::launch::async, [] { return run_urgently(pthread_self()); }).get();
}

Result<> lock_memory() {
  Locking locking;
  if (!locks_new_mappings() && mlockall(MCL_CURRENT | MCL_ONFAULT) != 0) locking.error = errno;
  dl_iterate_phdr(lock_code, &locking);
  if (locking.error == 0) return {};
  return fail(
      "the motor loop's memory cannot be locked ({}), so a computer that is short of memory can "
      "make it miss ticks; allow it with LimitMEMLOCK=infinity or `ulimit -l unlimited`",
      std::generic_category().message(locking.error));
}

}  // namespace leash::host
