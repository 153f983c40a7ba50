#include "host/robot/tasks.h"

#include <gmock/gmock.h>

#include <limits>

namespace leash::host {
namespace {

using testing::HasSubstr;
using testing::Pair;

TEST(Tasks, RunInOrderAndOnlyTheCurrentOneCanFinish) {
  Tasks tasks;
  ASSERT_TRUE(tasks.queue({TaskId{1}, "a"}) && tasks.queue({TaskId{2}, "b"}));
  EXPECT_FALSE(tasks.finish(TaskId{2}));
  EXPECT_TRUE(tasks.finish(TaskId{1}));
  EXPECT_FALSE(tasks.finish(TaskId{1})) << "the model and the software may both say so";
  EXPECT_EQ(tasks.head().task->instruction, "b");
  EXPECT_TRUE(tasks.finish(TaskId{2}));
  EXPECT_EQ(tasks.head().task, nullptr);
}

TEST(Tasks, ReplacingDropsTheQueue) {
  Tasks tasks;
  ASSERT_TRUE(tasks.queue({TaskId{1}, "a"}) && tasks.queue({TaskId{2}, "b"}));
  ASSERT_TRUE(tasks.replace({TaskId{3}, "c"}));
  EXPECT_TRUE(tasks.finish(TaskId{3}));
  EXPECT_EQ(tasks.head().task, nullptr);
}

TEST(Tasks, ARouteEndsBeforeAWaypointThatWasRefused) {
  for (const std::string& bad : {std::string(), std::string(4097, 'x')}) {
    Tasks tasks;
    ASSERT_TRUE(tasks.replace({TaskId{1}, "a"}));
    EXPECT_FALSE(tasks.queue({TaskId{2}, bad}));
    EXPECT_THAT(tasks.queue({TaskId{3}, "c"}).error().message, HasSubstr("was refused"));
    EXPECT_TRUE(tasks.finish(TaskId{1}));
    EXPECT_EQ(tasks.head().task, nullptr);
    EXPECT_TRUE(tasks.replace({TaskId{4}, ""}) && tasks.queue({TaskId{5}, "e"}));
  }
}

// A grey JPEG whose data is one block, of a picture with sides of so many pixels.
std::string one_block_of(char side) {
  using namespace std::string_literals;
  return "\xff\xd8\xff\xc0\0\x0b\x08\0"s + side + '\0' + side +
         "\x01\x01\x11\0\xff\xda\0\x08\x01\x01\0\0\x3f\0\x2b\xff\xd9"s;
}

TEST(Tasks, OnlyAWholeGoalImageIsTaken) {
  Tasks tasks;
  EXPECT_TRUE(tasks.replace({TaskId{1}, "a", one_block_of(8)}));
  EXPECT_FALSE(tasks.replace({TaskId{2}, "a", one_block_of(64)}));
  EXPECT_THAT(tasks.status(TaskId{2}).reason, HasSubstr("no whole JPEG"));
  for (const std::string& other : {std::string("\x89PNG"), one_block_of(8).substr(0, 9)}) {
    EXPECT_THAT(tasks.replace({TaskId{3}, "a", other}).error().message, HasSubstr("is no JPEG"));
  }
}

TEST(Tasks, EachEndsOnceAndOnlyWhatDisplacesTheCurrentOneCutsItsPlan) {
  std::vector<std::pair<int, TaskState>> ends;
  Tasks tasks([&](const TaskStatus& status) {
    EXPECT_NE(status.reason, "");
    ends.emplace_back(static_cast<int>(status.id), status.state);
  });
  for (const std::uint64_t id : {1, 2, 3, 4}) ASSERT_TRUE(tasks.queue({TaskId{id}, "on"}));
  EXPECT_TRUE(tasks.cancel(TaskId{3}));
  EXPECT_FALSE(tasks.cancel(TaskId{3}));
  EXPECT_FALSE(tasks.insert({TaskId{5}, ""}));
  EXPECT_EQ(tasks.head().cuts, 0);

  ASSERT_TRUE(tasks.insert({TaskId{6}, "urgent"}));
  EXPECT_EQ(tasks.status(TaskId{1}).state, TaskState::kQueued);
  EXPECT_FALSE(tasks.finish(TaskId{1})) << "a late `done` for the interrupted one";
  EXPECT_TRUE(tasks.finish(TaskId{6}));
  EXPECT_EQ(tasks.status(TaskId{1}).state, TaskState::kCurrent);
  EXPECT_EQ(tasks.head().cuts, 1);
  EXPECT_TRUE(tasks.cancel(TaskId{1}));
  EXPECT_EQ(tasks.head().cuts, 2);
  ASSERT_TRUE(tasks.queue({TaskId{7}, "on"})) << "a refused insertion leaves the route whole";
  ASSERT_TRUE(tasks.replace({TaskId{8}, "away"}));
  EXPECT_EQ(tasks.close().size(), 1);
  EXPECT_FALSE(tasks.queue({TaskId{9}, "on"}));

  using enum TaskState;
  EXPECT_THAT(ends, testing::ElementsAre(Pair(3, kCancelled), Pair(5, kRefused), Pair(6, kDone),
                                         Pair(1, kCancelled), Pair(2, kDropped), Pair(4, kDropped),
                                         Pair(7, kDropped), Pair(8, kDropped)));
  EXPECT_EQ(tasks.status(TaskId{9}).state, kRefused);
  EXPECT_EQ(tasks.status(TaskId{10}).state, kUnknown);
}

TEST(Tasks, TheQueueIsBounded) {
  Tasks tasks;
  for (std::uint64_t id = 0; id <= Tasks::kMaxQueued; ++id) {
    ASSERT_TRUE(tasks.queue({TaskId{id}, "on"}));
  }
  EXPECT_THAT(tasks.queue({TaskId{20'000}, "on"}).error().message, HasSubstr("10000"));
}

}  // namespace
}  // namespace leash::host
