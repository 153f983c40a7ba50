// A webcam's frames, through the library, a relay and a server.
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "leash/robot.h"
#include "models/images/photographs.h"
#include "site/site.h"

namespace leash {
namespace {

class RollingBase final : public MotorBase {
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

}  // namespace
}  // namespace leash
