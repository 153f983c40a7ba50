#include "io/disk/posix_disk.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <optional>
#include <tuple>

#include "base/try.h"
#include "io/disk/descriptor.h"
#include "io/disk/durability.h"

namespace leash::io {
namespace {

namespace fs = std::filesystem;

// Whether `path` still leads to this file, and it holds that much.
bool is_at(const Descriptor& file, const fs::path& path, off_t bytes = 0) {
  struct stat mine {};
  struct stat named {};
  return ::fstat(file.number(), &mine) == 0 && ::stat(path.c_str(), &named) == 0 &&
         mine.st_dev == named.st_dev && mine.st_ino == named.st_ino && mine.st_size >= bytes;
}

Result<> make_folder(const fs::path& path, mode_t mode) {
  const fs::path parent = path.parent_path();
  if (::access(path.c_str(), F_OK) != 0) {
    TRY(make_folder(parent, 0755));
    if (::mkdir(path.c_str(), mode) != 0 && errno != EEXIST) return cannot("make the folder", path);
  }
  // Even if the folder was there: whoever made it may have been killed before this line.
  return ::access(parent.c_str(), W_OK) == 0 ? sync_folder(parent) : Result<>();
}

// The descriptor holds the writer's lock.
Result<Descriptor> take_folder(const fs::path& path) {
  TRY(make_folder(path, 0750));
  Descriptor open(path, O_RDONLY | O_DIRECTORY);
  if (!open.is_open()) return cannot("open the folder", path);
  open.keep_from_children();
  if (::flock(open.number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return cannot("lock", path);
    return fail("{} already has a writer: stop that one, or use another folder", path.string());
  }
  // The last writer may have been killed between a rename and its sync.
  return sync_folder(path).map([&] { return std::move(open); });
}

class PosixFile final : public File {
 public:
  PosixFile(fs::path path, Descriptor file)
      : path_(std::move(path)),
        file_(std::move(file)),
        written_(::lseek(file_.number(), 0, SEEK_END)) {
    file_.keep_from_children();
    struct flock sign {
      .l_type = F_WRLCK
    };  // Only for readers to see. It covers all that has yet to be synced.
    ::fcntl(file_.number(), F_OFD_SETLK, &sign);
  }
  ~PosixFile() override {
    if (reserved_ && check_in_place()) {
      [[maybe_unused]] const int zeros_stay_if_it_fails = ::ftruncate(file_.number(), written_);
    }
    // Whoever reads the file next should see the disk's bytes and not the cache's. They differ
    // after a failed sync, which leaves its pages cached as if they had been written.
    ::posix_fadvise(file_.number(), 0, 0, POSIX_FADV_DONTNEED);
  }

  Result<> append(std::string_view bytes) override {
    // A write would hide that the file had been cut short, by filling the hole with zeros.
    TRY(check_in_place());
    const std::size_t size = bytes.size();
    const bool whole = file_.write(bytes);
    written_ += static_cast<off_t>(size - bytes.size());
    if (!whole) return cannot("write", path_);
    write_zeros_ahead();
    return {};
  }

  Result<> sync() override {
    if (TEMP_FAILURE_RETRY(::fdatasync(file_.number())) != 0) return cannot("sync", path_);
    struct flock synced {
      .l_type = F_UNLCK, .l_len = written_
    };
    if (written_ > 0) ::fcntl(file_.number(), F_OFD_SETLK, &synced);
    return check_in_place();
  }

  // fdatasync() must also commit a new size, which takes a second flush, so FALLOC_FL_KEEP_SIZE
  // would not help. Nor would posix_fallocate(), which writes where it cannot allocate.
  void reserve(std::uint64_t bytes) override {
    if (!check_in_place()) return;
    reserved_ = true;
    const auto size = static_cast<off_t>(bytes);
    if (::fallocate(file_.number(), 0, 0, size) == 0) allocated_ = size;
  }

 private:
  // The first write to each allocated block costs a commit of the journal. This takes eight blocks
  // at once, which is still too little to hold up a sync.
  void write_zeros_ahead() {
    static constexpr std::array<char, 32 << 10> kZeros{};
    if (written_ <= zeroed_ || written_ >= allocated_) return;
    const off_t bytes =
        std::min<off_t>(std::ssize(kZeros) - written_ % std::ssize(kZeros), allocated_ - written_);
    if (::pwrite(file_.number(), kZeros.data(), bytes, written_) > 0) zeroed_ = written_ + bytes;
  }

  [[nodiscard]] Result<> check_in_place() const {
    if (is_at(file_, path_, written_)) return {};
    return fail("{} was removed, moved or cut short while it was being written", path_.string());
  }

  fs::path path_;
  Descriptor file_;
  off_t written_;
  off_t zeroed_ = 0;
  off_t allocated_ = 0;
  bool reserved_ = false;
};

class PosixDisk final : public Disk {
 public:
  PosixDisk(fs::path folder, std::optional<Descriptor> lock)
      : folder_(std::move(folder)), volume_(folder_), lock_(std::move(lock)) {}

  Result<std::unique_ptr<File>> create(const std::string& name) override {
    TRY(hold_folder());
    const fs::path path = folder_ / name;
    Descriptor file(path, O_WRONLY | O_CREAT | O_EXCL);
    if (!file.is_open()) return cannot("create", path);
    TRY(sync_folder(folder_));
    return std::make_unique<PosixFile>(path, std::move(file));
  }

  Result<std::unique_ptr<File>> extend(const std::string& name) override {
    const fs::path path = folder_ / name;
    Descriptor file(path, O_WRONLY);
    if (!file.is_open()) return cannot("open", path);
    return std::make_unique<PosixFile>(path, std::move(file));
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    std::error_code error;
    fs::rename(folder_ / from, folder_ / to, error);
    if (error) return cannot("rename", folder_ / from, error);
    return sync_folder(folder_);
  }

  Result<> remove(const std::string& name) override {
    std::error_code error;
    fs::remove(folder_ / name, error);
    if (error && error != std::errc::not_a_directory)
      return cannot("remove", folder_ / name, error);
    return {};
  }

  Result<> settle(const std::string& name) override {
    TRY(hold_folder());
    const fs::path path = folder_ / name;
    if (const Descriptor file(path, O_RDONLY); file.is_open()) {
      if (TEMP_FAILURE_RETRY(::fsync(file.number())) != 0) return cannot("sync", path);
      ::posix_fadvise(file.number(), 0, 0, POSIX_FADV_DONTNEED);
    } else if (errno != ENOENT) {
      return cannot("open", path);
    }
    return sync_folder(folder_);
  }

  Result<std::vector<FileInfo>> list() override {
    TRY(hold_folder());
    std::vector<FileInfo> files;
    std::error_code error;
    for (fs::directory_iterator entry(folder_, error), end; entry != end; entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (const auto bytes = TRY(size_of(name))) files.push_back({name, *bytes});
    }
    if (error) return cannot("list", folder_, error);
    std::sort(files.begin(), files.end(),
              [](const FileInfo& a, const FileInfo& b) { return a.name < b.name; });
    return files;
  }

  Result<std::optional<std::uint64_t>> size_of(const std::string& name) override {
    const fs::path path = folder_ / name;
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0 && errno != ENOENT) return cannot("measure", path);
    if (!S_ISREG(status.st_mode)) return std::nullopt;
    return status.st_size;
  }

  Result<std::string> read(const std::string& name, std::uint64_t offset,
                           std::size_t bytes) override {
    const fs::path path = folder_ / name;
    const Descriptor file(path, O_RDONLY);
    if (!file.is_open()) return cannot("open", path);
    std::string content(bytes, '\0');
    std::size_t filled = 0;
    while (filled < bytes) {
      const ssize_t got = TEMP_FAILURE_RETRY(::pread(
          file.number(), &content[filled], bytes - filled, static_cast<off_t>(offset + filled)));
      if (got < 0) return cannot("read", path);
      if (got == 0) break;
      filled += got;
    }
    content.resize(filled);
    return content;
  }

  Result<std::uint64_t> free_bytes() override {
    std::error_code error;
    const fs::space_info space = fs::space(folder_, error);
    if (error) return cannot("measure", folder_, error);
    return space.available;
  }

  bool being_written(const std::string& name) override { return unsynced_from(name).has_value(); }

  std::optional<std::uint64_t> unsynced_from(const std::string& name) override {
    const Descriptor file(folder_ / name, O_RDONLY);
    struct flock sign {
      .l_type = F_RDLCK
    };
    if (::fcntl(file.number(), F_OFD_GETLK, &sign) != 0 || sign.l_type == F_UNLCK) return {};
    return sign.l_start;
  }

  void jot(const std::string& name, std::string_view bytes) override {
    std::ignore = Descriptor(folder_ / name, O_WRONLY | O_CREAT).write(bytes);
  }

 private:
  Result<> hold_folder() {
    const std::lock_guard guard(mutex_);
    if (!lock_ || is_at(*lock_, folder_)) return {};
    TRY(volume_.check_mounted());
    return take_folder(folder_).map([&](Descriptor lock) { lock_.emplace(std::move(lock)); });
  }

  fs::path folder_;
  Volume volume_;
  std::mutex mutex_;
  std::optional<Descriptor> lock_;  // A writer's.
};

}  // namespace

void close_to_others(const fs::path& path) {
  std::error_code error;
  if ((fs::status(path, error).permissions() & fs::perms::others_all) == fs::perms::none) return;
  fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, error);
}

Result<std::unique_ptr<Disk>> open_disk(const fs::path& folder) {
  const Descriptor open(folder, O_RDONLY | O_DIRECTORY);
  if (!open.is_open()) return cannot("open the folder", folder);
  return std::make_unique<PosixDisk>(folder, std::nullopt);
}

Result<std::unique_ptr<Disk>> make_disk(const fs::path& folder) {
  std::error_code error;
  fs::path path = fs::absolute(folder, error);
  if (error) return cannot("find", folder, error);
  if (!path.has_filename()) path = path.parent_path();
  Descriptor lock = TRY(take_folder(path));
  if (::faccessat(AT_FDCWD, path.c_str(), W_OK | X_OK, AT_EACCESS) != 0) {
    const bool denied = errno == EACCES;
    const Error why = cannot("write in", path).value();
    return fail("{}{}", why.message, denied ? "; give it to this user with `chown -R`" : "");
  }
  return std::make_unique<PosixDisk>(path, std::move(lock));
}

}  // namespace leash::io
