// A webcam's frames, through the library, a relay and a server.
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "leash/robot.h"
#include "models/images/photographs.h"
#include "site/program.h"

namespace leash {
namespace {

class RollingBase final : public DeadlineMotorBase {
 public:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override { moving = command.linear_m_s > 0; }

  std::atomic<bool> moving = false;
};

TEST(Webcam, AWholeBufferDrivesWithoutItsPaddingAndHalfAPictureDoesNot) {
  const std::string jpeg = models::photograph();
  const auto buffer_with = [&](std::size_t bytes) {
    return jpeg.substr(0, bytes) + std::string(614'398 - bytes, '\0') + "\xff\xd9";
  };
  const test::Site site;
  RollingBase base;
  test::Shared<std::string> notices;
  Robot robot(site.write_robot_config(), base, [&](const std::string& text) { notices.add(text); });
  std::atomic<std::size_t> filled = jpeg.size();
  const std::jthread camera([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(66ms)) {
      robot.add_frame(RobotClock::now(), buffer_with(filled));
    }
  });
  robot.set_instruction("go");
  ASSERT_TRUE(test::eventually([&] { return base.moving.load(); }));

  filled = jpeg.size() / 2;
  EXPECT_TRUE(test::eventually([&] { return !base.moving; }));
  EXPECT_TRUE(test::eventually([&] {
    return notices.any(
        [](const std::string& text) { return text.find("no whole JPEG") != text.npos; });
  }));
  for (const wire::Observation& seen : site.seen().all()) EXPECT_TRUE(seen.images(0) == jpeg);
}

TEST(Webcam, OnlyFramesThatWereTakenBecomeItsPast) {
  const std::string jpeg = models::photograph();
  const std::string holed = jpeg.substr(0, 3000) + jpeg.substr(3300);
  const std::string huge(600'000, 'x');
  test::Site site;
  RollingBase base;
  const std::string config = "past_frames = 2\n" + test::text_of(site.write_robot_config());
  Robot robot(site.folder().write("robot.toml", config), base, [](const std::string&) {});
  const std::jthread camera([&](const std::stop_token& stop) {
    for (int frame = 0; !stop.stop_requested(); ++frame, std::this_thread::sleep_for(33ms)) {
      const RobotClock::time_point captured = RobotClock::now();
      const std::string whole = models::photograph({.seed = static_cast<std::uint64_t>(frame + 2)});
      // A loop that runs faster than its camera hands each frame over twice.
      for (int again = 0; again < 2; ++again) {
        robot.add_frame(captured, frame % 3 != 0 ? whole : frame % 2 == 0 ? holed : huge);
      }
    }
  });
  robot.set_instruction("go");
  ASSERT_TRUE(test::eventually([&] {
    const auto has_a_past = [](const wire::Observation& seen) { return seen.images_size() == 3; };
    return base.moving && std::ranges::count_if(site.seen().all(), has_a_past) >= 6;
  }));
  for (const wire::Observation& seen : site.seen().all()) {
    EXPECT_EQ(std::ranges::count(seen.images(), holed), 0);
  }
}

}  // namespace
}  // namespace leash
