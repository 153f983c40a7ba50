// Memory that a process shares with the children that it forks.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <new>
#include <type_traits>
#include <utility>

namespace leash::lab {

template <typename T>
class Shared {
  static_assert(std::is_trivially_destructible_v<T>, "it must hold no heap memory");

 public:
  template <typename... Args>
  explicit Shared(std::in_place_t, Args&&... args) {
    void* memory =
        mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    value_.reset(new (memory) T(std::forward<Args>(args)...));
  }

  T& operator*() const { return *value_; }
  T* operator->() const { return value_.get(); }

 private:
  struct Unmap {
    void operator()(T* value) const { munmap(value, sizeof(T)); }
  };
  std::unique_ptr<T, Unmap> value_;
};

}  // namespace leash::lab
