#include "host/robot/log_loop.h"

#include <gtest/gtest.h>

#include "log/rig/flaky_disk.h"

namespace leash::host {
namespace {

TEST(LogLoop, ADiskThatCannotBeMeasuredIsNotCalledFull) {
  struct Gauged : log::rig::FlakyDisk {
    Result<std::uint64_t> free_bytes() override { return room; }
    Result<std::uint64_t> room = 5000;
  } disk;
  LogLoop loop(disk);
  disk.room = fail("its folder was moved");
  EXPECT_EQ(loop.look().bytes_free, 5000);
  disk.room = 0;
  EXPECT_EQ(loop.look().bytes_free, 0);
}

}  // namespace
}  // namespace leash::host
