// Whole fleets that reach their models by each road, as a user would run them.
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>
#include <thread>

#include "fleet/small_fleet.h"
#include "lab/records/reader.h"
#include "lab/run/process/child.h"
#include "rig/quick_pool.h"

namespace leash::lab {
namespace {

using testing::ElementsAre;

std::string fleet() {
  return "warmup_s = 0\nduration_s = 8\n[[robots]]\ncount = 4" + rig::quick_pool();
}

class Models : public testing::Test {
 protected:
  void run(const std::string& scenario, const std::string& program = LEASH_PROGRAM " run") {
    std::ofstream(dir_.path() / "fleet.toml") << scenario;
    EXPECT_EQ(shell(program + " fleet.toml --out out"), 0);
    expect_kept_and_driving_at_end(or_throw(report::conclude({dir_.path() / "out"})));
    ASSERT_EQ(shell(LEASH_PROGRAM " export out --csv csv"), 0);
  }

  // Starts a model, and returns the URL that it prints.
  std::string serve(const std::string& command) {
    const std::string file = dir_.path() / "url";
    model_ = or_throw(Child::start("model", "model", [&]() -> Result<> {
      execl("/bin/sh", "sh", "-c", fmt::format("exec {} --port 0 >{}", command, file).c_str(),
            nullptr);
      return fail("no shell");
    }));
    std::string url;
    while (!(std::ifstream(file) >> url) && !model_->poll()) std::this_thread::sleep_for(10ms);
    return url;
  }

  // Each "GROUP VERSION" of the commands in the robots' logs.
  [[nodiscard]] std::set<std::string> logged_versions() const {
    constexpr std::size_t kVersionColumn = 7;
    std::set<std::string> found;
    std::ifstream log(dir_.path() / "csv/log.csv");
    for (std::string line; std::getline(log, line);) {
      if (line.find(",plan,") == std::string::npos) continue;
      std::istringstream cells(line);
      std::string cell;
      for (std::size_t i = 0; i <= kVersionColumn; ++i) std::getline(cells, cell, ',');
      found.insert(line.substr(0, line.find(':')) + " " + cell);
    }
    return found;
  }

  [[nodiscard]] bool shared_a_call(const std::string& group) const {
    const records::Reader reader = or_throw(records::Reader::open({dir_.path() / "out"}));
    for (int robot = 0; robot < 6; ++robot) {
      const records::RobotRecords own = or_throw(reader.read(fmt::format("{}:{}", group, robot)));
      const auto is_shared = [](const records::Work& work) { return work.share_ppm < 1'000'000; };
      if (std::ranges::any_of(own.work, is_shared)) return true;
    }
    return false;
  }

 private:
  [[nodiscard]] int shell(const std::string& command) const {
    return std::system(fmt::format("cd {} && {}", dir_.path().string(), command).c_str());
  }

  log::rig::ScratchFolder dir_;
  std::optional<Child> model_;
};

TEST_F(Models, PinnedGroupsDriveOnlyByTheirOwnVersionOverEitherAdapter) {
  run(fleet() + std::string(R"(adapter = "openpi"
model_version = "old"
[[servers]]
name = "trial"
count = 2
slots = 2
median_ms = 100
adapter = "kserve"
model_version = "new"
[[robots]]
name = "canary"
count = 2
model_version = "new"
[[robots]]
name = "steady"
count = 2
model_version = "old"
[[robots]]
name = "stranded"
count = 1
model_version = "withdrawn"
)"));
  std::set<std::string> versions = logged_versions();
  EXPECT_GT(versions.erase("pickers old") + versions.erase("pickers new"), 0U);
  EXPECT_THAT(versions, ElementsAre("canary new", "steady old"));
}

TEST_F(Models, BatchesDriveAFleetOverEitherAdapter) {
  const auto group = [](const char* adapter) {
    return fmt::format(R"(
[[robots]]
name = "on-{0}"
count = 6
model_version = "{0}"
[[servers]]
name = "{0}"
count = 1
batch = 8
batch_cost = 0.05
median_ms = 100
tail_share = 0
adapter = "{0}"
model_version = "{0}")",
                       adapter);
  };
  run("warmup_s = 0\nduration_s = 10\n[relays]\ncount = 1" + group("openpi") + group("kserve"));
  EXPECT_THAT(logged_versions(), ElementsAre("on-kserve kserve", "on-openpi openpi"));
  EXPECT_TRUE(shared_a_call("on-openpi"));
  EXPECT_TRUE(shared_a_call("on-kserve"));
}

TEST_F(Models, TheExamplePolicyDrivesAFleet) {
  const std::string url = serve("/usr/bin/python3 " LEASH_SOURCE_DIR "/examples/policy.py");
  run(fmt::format("{}model_url = '{}'", fleet(), url));
  EXPECT_THAT(logged_versions(), ElementsAre("pickers example-1"));
}

TEST_F(Models, TheFakeModelDrivesAFleetFromAProcessOfItsOwn) {
  const std::string url = serve(LEASH_PROGRAM " fake-model kserve");
  run(fmt::format("{}model_url = '{}'\n[limits]\nexpire_after_ms = 1500", fleet(), url));
  EXPECT_THAT(logged_versions(), ElementsAre("pickers fake-1"));
}

TEST_F(Models, HaproxyDrivesAFleetAsAPeer) {
  run(fleet(), PEER_PROGRAM " --rate-hz 5 --queue-ms 10 --give-up-ms 455");
  EXPECT_THAT(logged_versions(), ElementsAre("pickers fake-1"));
}

}  // namespace
}  // namespace leash::lab
