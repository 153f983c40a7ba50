// An open file, folder or socket of the kernel's, which is closed with this.
#pragma once

#include <fcntl.h>

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace leash::io {

// Like "cannot open /a/b: Permission denied".
tl::unexpected<Error> cannot(std::string_view action, const std::filesystem::path& path,
                             std::error_code why = {errno, std::generic_category()});

// While the result lives, no forked child has that file or socket open. Whoever opened it may close
// it at any time, and another use of its number is then left alone.
[[nodiscard]] std::shared_ptr<const void> keep_from_children(int number);
// It grows with each fork of this process.
std::uint64_t count_forks();

// Opens /dev/null as each of standard input, output and error that is closed. Otherwise a port or a
// log would get that number, and the console's lines with it.
void fill_standard_descriptors();

// Lets this process open as many descriptors as its hard limit allows, and returns that number.
std::size_t allow_most_descriptors();

// A call that fails leaves the cause in errno.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(const std::filesystem::path& path, int flags, mode_t mode = 0640)
      : number_(::open(path.c_str(), flags | O_CLOEXEC, mode)) {}
  Descriptor(Descriptor&& other) noexcept
      : number_(std::exchange(other.number_, -1)), kept_(std::move(other.kept_)) {}
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor();

  [[nodiscard]] bool is_open() const { return number_ >= 0; }
  [[nodiscard]] int number() const { return number_; }

  // For one that holds a lock, which a forked child's copy would keep after this process let go.
  void keep_from_children();

  // Takes off `bytes` what it has written, which is all unless it fails.
  [[nodiscard]] bool write(std::string_view& bytes) const;
  // Shared with forked children, and valid after the close. Zeros, if it is not open. Null on
  // failure.
  [[nodiscard]] std::shared_ptr<char> map(std::size_t bytes, int protection) const;

 private:
  int number_;
  std::shared_ptr<const void> kept_;
};

// Syncing a file does not sync its name, which belongs to the folder.
Result<> sync_folder(const std::filesystem::path& path);

}  // namespace leash::io
