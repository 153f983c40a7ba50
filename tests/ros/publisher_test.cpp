#include "ros/publisher.h"

#include <gmock/gmock.h>

#include "site/site.h"

namespace leash::ros {
namespace {

struct StillClock final : io::Clock {
  [[nodiscard]] Instant now() const override { return time; }
  [[nodiscard]] WallTime wall() const override { return {}; }
  void sleep_until(Instant /*time*/) const override {}

  std::atomic<Instant> time = Instant(1s);
};

TEST(CommandPublisher, ACommandThatIsHeldUpCountsAsLateAndOneThatLapsedIsNeverWritten) {
  StillClock clock;
  std::atomic<bool> blocked = false;
  test::Shared<Tick> written;
  {
    CommandPublisher publisher(clock, [&](const guard::Command& command) {
      written.add(command.tick);
      blocked.wait(true);
      return true;
    });
    publisher.send({.tick = 0, .valid_until = Instant(1040ms)});
    ASSERT_TRUE(test::eventually([&] { return publisher.left_at() == Instant(1s); }));

    blocked = true;
    publisher.send({.tick = 1, .valid_until = Instant(1060ms)});
    EXPECT_TRUE(test::eventually([&] { return written.all().size() == 2; }));
    EXPECT_GT(publisher.left_at(), Instant(1060ms));
    publisher.send({.tick = 2, .valid_until = Instant(1080ms)});
    publisher.send({.tick = 9, .valid_until = Instant(1220ms)});
    clock.time = Instant(1200ms);
    blocked = false;
    blocked.notify_all();
  }
  EXPECT_THAT(written.all(), testing::ElementsAre(0, 1, 9));
}

}  // namespace
}  // namespace leash::ros
