#include "ros/settings.h"

#include <gmock/gmock.h>

#include <fstream>
#include <regex>
#include <sstream>

#include "keys/key_files.h"
#include "ros/dds/domain.h"
#include "site/site.h"

namespace leash::ros {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SettingsTest : public testing::Test {
 protected:
  SettingsTest() {
    unsetenv("ROS_DOMAIN_ID");
    const io::NodeKey key = io::derive_key(io::random_secret(), {.name = "picker"});
    EXPECT_TRUE(io::write_key(folder_ / "robot.key", key));
  }

  Result<BridgeConfig> load(const std::string& text) {
    return host::load_config(folder_.write("robot.toml", text), read_config);
  }

  Result<BridgeConfig> read(const std::string& ros,
                            const std::string& limits = "base_timeout_ms = 40") {
    return load(fmt::format(
        "key = 'robot.key'\nrelays = ['127.0.0.1:7300']\n[log]\nfolder = 'log'\nkeep_days = 1\n"
        "[limits]\n{}\n[ros]\n{}",
        limits, ros));
  }

  static std::string refusal(const Result<BridgeConfig>& config) {
    return config ? "accepted" : config.error().message;
  }

 private:
  test::Folder folder_;
};

TEST_F(SettingsTest, TheShippedConfigNeedsItsBasesTimeoutAndShowsTheDefaults) {
  std::ostringstream shipped;
  shipped << std::ifstream(LEASH_SOURCE_DIR "/packaging/etc/robot.toml").rdbuf();
  EXPECT_THAT(refusal(load(shipped.str())), HasSubstr("base_timeout_ms: missing"));

  const BridgeConfig uncommented =
      load(std::regex_replace(shipped.str(), std::regex("\n#(\\w)"), "\n$1")).value();
  const BridgeConfig defaults = read("").value();
  EXPECT_EQ(describe(uncommented.ros), describe(defaults.ros));
  EXPECT_EQ(uncommented.robot.options.limits.expire_after, 500ms);
}

TEST_F(SettingsTest, NoExampleStatesABasesTimeout) {
  int examples = 0;
  for (const auto& entry : std::filesystem::directory_iterator(LEASH_SOURCE_DIR "/examples")) {
    if (!exists(entry.path() / "robot.toml")) continue;
    ++examples;
    std::ostringstream shipped;
    shipped << std::ifstream(entry.path() / "robot.toml").rdbuf();
    EXPECT_THAT(refusal(load(shipped.str())), HasSubstr("base_timeout_ms: missing")) << entry;
  }
  EXPECT_GE(examples, 2);
}

TEST_F(SettingsTest, TheDiffDriveExampleAllowsItsControllersTimeoutAtTheDefaultSpeeds) {
  std::ostringstream shipped;
  shipped << std::ifstream(LEASH_SOURCE_DIR "/examples/diff_drive/robot.toml").rdbuf();
  const BridgeConfig config =
      load(std::regex_replace(shipped.str(), std::regex("#base"), "base")).value();
  EXPECT_EQ(config.ros.stamp_timeout, 40ms);
  EXPECT_EQ(config.robot.options.limits.base.lag, 10ms);
  EXPECT_EQ(config.robot.options.limits.top, guard::Limits().top);
  EXPECT_EQ(config.ros.command, "/diff_drive_controller/cmd_vel");
  EXPECT_EQ(config.ros.odometry, "/diff_drive_controller/odom");
}

TEST_F(SettingsTest, RefusesABaseTimeoutThatWouldBreakAPromise) {
  EXPECT_THAT(refusal(read("", "base_timeout_ms = 500")), HasSubstr("at most 300 ms"));
  EXPECT_THAT(refusal(read("", "base_timeout_ms = 51")), HasSubstr("at most 300 ms"));
  EXPECT_THAT(refusal(read("", "base_timeout_ms = 20")), HasSubstr("at least 40"));
  EXPECT_THAT(refusal(read("", "base_timeout_ms = 0")), HasSubstr("carries no deadline"));
  EXPECT_TRUE(read("", "base_timeout_ms = 100\nmax_speed = 0.8\nmax_turn_rate = 1.2"));
}

TEST_F(SettingsTest, StampsCarryDeadlinesOnlyWhereTheyCan) {
  const std::string stamps = "cmd_vel_timeout_ms = 40\n";
  EXPECT_THAT(refusal(read(stamps)), HasSubstr("must be below base_timeout_ms"));
  EXPECT_THAT(refusal(read(stamps, "base_timeout_ms = 50")), HasSubstr("by 1.5 m/s^2 and 3 rad"));
  EXPECT_FALSE(read(stamps + "base_limiter = false", "base_timeout_ms = 50"));
  EXPECT_TRUE(read(stamps + "base_limiter = true", "base_timeout_ms = 50"));
  EXPECT_THAT(refusal(read(stamps + "command_type = 'Twist'", "base_timeout_ms = 50")),
              HasSubstr("needs command_type"));
  EXPECT_THAT(refusal(read("cmd_vel_timeout_ms = 0.04", "base_timeout_ms = 50")), HasSubstr("40"));
  EXPECT_THAT(refusal(read(stamps + "[keeper]\nserial = 'tty'", "")), HasSubstr("to a keeper"));
}

TEST_F(SettingsTest, OnlyOdometryThatIsSaidToBeOnTheMapIsAPosition) {
  EXPECT_FALSE(read("").value().robot.pose_on_map);
  EXPECT_THAT(refusal(read("[vda5050]\nbroker = 'mqtt://127.0.0.1:1883'")),
              HasSubstr("pose_on_map = true"));
  const std::string keeper =
      "key = 'robot.key'\nrelays = ['127.0.0.1:7300']\npose_on_map = true\n"
      "[log]\nfolder = 'log'\nkeep_days = 1\n[keeper]\nserial = 'tty'\n";
  EXPECT_THAT(refusal(load(keeper)), HasSubstr("reckoned"));
  EXPECT_TRUE(load(keeper + "[ros]\nodometry_topic = 'on_map'").value().robot.pose_on_map);
}

TEST_F(SettingsTest, ResolvesNamesAsRosDoes) {
  for (const std::string space : {"yard/p7", "/yard/p7", "/yard/p7/"}) {
    const Settings settings =
        read("namespace = '" + space + "'\nstop_topics = ['bumper', '/all_stop']").value().ros;
    EXPECT_EQ(settings.command, "/yard/p7/cmd_vel");
    EXPECT_THAT(settings.stops, ElementsAre("/yard/p7/bumper", "/all_stop"));
  }
  for (const std::string name : {"", "/", "a//b", "a/", "a/7b", "cmd-vel", "~/odom", "a b"}) {
    EXPECT_THAT(refusal(read("command_topic = '" + name + "'")), HasSubstr("not a ROS name"))
        << name;
  }
}

TEST_F(SettingsTest, TheSubnetNeedsADomainOrANamespace) {
  const std::string subnet = "discovery = 'subnet'\n";
  for (const char* shared : {"", "namespace = '/'", "namespace = 'p7'\ncommand_topic = '/cmd_vel'",
                             "command_topic = 'diff_drive_controller/cmd_vel'"}) {
    EXPECT_THAT(refusal(read(subnet + shared)), HasSubstr("its own domain_id or namespace"));
  }
  EXPECT_TRUE(read(subnet + "namespace = 'p7'"));
  EXPECT_TRUE(read(subnet + "domain_id = 0"));
  setenv("ROS_DOMAIN_ID", "17", 1);
  EXPECT_TRUE(read(subnet));
}

TEST(CycloneConfig, WhatNamesTheDomainHoldsForEachInstance) {
  const test::Folder folder;
  const std::string file = folder.write("dds.xml", "<Domain id='7'>a</Domain><Domain id='70'/>");
  EXPECT_THAT(config_for_instance("file://" + file + R"(,<Domain Id="7">b,c</Domain>)", 7, 1007),
              testing::StartsWith("<Domain id='1007'>a</Domain><Domain id='70'/>,"
                                  R"(<Domain Id="1007">b,c</Domain>,)"));
}

TEST_F(SettingsTest, TakesItsDomainFromTheConfigOrElseTheEnvironment) {
  EXPECT_EQ(read("")->ros.domain, 0U);
  setenv("ROS_DOMAIN_ID", "17", 1);
  EXPECT_EQ(read("")->ros.domain, 17U);
  EXPECT_EQ(read("domain_id = 3")->ros.domain, 3U);
  for (const char* bad : {"233", "-1", "7x"}) {
    setenv("ROS_DOMAIN_ID", bad, 1);
    EXPECT_THAT(refusal(read("")), HasSubstr("ROS_DOMAIN_ID"));
  }
}

}  // namespace
}  // namespace leash::ros
