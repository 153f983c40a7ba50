#include "io/disk/descriptor.h"

#include <pthread.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <list>
#include <mutex>
#include <optional>

namespace leash::io {
namespace {

using Inode = std::optional<std::pair<dev_t, ino_t>>;

Inode inode_of(int number) {
  struct stat status {};
  return ::fstat(number, &status) == 0 ? Inode({status.st_dev, status.st_ino}) : std::nullopt;
}

struct KeptDescriptors {
  std::mutex mutex;
  std::list<std::pair<int, Inode>> all;
  std::uint64_t forks = 0;
};

// Never destroyed, since a robot may outlive the statics.
KeptDescriptors& kept_descriptors() {
  static KeptDescriptors& kept = []() -> KeptDescriptors& {
    // The numbers stay in use, so that a child that closes one closes nothing else.
    const auto in_child = [] {
      const int nothing = ::open("/", O_PATH | O_CLOEXEC);
      for (const auto& [number, inode] : kept_descriptors().all) {
        if (inode && inode == inode_of(number)) ::dup3(nothing, number, O_CLOEXEC);
      }
      ::close(nothing);
      kept_descriptors().mutex.unlock();
    };
    const auto before = [] {
      kept_descriptors().mutex.lock();
      ++kept_descriptors().forks;
    };
    pthread_atfork(
        before, [] { kept_descriptors().mutex.unlock(); }, in_child);
    return *new KeptDescriptors;
  }();
  return kept;
}

}  // namespace

tl::unexpected<Error> cannot(std::string_view action, const std::filesystem::path& path,
                             std::error_code why) {
  const bool read_only = why == std::errc::read_only_file_system;
  return fail("cannot {} {}: {}{}", action, path.string(), why.message(),
              read_only ? "; Leash's systemd units may write only to their own folder in /var/lib, "
                          "so for another run `systemctl edit` on the unit and add the folder to "
                          "ReadWritePaths= under [Service]"
                        : "");
}

std::shared_ptr<const void> keep_from_children(int number) {
  KeptDescriptors& kept = kept_descriptors();
  const Inode inode = inode_of(number);
  const std::lock_guard lock(kept.mutex);
  const auto place = kept.all.emplace(kept.all.end(), number, inode);
  return {&*place, [&kept, place](const void*) {
            const std::lock_guard again(kept.mutex);
            kept.all.erase(place);
          }};
}

std::uint64_t count_forks() {
  const std::lock_guard lock(kept_descriptors().mutex);
  return kept_descriptors().forks;
}

void fill_standard_descriptors() {
  int number = 0;
  while (number >= 0 && number <= STDERR_FILENO) number = ::open("/dev/null", O_RDWR);
  if (number >= 0) ::close(number);
}

std::size_t allow_most_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlim_t before = std::exchange(limit.rlim_cur, limit.rlim_max);
  return ::setrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur : before;
}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  std::swap(number_, other.number_);
  std::swap(kept_, other.kept_);
  return *this;
}

Descriptor::~Descriptor() {
  // A child that has yet to run still has its copy.
  if (kept_) ::flock(number_, LOCK_UN);
  kept_.reset();
  if (is_open()) ::close(number_);
}

void Descriptor::keep_from_children() { kept_ = io::keep_from_children(number_); }

bool Descriptor::write(std::string_view& bytes) const {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(::write(number_, bytes.data(), bytes.size()));
    if (written < 0) return false;
    bytes.remove_prefix(written);
  }
  return true;
}

std::shared_ptr<char> Descriptor::map(std::size_t bytes, int protection) const {
  void* const start =
      ::mmap(nullptr, bytes, protection, MAP_SHARED | (is_open() ? 0 : MAP_ANONYMOUS), number_, 0);
  if (start == MAP_FAILED) return nullptr;
  return {static_cast<char*>(start), [bytes](char* mapped) { ::munmap(mapped, bytes); }};
}

Result<> sync_folder(const std::filesystem::path& path) {
  const Descriptor folder(path, O_RDONLY | O_DIRECTORY);
  if (folder.is_open() && TEMP_FAILURE_RETRY(::fsync(folder.number())) == 0) return {};
  return cannot("sync", path);
}

}  // namespace leash::io
