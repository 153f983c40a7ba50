// `leash log at`, on the logs of a simulated fleet in which each group stands for another reason.
#include <gmock/gmock.h>

#include "site/program.h"

namespace leash {
namespace {

using testing::ContainsRegex;

// The gentle robot's first turn is the last in line, and no answer comes before that.
TEST(WhyDidItStop, TheRobotsLogHasTheRelaysCause) {
  const test::Folder folder;
  const std::string scenario = folder.write("fleet.toml", R"(
    warmup_s = 0
    duration_s = 40
    relays = {count = 1}
    robots = [{name = "gentle", count = 1, limits = {max_speed = 0.3, max_turn_rate = 0.3}},
              {name = "late", count = 1, camera_ms = 300},
              {name = "pinned", count = 1, model_version = "none"},
              {name = "crowd", count = 30, frame_kb = 1}]
    servers = [{count = 8}]
  )");
  const std::string run = folder / "run";
  ASSERT_THAT(test::run(fmt::format("sim {} --out {}", scenario, run)),
              testing::EndsWith("exit 0"));
  const auto at = [&](const std::string& robot) {
    return test::run(fmt::format("log at {}/logs/{}/0 00:00:35Z", run, robot));
  };
  EXPECT_THAT(at("gentle:0"), ContainsRegex("hindrance +the model's answers are outside"));
  EXPECT_THAT(at("late:0"), ContainsRegex("hindrance +no server can answer this robot's frames"));
  EXPECT_THAT(at("pinned:0"), ContainsRegex("hindrance +the relay has no server"));
  std::string crowd;
  for (int robot = 0; robot < 30; ++robot) crowd += at(fmt::format("crowd:{}", robot));
  EXPECT_THAT(crowd, ContainsRegex("plan came: it is not this robot's turn"));
}

}  // namespace
}  // namespace leash
