// Memory that a process shares with the children that it forks.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <memory>
#include <new>
#include <type_traits>

namespace leash::lab {

template <typename T>
class Shared {
  static_assert(std::is_trivially_destructible_v<T>, "it must hold no heap memory");

 public:
  // An array in which item i is make(i).
  template <typename Make>
  Shared(std::size_t count, const Make& make) : items_(nullptr, Unmap{count * sizeof(T) + 1}) {
    void* memory = mmap(nullptr, items_.get_deleter().bytes, PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    items_.reset(static_cast<T*>(memory));
    for (std::size_t i = 0; i < count; ++i) new (&items_[i]) T(make(i));
  }
  explicit Shared(std::size_t count) : Shared(count, [](std::size_t) { return T(); }) {}

  T& operator[](std::size_t index) const { return items_[index]; }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(T* items) const { munmap(items, bytes); }
  };
  std::unique_ptr<T[], Unmap> items_;
};

}  // namespace leash::lab
