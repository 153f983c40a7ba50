#include "host/robot/threads/refused_priority.h"

#include <gmock/gmock.h>

namespace leash::host {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(RefusedPriority, NamesEachCauseThatHoldsAndNoOther) {
  const auto limit = HasSubstr("LimitRTPRIO");
  const auto filter = HasSubstr("RestrictRealtime");
  const auto group = HasSubstr("RT_GROUP_SCHED");
  EXPECT_THAT(explain_refused_priority({.over_limit = true}),
              AllOf(limit, Not(filter), Not(group)));
  EXPECT_THAT(explain_refused_priority({.filtered = true}), AllOf(filter, Not(limit), Not(group)));
  EXPECT_THAT(explain_refused_priority({}), AllOf(group, Not(limit), Not(filter)));
  EXPECT_THAT(explain_refused_priority({.over_limit = true, .empty_budget = "a/cpu.rt_runtime_us"}),
              AllOf(limit, HasSubstr("a/cpu.rt_runtime_us is 0")));
}

}  // namespace
}  // namespace leash::host
