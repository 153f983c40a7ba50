#include "host/robot/threads/real_time.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdint>

#include "host/unforked.h"

namespace leash::host {
namespace {

bool is_locked(const void* address) {
  const auto offset = reinterpret_cast<std::uintptr_t>(address) % getpagesize();
  return msync(const_cast<char*>(static_cast<const char*>(address)) - offset, 1, MS_INVALIDATE) !=
         0;
}

TEST(MemoryLock, LocksTheStackAndTheCodeOrSaysWhyNot) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers turn mlock off";
#endif
  const int on_the_stack = 0;
  if (const Result<> locked = lock_memory()) {
    EXPECT_TRUE(is_locked(&on_the_stack));
    EXPECT_TRUE(is_locked(reinterpret_cast<const void*>(&lock_memory)));
    munlockall();
  } else {
    EXPECT_THAT(locked.error().message, testing::HasSubstr("LimitMEMLOCK"));
  }
}

TEST(Unforked, HasAllItsPagesFromTheStartSoThatNoFirstUseWaitsForAFork) {
  constexpr std::size_t kPages = 20;
  const std::size_t bytes = kPages * getpagesize();
  void* const start = Unforked::operator new(bytes);
  std::array<unsigned char, kPages> present{};
  EXPECT_EQ(mincore(start, bytes, present.data()), 0);
  for (const unsigned char page : present) EXPECT_EQ(page & 1, 1);
  Unforked::operator delete(start, bytes);
}

}  // namespace
}  // namespace leash::host
