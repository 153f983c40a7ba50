#include "lab/run/shared.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace leash::lab {

void SharedMemory::Unmap::operator()(std::byte* start) const { ::munmap(start, bytes); }

Result<SharedMemory> SharedMemory::map(int file, std::size_t bytes) {
  const int flags = file < 0 ? MAP_SHARED | MAP_ANONYMOUS : MAP_SHARED;
  void* start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, file, 0);
  const int why = errno;
  if (file >= 0) ::close(file);
  if (start == MAP_FAILED) return fail("cannot map {} bytes: {}", bytes, std::strerror(why));
  return SharedMemory(static_cast<std::byte*>(start), bytes);
}

Result<SharedMemory> SharedMemory::anonymous(std::size_t bytes) { return map(-1, bytes); }

Result<SharedMemory> SharedMemory::create(const std::filesystem::path& file, std::size_t bytes) {
  const int made = ::open(file.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (made < 0) {
    return fail("cannot create {}: {}. If a run left it, remove it, or pass --rejoin",
                file.string(), std::strerror(errno));
  }
  if (const int why = ::posix_fallocate(made, 0, static_cast<off_t>(bytes)); why != 0) {
    ::close(made);
    ::unlink(file.c_str());
    return fail("cannot make room for {}: {}", file.string(), std::strerror(why));
  }
  return map(made, bytes);
}

Result<SharedMemory> SharedMemory::reopen(const std::filesystem::path& file, std::size_t bytes) {
  std::error_code unreadable;
  const bool fits = std::filesystem::file_size(file, unreadable) == bytes;
  const int opened = fits ? ::open(file.c_str(), O_RDWR | O_CLOEXEC) : -1;
  if (opened < 0) return fail("{} does not hold this machine's share of the run", file.string());
  return map(opened, bytes);
}

}  // namespace leash::lab
