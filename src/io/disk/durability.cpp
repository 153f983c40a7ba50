#include "io/disk/durability.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cerrno>
#include <cstdint>
#include <fstream>
#include <sstream>
#include <string>
#include <system_error>
#include <utility>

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
    if (file.ends_with(" (deleted)")) {
      return fail("{} is on {}, whose file has been deleted", folder.string(), name);
    }
    // Seen from a container, that path may name nothing, or something else.
    if (fs::is_regular_file(file, no_such)) {
      return check_durable(file).map_error([&](const Error& why) {
        return Error{
            fmt::format("{} is on {}, and its file {}", folder.string(), name, why.message)};
      });
    }
  }
  for (const fs::directory_entry& below : fs::directory_iterator(device / "slaves", no_such)) {
    if (Result<> durable = check_device(below, folder); !durable) return durable;
  }
  return {};
}

struct Mount {
  std::string type;
  std::string source;
};

Mount find_mount(std::uint64_t id) {
  std::ifstream table("/proc/self/mountinfo");
  Mount mount;
  for (std::string line; std::getline(table, line);) {
    if (!line.starts_with(fmt::format("{} ", id))) continue;
    std::istringstream(line.substr(line.find(" - ") + 3)) >> mount.type >> mount.source;
  }
  return mount;
}

// Of the path, or else of its nearest parent that is there.
std::uint64_t device_of(fs::path path) {
  struct stat status {};
  while (::stat(path.c_str(), &status) != 0 && path.has_relative_path()) path = path.parent_path();
  return status.st_dev;
}

bool is_mount_point(const fs::path& path) {
  return !path.has_relative_path() || device_of(path) != device_of(path.parent_path());
}

}  // namespace

Volume::Volume(const fs::path& folder) : folder_(folder), device_(device_of(folder)) {
  std::error_code gone;
  mount_point_ = fs::weakly_canonical(fs::absolute(folder, gone), gone);
  while (!is_mount_point(mount_point_)) mount_point_ = mount_point_.parent_path();
}

Result<> Volume::check_mounted() const {
  if (!is_mount_point(mount_point_)) {
    return fail("the disk of {} is gone; mount it at {} again", folder_.string(),
                mount_point_.string());
  }
  return device_of(folder_) == device_ ? Result<>() : check_durable(folder_);
}

Result<> check_durable(const fs::path& folder) {
  std::error_code error;
  fs::path nearest;
  // As it would be made: a `..` can lead from a part that is missing to one that is there.
  for (const fs::path& part : fs::absolute(folder, error)) {
    nearest /= part;
    if (fs::path real = fs::weakly_canonical(nearest, error); !error) nearest = std::move(real);
  }
  while (nearest.has_relative_path() && !fs::exists(nearest, error))
    nearest = nearest.parent_path();
  struct statfs system {};
  struct statx file {};
  if (statfs(nearest.c_str(), &system) != 0 ||
      statx(AT_FDCWD, nearest.c_str(), 0, STATX_MNT_ID, &file) != 0) {
    return fail("cannot tell what {} is on: {}", folder.string(),
                std::generic_category().message(errno));
  }
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) {
    return fail("{} is in memory", folder.string());
  }
  const Mount mount = find_mount(file.stx_mnt_id);
  // What lies under an overlay often cannot be seen from inside it.
  if (system.f_type == OVERLAYFS_SUPER_MAGIC || mount.type == "fuse.fuse-overlayfs") {
    return fail("{} is on an overlay, which may be in memory or end with its container",
                folder.string());
  }
  // The files of btrfs show a device that does not exist.
  const fs::path device =
      file.stx_dev_major == 0 && mount.source.starts_with("/dev/")
          ? "/sys/class/block" / fs::weakly_canonical(mount.source, error).filename()
          : fs::path(fmt::format("/sys/dev/block/{}:{}", file.stx_dev_major, file.stx_dev_minor));
  return check_device(device, folder);
}

}  // namespace leash::io
