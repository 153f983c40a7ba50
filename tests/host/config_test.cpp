#include <gmock/gmock.h>

#include <fstream>
#include <regex>
#include <sstream>

#include "host/relay/relay_config.h"
#include "host/robot/robot_config.h"
#include "host/server/server_config.h"
#include "keys/key_files.h"
#include "site/site.h"

namespace leash::host {
namespace {

using testing::HasSubstr;

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() {
    EXPECT_TRUE(io::write_keyring(folder / "keyring.toml", keyring_));
    EXPECT_TRUE(io::write_keyring(folder / "estate.toml",
                                  {.secrets = {io::random_secret()}, .hubs = {"hub:7300"}}));
    issue("gpu-1", wire::Role::kServer);
    folder.write("model.key", "secret");
  }

  void issue(const std::string& name, wire::Role role) {
    EXPECT_TRUE(io::write_key(folder / "server.key", io::issue_key(keyring_, name, role).value()));
  }

  // The packaged config, with one change.
  std::filesystem::path shipped(const std::string& name, const std::string& from = "\n#(\\w)",
                                const std::string& to = "\n$1") {
    std::ostringstream text;
    text << std::ifstream(LEASH_SOURCE_DIR "/packaging/etc/" + name).rdbuf();
    return folder.write(name, std::regex_replace(text.str(), std::regex(from), to));
  }

  template <typename T>
  static std::string refusal(const Result<T>& result) {
    return result ? "accepted" : result.error().message;
  }

  test::Folder folder;

 private:
  io::Keyring keyring_ = io::new_keyring();
};

TEST_F(ConfigTest, EveryCommentedKeyOfTheShippedConfigsIsARealOne) {
  EXPECT_EQ(refusal(load_config(shipped("relay.toml"), read_relay_config)), "accepted");
  EXPECT_EQ(refusal(load_config(shipped("server.toml"), read_server_config)), "accepted");
}

TEST_F(ConfigTest, ARelayListensAtThePortOfItsAddress) {
  EXPECT_EQ(load_config(shipped("relay.toml", ":7300", ":9"), read_relay_config)->listen, "[::]:9");
}

TEST_F(ConfigTest, ARelayRefusesAnAddressThatNobodyCouldReach) {
  for (const char* address : {"0.0.0.0:7300", "[::]:7300", "relay-a", "relay-a:0", "[::0]:7300",
                              "0:7300", "127.000.000.010:7300", "10.0.7:7300", "10.0.0.256:7300",
                              "0x7f.0.0.1:7300", "[fd00:::7]:7300"}) {
    const auto file = shipped("relay.toml", "relay-a.example:7300", address);
    EXPECT_THAT(refusal(load_config(file, read_relay_config)), HasSubstr("relay.toml:8: address"));
  }
}

TEST_F(ConfigTest, AHubRefusesAnAddressThatItsEstateHasRetired) {
  ASSERT_TRUE(
      io::write_keyring(folder / "estate.toml", {.secrets = {io::random_secret()},
                                                 .hubs = {"hub:7300"},
                                                 .retired_hubs = {"relay-a.example:7300"}}));
  EXPECT_THAT(refusal(load_config(shipped("relay.toml"), read_relay_config)),
              HasSubstr("address: the estate has retired"));
}

TEST_F(ConfigTest, ABaseThatOnlyKnowsATimeoutSpeedsUpNoFasterThanItBrakes) {
  issue("picker", wire::Role::kRobot);
  const auto file = folder.write("robot.toml", R"(key = "server.key"
    relays = ["127.0.0.1:7300"]
    limits = { base_timeout_ms = 50, max_turn_accel = 9 }
    log = { folder = "log", keep_days = 1 })");
  const auto rise = [&](auto read) {
    return load_config(file, read).value().options.limits.angular.accel_per_s2;
  };
  EXPECT_EQ(rise(read_robot_config), 6'000'000);
  EXPECT_EQ(rise(read_deadline_robot_config), 9'000'000);
}

TEST_F(ConfigTest, ARobotIsRealWithRealCamerasUnlessItsConfigSaysOtherwise) {
  issue("picker", wire::Role::kRobot);
  const auto read = [&](const std::string& lines) {
    return load_config(folder.write("robot.toml", lines + R"(
      key = "server.key"
      relays = ["127.0.0.1:7300"]
      cameras = ["wrist", "map"]
      log = { folder = "log", keep_days = 1 })"),
                       read_deadline_robot_config);
  };
  const auto rendered = [&](const std::string& lines) {
    return read(lines).value().options.declared.rendered_cameras;
  };
  EXPECT_FALSE(read("require_real_time = false")->options.declared.pretend_hardware);
  EXPECT_TRUE(read("camera = 'rendered'")->require_real_time);
  EXPECT_FALSE(read("hardware = 'pretend'")->pose_on_map);
  EXPECT_FALSE(read("hardware = 'pretend'")->require_real_time);
  EXPECT_THAT(rendered("require_real_time = false"), testing::IsEmpty());
  EXPECT_THAT(rendered("hardware = 'pretend'\ncamera = 'sensor'"), testing::IsEmpty());
  EXPECT_THAT(rendered("hardware = 'pretend'"), testing::ElementsAre("", "wrist", "map"));
  EXPECT_THAT(rendered("rendered_cameras = ['map']"), testing::ElementsAre("map"));
  EXPECT_THAT(refusal(read("rendered_cameras = ['mop']")), HasSubstr("not in `cameras`"));
}

TEST(RobotsCheck, SaysHowALeaseEnds) {
  RobotConfig config;
  EXPECT_THAT(describe(config), HasSubstr("a lease that runs out ends in the full brake"));
  config.options.limits.stop_within_um = 250'000;
  EXPECT_THAT(describe(config), HasSubstr("may ease to a stop within 0.25 m"));
}

TEST_F(ConfigTest, AServerRefusesARobotsKey) {
  issue("picker", wire::Role::kRobot);
  EXPECT_THAT(refusal(load_config(shipped("server.toml"), read_server_config)),
              HasSubstr("is a robot's key"));
}

TEST_F(ConfigTest, ANodeFindsItsKeyAgainFromAnotherDirectory) {
  const std::filesystem::path before = std::filesystem::current_path();
  std::filesystem::current_path(shipped("server.toml").parent_path());
  const Result<ServerConfig> config = load_config("server.toml", read_server_config);
  std::filesystem::current_path(before);
  EXPECT_TRUE(reread_key(config.value().membership, 1));
}

TEST_F(ConfigTest, ARunningNodeTakesANewKeyButNotANewName) {
  const Membership running = load_config(shipped("server.toml"), read_server_config)->membership;
  issue("gpu-1", wire::Role::kServer);
  EXPECT_EQ(reread_key(running, 1)->claim.identity.generation, 2U);
  EXPECT_THAT(refusal(reread_key(running, 3)), HasSubstr("a relay has taken 3"));
  issue("gpu-2", wire::Role::kServer);
  EXPECT_THAT(refusal(reread_key(running, 1)), HasSubstr("restart it"));
}

}  // namespace
}  // namespace leash::host
