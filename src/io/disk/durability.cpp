#include "io/disk/durability.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <cerrno>
#include <fstream>
#include <string>
#include <system_error>

namespace leash::io {
namespace {

namespace fs = std::filesystem;

Result<> check_device(const fs::path& in_sysfs, const fs::path& folder) {
  std::error_code no_such;  // Many file systems are on no one block device.
  fs::path device = fs::canonical(in_sysfs, no_such);
  if (no_such) return {};
  if (fs::exists(device / "partition", no_such)) device = device.parent_path();
  const std::string name = device.filename();
  if (name.starts_with("zram") || name.starts_with("ram")) {
    return fail("{} is on {}, which is in memory", folder.string(), name);
  }
  if (std::string file; std::getline(std::ifstream(device / "loop/backing_file"), file)) {
    // Seen from a container, that path may name nothing, or something else.
    if (fs::is_regular_file(file, no_such)) return check_durable(file);
  }
  for (const fs::directory_entry& below : fs::directory_iterator(device / "slaves", no_such)) {
    if (Result<> durable = check_device(below, folder); !durable) return durable;
  }
  return {};
}

}  // namespace

Result<> check_durable(const fs::path& folder) {
  std::error_code error;
  fs::path nearest = fs::absolute(folder, error);
  while (nearest.has_relative_path() && !fs::exists(nearest, error))
    nearest = nearest.parent_path();
  struct statfs system {};
  struct stat file {};
  if (statfs(nearest.c_str(), &system) != 0 || stat(nearest.c_str(), &file) != 0) {
    return fail("cannot tell what {} is on: {}", folder.string(),
                std::generic_category().message(errno));
  }
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) {
    return fail("{} is in memory", folder.string());
  }
  // What lies under an overlay often cannot be seen from inside it.
  if (system.f_type == OVERLAYFS_SUPER_MAGIC) {
    return fail("{} is on an overlay, which may be in memory or end with its container",
                folder.string());
  }
  return check_device(fmt::format("/sys/dev/block/{}:{}", major(file.st_dev), minor(file.st_dev)),
                      folder);
}

}  // namespace leash::io
