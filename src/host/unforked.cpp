#include "host/unforked.h"

#include <sys/mman.h>

#include <cstring>
#include <new>
#include <system_error>
#include <utility>

namespace leash::host {
namespace {

constexpr std::size_t kStackBytes = 8 << 20;
constexpr std::size_t kGuardBytes = 64 << 10;

void* map_unforked(std::size_t bytes) {
  void* const start =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  // Not MADV_DONTFORK: in the child, the C library still writes to its list of threads.
  madvise(start, bytes, MADV_WIPEONFORK);
  return start;
}

}  // namespace

// The first use of a page would wait for a fork too.
// NOLINTNEXTLINE(misc-new-delete-overloads,cert-dcl54-cpp): the sized one is its pair.
void* Unforked::operator new(std::size_t bytes) {
  return std::memset(map_unforked(bytes), 0, bytes);
}

void Unforked::operator delete(void* start, std::size_t bytes) { munmap(start, bytes); }

// The thread's descriptor is on its stack too, and each sleep writes to that.
UnforkedThread::UnforkedThread(std::function<void(const std::stop_token&)> work)
    : work_(std::move(work)), stack_(map_unforked(kStackBytes)) {
  mprotect(stack_, kGuardBytes, PROT_NONE);
  madvise(stack_, kStackBytes, MADV_NOHUGEPAGE);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, static_cast<char*>(stack_) + kGuardBytes,
                        kStackBytes - kGuardBytes);
  const auto run = [](void* self) noexcept -> void* {
    const auto& thread = *static_cast<const UnforkedThread*>(self);
    thread.work_(thread.stop_.get_token());
    return nullptr;
  };
  const int error = pthread_create(&thread_, &attributes, run, this);
  pthread_attr_destroy(&attributes);
  if (error == 0) return;
  Unforked::operator delete(stack_, kStackBytes);
  throw std::system_error(error, std::generic_category(), "cannot start a thread");
}

UnforkedThread::~UnforkedThread() {
  stop_.request_stop();
  pthread_join(thread_, nullptr);
  Unforked::operator delete(stack_, kStackBytes);
}

}  // namespace leash::host
