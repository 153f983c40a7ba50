#include "host/robot/memory_lock.h"

#include <link.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstdint>
#include <span>
#include <system_error>

namespace leash::host {
namespace {

// A program that has called mlockall(MCL_FUTURE) would lose that to another call.
bool locks_new_mappings() {
  void* page = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const bool locked = msync(page, 1, MS_INVALIDATE) != 0 && errno == EBUSY;
  munmap(page, 1);
  return locked;
}

// For dl_iterate_phdr: 0 goes on to the next loaded file, and -1 is a failure.
int lock_if_own_code(dl_phdr_info* file, std::size_t /*size*/, void* /*data*/) {
  const auto own = reinterpret_cast<std::uintptr_t>(&locks_new_mappings);
  for (const ElfW(Phdr) & segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    const std::uintptr_t start = file->dlpi_addr + segment.p_vaddr;
    if (segment.p_type != PT_LOAD || own - start >= segment.p_memsz) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return mlock(reinterpret_cast<const void*>(start), segment.p_memsz) == 0 ? 1 : -1;
  }
  return 0;
}

}  // namespace

Result<> lock_memory() {
  if ((locks_new_mappings() || mlockall(MCL_CURRENT | MCL_ONFAULT) == 0) &&
      dl_iterate_phdr(lock_if_own_code, nullptr) >= 0) {
    return {};
  }
  return fail(
      "the motor loop's memory cannot be locked ({}), so a computer that is short of memory can "
      "make it miss ticks; allow it with LimitMEMLOCK=infinity or `ulimit -l unlimited`",
      std::generic_category().message(errno));
}

}  // namespace leash::host
