// Memory that a process shares with the children that it forks.
#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <type_traits>
#include <utility>

#include "base/result.h"

namespace leash::lab {

// Zeros, unless it is a file's. A file also outlasts every process, and belongs on a tmpfs, where
// no write to memory can wait for a disk.
class SharedMemory {
 public:
  static Result<SharedMemory> anonymous(std::size_t bytes);
  // Fails if the file exists.
  static Result<SharedMemory> create(const std::filesystem::path& file, std::size_t bytes);
  // Fails unless the file has that size.
  static Result<SharedMemory> reopen(const std::filesystem::path& file, std::size_t bytes);

  // The next `count` items. They must hold no pointers, and are never destroyed.
  template <typename T>
  T* carve(std::size_t count) {
    static_assert(std::is_trivially_destructible_v<T> && alignof(T) == alignof(std::size_t));
    return reinterpret_cast<T*>(bytes_.get() + std::exchange(carved_, carved_ + count * sizeof(T)));
  }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(std::byte* start) const;
  };

  SharedMemory(std::byte* start, std::size_t bytes) : bytes_(start, Unmap{bytes}) {}
  static Result<SharedMemory> map(int file, std::size_t bytes);

  std::unique_ptr<std::byte, Unmap> bytes_;
  std::size_t carved_ = 0;
};

}  // namespace leash::lab
