#include "io/replace_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace leash::io {
namespace {

namespace fs = std::filesystem;

bool sync_folder_of(const fs::path& file) {
  const int fd = open(file.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd < 0) return false;
  const bool synced = fsync(fd) == 0;
  close(fd);
  return synced;
}

bool fill(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(fd, text.data(), text.size());
    if (written < 0) return false;
    text.remove_prefix(written);
  }
  return true;
}

// A service must still be able to read a file that root has just changed for it.
bool keep_access(int fd, const fs::path& old_file, Readers readers) {
  if (readers == Readers::kEveryone) return fchmod(fd, 0644) == 0;
  struct stat old {};
  if (stat(old_file.c_str(), &old) != 0) return true;
  return fchown(fd, old.st_uid, old.st_gid) == 0 && fchmod(fd, old.st_mode & 0660) == 0;
}

}  // namespace

Result<> replace_file(const fs::path& given, std::string_view text, Readers readers,
                      Durability durability) {
  const auto failure = [&](std::string_view why) {
    return fail("{}: cannot write it: {}", given.string(), why);
  };
  std::error_code error;
  const fs::path path = fs::weakly_canonical(fs::absolute(given, error), error);
  if (error) return failure(error.message());
  if (fs::exists(path, error) && !fs::is_regular_file(path, error)) return failure("not a file");
  std::string draft = path.string() + ".XXXXXX";
  const int fd = mkostemp(draft.data(), O_CLOEXEC);
  if (fd < 0) return failure(std::strerror(errno));
  const bool throwaway = durability == Durability::kThrowaway;
  const bool done = fill(fd, text) && keep_access(fd, path, readers) &&
                    (throwaway || fsync(fd) == 0) && rename(draft.c_str(), path.c_str()) == 0 &&
                    (throwaway || sync_folder_of(path));
  const int cause = errno;
  close(fd);
  if (done) return {};
  unlink(draft.c_str());
  return failure(std::strerror(cause));
}

}  // namespace leash::io
