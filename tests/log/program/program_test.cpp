// A deployed robot drives by a real relay, and the `leash` program archives and reads its log.
#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <regex>
#include <sstream>
#include <thread>

#include "keys/key_files.h"
#include "leash/robot.h"
#include "models/images/photographs.h"
#include "site/program.h"

namespace leash {
namespace {

namespace fs = std::filesystem;
using test::eventually;
using testing::AllOf;
using testing::HasSubstr;

using test::Leash;
using test::run;
using test::text_of;

std::string first_match(const std::string& text, const char* pattern) {
  std::smatch match;
  std::regex_search(text, match, std::regex(pattern));
  return match.str(1);
}

class Program : public testing::Test, public DeadlineMotorBase {
 protected:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override { speed = command.linear_m_s; }

  void drive_once(const std::string& more = "") {
    Robot robot(site.write_robot_config(0, more), *this);
    const std::jthread camera([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(66ms)) {
        robot.add_frame(RobotClock::now(), "a picture", {});
      }
    });
    robot.set_instruction("to aisle 7");
    ASSERT_TRUE(eventually([&] { return speed == 0.5; }));
    ASSERT_TRUE(eventually(meanwhile));
  }

  test::Site site;
  std::string log = site.folder() / "log";
  std::atomic<double> speed = 0;
  std::function<bool()> meanwhile = [] { return true; };
};

TEST_F(Program, ExplainsADriveWithItsImage) {
  drive_once();
  const std::string time = first_match(run("log show " + log), R"((.*)  tick .* starts)");
  const std::string image = site.folder() / "frame.jpg";
  // The time is cut to the millisecond, so it may fall in the tick before.
  const std::string later = std::regex_replace(time, std::regex(" ([+-])"), "999 $1");
  EXPECT_THAT(run(fmt::format("log at {} '{}' --image {}", log, later, image)),
              AllOf(HasSubstr("driving at"), HasSubstr("\"to aisle 7\""),
                    HasSubstr("relay-0, epoch 1"), HasSubstr("exit 0")));
  EXPECT_EQ(text_of(image), "a picture");

  const std::string csv = site.folder() / "log.csv";
  EXPECT_EQ(run(fmt::format("log export {} --csv {}", log, csv)), "exit 0");
  EXPECT_THAT(text_of(csv), HasSubstr(",0.500000,"));
  EXPECT_THAT(run("audit " + log), HasSubstr("Not checked: that the motors"));
}

TEST_F(Program, GivesEachViewAndTheGoalOfALaterFrame) {
  std::atomic<int> answers = 0;
  {
    const std::string config = "cameras = ['wrist']\n" + text_of(site.write_robot_config());
    Robot robot(site.folder().write("robot.toml", config), *this);
    robot.on_answer([&answers](const Answer&) { ++answers; });
    robot.set_task({"to this shelf", models::photograph()});
    ASSERT_TRUE(eventually([&] {
      std::this_thread::sleep_for(66ms);
      robot.add_view("wrist", RobotClock::now(), "a gripper");
      robot.add_frame(RobotClock::now(), "a picture");
      return answers >= 3 && speed == 0.5;
    }));
  }
  const std::string shown = run("log show " + log);
  const std::string last_start = shown.substr(shown.rfind('\n', shown.rfind(" starts")) + 1);
  const std::string time =
      std::regex_replace(first_match(last_start, "(.*)  tick"), std::regex(" ([+-])"), "999 $1");
  const std::string image = site.folder() / "frame.jpg";
  EXPECT_THAT(run(fmt::format("log at {} '{}' --image {}", log, time, image)), HasSubstr("exit 0"));
  EXPECT_EQ(text_of(site.folder() / "frame-view-wrist.jpg"), "a gripper");
  EXPECT_EQ(text_of(site.folder() / "frame-goal.jpg"), models::photograph());
}

TEST_F(Program, FollowsARobotThatDrives) {
  drive_once();
  const Leash follower("log follow " + log);
  ASSERT_TRUE(eventually([&] {
    return follower.output().find("exited cleanly, leaving 1 unfinished") != std::string::npos;
  }));
  const std::size_t before = follower.output().size();
  meanwhile = [&] { return follower.output().find(" starts", before) != std::string::npos; };
  drive_once();
}

TEST_F(Program, ArchivesWhatARobotHasSealed) {
  drive_once();
  drive_once();
  ASSERT_TRUE(io::write_keyring(site.folder() / "keyring.toml", site.keyring()));
  const Leash archive("archive " + site.folder()
                                       .write("archive.toml", fmt::format(R"(
hardware = "pretend"
folder = "archive"
relays = "{}"
keyring = "keyring.toml"
listen = "127.0.0.1:0")",
                                                                          site.addresses()[0]))
                                       .string());
  std::string port;
  ASSERT_TRUE(eventually([&] {
    return !(port = first_match(archive.output(), "port ([0-9]+)\n")).empty();
  })) << archive.output();

  const std::string copy = site.folder() / "archive" / site.robot_key().claim.identity.name;
  meanwhile = [&] {
    return testing::Value(run("log verify " + copy),
                          testing::ContainsRegex("^boot .*\nboot .* is intact\nexit 0"));
  };
  drive_once(fmt::format("archive = '127.0.0.1:{}'", port));
}

TEST_F(Program, ARobotWithAnArchiveRefusesAnothersLog) {
  fs::copy(LEASH_SOURCE_DIR "/tests/log/format-1", log);
  EXPECT_THAT(
      [&] { const Robot robot(site.write_robot_config(0, "archive = '127.0.0.1:1'"), *this); },
      testing::ThrowsMessage<std::exception>(HasSubstr("holds the log of the robot")));
}

TEST_F(Program, TellsBadInputFromDamage) {
  const std::string stored = LEASH_SOURCE_DIR "/tests/log/format-1";
  const auto refusal = [](const std::string& why) {
    return AllOf(HasSubstr(why), HasSubstr("exit 2"));
  };
  EXPECT_THAT(run("log show " + log), refusal("No such file"));
  EXPECT_THAT(run("log verify " + (site.folder() / "").string()), refusal("holds no .leashlog"));
  EXPECT_THAT(run("log at " + stored + " noon"), refusal("cannot read the time"));
  EXPECT_THAT(run("log show " + stored + " --from 15:00 --to 14:00"), refusal("is after --to"));
  EXPECT_THAT(run("log export " + stored), refusal("give --csv"));
  EXPECT_THAT(run("log export " + stored + " --csv /dev/full"), refusal("No space left"));
  for (const char* verb : {"show", "verify"}) {
    EXPECT_THAT(run(fmt::format("log {} {} 2>&1 >/dev/full | cat", verb, stored)),
                HasSubstr("No space left"));
  }

  fs::copy(stored, log);
  fs::remove(log + "/0000000002-0000000000000001.leashlog");
  EXPECT_THAT(run("log verify " + log),
              AllOf(HasSubstr("2 to 2 are missing"), HasSubstr("exit 1")));
}

}  // namespace
}  // namespace leash
