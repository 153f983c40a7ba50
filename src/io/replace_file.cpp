#include "io/replace_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <set>

#include "io/disk/descriptor.h"

namespace leash::io {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraftEnding = ".draft-XXXXXX";

// A service must still be able to read a file that root has just changed for it.
bool keep_access(int fd, const fs::path& old_file, Readers readers) {
  if (readers == Readers::kEveryone) return fchmod(fd, 0644) == 0;
  if (readers == Readers::kGroup) return fchmod(fd, 0640) == 0;
  struct stat old {};
  if (stat(old_file.c_str(), &old) != 0) return true;
  return fchown(fd, old.st_uid, old.st_gid) == 0 && fchmod(fd, old.st_mode & 0660) == 0;
}

}  // namespace

Result<> replace_file(const fs::path& given, std::string_view text, Readers readers) {
  const auto failure = [&](std::string_view why) {
    return fail("{}: cannot write it: {}", given.string(), why);
  };
  std::error_code error;
  const fs::path path = fs::weakly_canonical(fs::absolute(given, error), error);
  if (error) return failure(error.message());
  if (fs::exists(path, error) && !fs::is_regular_file(path, error)) return failure("not a file");
  std::string draft = path.string().append(kDraftEnding);
  const Descriptor file(mkostemp(draft.data(), O_CLOEXEC));
  if (!file.is_open()) return failure(std::strerror(errno));
  std::string_view left = text;
  if (file.write(left) && keep_access(file.number(), path, readers) && fsync(file.number()) == 0 &&
      rename(draft.c_str(), path.c_str()) == 0) {
    return sync_folder(path.parent_path());
  }
  const int cause = errno;
  unlink(draft.c_str());
  // Under a new owner, the service that reads the file might be shut out.
  if (struct stat old{}; cause == EPERM && stat(path.c_str(), &old) == 0 && old.st_uid != geteuid())
    return failure(fmt::format("only root and its owner, user {}, can replace it", old.st_uid));
  return failure(std::strerror(cause));
}

void remove_drafts(const std::vector<fs::path>& files) {
  std::error_code error;
  std::map<fs::path, std::set<std::string>> beginnings;  // By folder.
  for (const fs::path& given : files) {
    const fs::path path = fs::weakly_canonical(fs::absolute(given, error), error);
    beginnings[path.parent_path()].insert(
        path.filename().string().append(kDraftEnding, 0, kDraftEnding.find('X')));
  }
  for (const auto& [folder, wanted] : beginnings) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
      const std::string name = entry.path().filename();
      const std::size_t random = kDraftEnding.size() - kDraftEnding.find('X');
      if (wanted.contains(name.substr(0, name.size() - random))) fs::remove(entry, error);
    }
  }
}

}  // namespace leash::io
