#include "lab/run/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <thread>

#include "guard/units.h"

namespace leash::lab {

FolderLocks::~FolderLocks() {
  for (const int descriptor : descriptors_) ::close(descriptor);
}

Result<> FolderLocks::take(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail("cannot make the folder {}: {}", folder.string(), error.message());
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return fail("cannot open {}: {}", folder.string(), std::strerror(errno));
  descriptors_.push_back(descriptor);
  // The processes of a run that was just killed take a moment to go.
  for (Duration waited{}; waited < 2s; waited += 20ms) {
    if (::flock(descriptor, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return {};
    std::this_thread::sleep_for(20ms);
  }
  return fail("another run is using {}: wait for it, or choose another folder", folder.string());
}

}  // namespace leash::lab
