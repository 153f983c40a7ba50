#include "host/robot/robot_host.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "host/allocations.h"
#include "io/disk/posix_disk.h"
#include "io/net/secure_network.h"
#include "robot/robot.h"
#include "site/site.h"

namespace leash::host {
namespace {

using test::eventually;

class RecordingBase final : public MotorBase {
 public:
  guard::Senses sense() override {
    ++ticks;
    allocations = test::allocations();
    return {.base_at_rest = at_rest};
  }

  void send(const guard::Command& command) override {
    commands_.at(sent) = command;
    ++sent;
    driving = command.source == guard::Source::kPlan && command.velocity == test::Site::kPlan;
    stopped = command.source == guard::Source::kStop;
  }

  std::optional<Instant> left_at() override {
    if (!lose_next.exchange(false)) return std::nullopt;
    at_rest = false;
    return commands_[sent - 1].valid_until + 1us;
  }

  [[nodiscard]] std::span<const guard::Command> commands() const {
    return {commands_.data(), sent};
  }

  std::atomic<bool> at_rest = true;
  std::atomic<bool> lose_next = false;
  std::atomic<bool> driving = false;
  std::atomic<bool> stopped = false;
  std::atomic<int> ticks = 0;
  std::atomic<std::size_t> sent = 0;
  std::atomic<std::uint64_t> allocations = 0;

 private:
  std::vector<guard::Command> commands_{50'000};
};

// A real disk whose syncs can be made to hang.
class StallingDisk final : public io::Disk {
 public:
  explicit StallingDisk(const std::filesystem::path& folder)
      : real_(io::make_disk(folder).value()) {}

  void stall(bool stalled) {
    stalled_ = stalled;
    stalled_.notify_all();
  }

  Result<std::unique_ptr<io::File>> create(const std::string& name) override {
    return std::make_unique<File>(real_->create(name).value(), stalled_);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return real_->rename(from, to);
  }
  Result<> remove(const std::string& name) override { return real_->remove(name); }
  Result<std::vector<io::FileInfo>> list() override { return real_->list(); }
  Result<std::string> read(const std::string& name, std::uint64_t at, std::size_t bytes) override {
    return real_->read(name, at, bytes);
  }
  Result<std::uint64_t> free_bytes() override { return real_->free_bytes(); }

 private:
  struct File final : io::File {
    File(std::unique_ptr<io::File> file, std::atomic<bool>& flag)
        : real(std::move(file)), stalled(flag) {}
    Result<> append(std::string_view bytes) override { return real->append(bytes); }
    Result<> sync() override {
      stalled.wait(true);
      return real->sync();
    }

    std::unique_ptr<io::File> real;
    std::atomic<bool>& stalled;
  };

  std::unique_ptr<io::Disk> real_;
  std::atomic<bool> stalled_ = false;
};

class RobotHostTest : public testing::Test {
 protected:
  void start(Duration camera_delay = 0ms, Duration frame_period = 66ms) {
    RobotOptions options{.name = "picker", .relays = site.addresses()};
    options.limits.expire_after = 1500ms;
    options.on_status = [this](const RobotStatus& status) {
      relays.add(std::string(status.relay));
    };
    options.keep_image = [this](const log::Image& image) {
      EXPECT_EQ(image.jpeg(), image_of(static_cast<int>(image.frame())));
      kept.add(FrameNumber{image.frame()});
    };
    if (raw) {
      options.keep_image = {};
      options.film = [this](const retention::Shot& shot) {
        ++(shot.image.has_request() ? sent_raw : shot.raws.empty() ? encoded_in_vain : left_raw);
      };
    }
    robot_.emplace(loop_, network_, disk, base, options, warn_);
    network_.drive(*robot_);
    ASSERT_TRUE(robot_->tasks().replace({TaskId{1}, "go"}));
    camera_.emplace(loop_, [this, camera_delay, frame_period] {
      const Instant captured = loop_.clock().now() - camera_delay;
      captures.add(captured);
      robot_->control()->add_frame(captured, image_of(++frames_), {}, raw);
      camera_->set(loop_.clock().now() + frame_period);
    });
    camera_->set(loop_.clock().now());
    thread_ = std::thread([this] { loop_.run(); });
  }

  void finish() {
    disk.stall(false);
    loop_.post([this] { robot_->control()->shut_down(); });
    if (thread_.joinable()) thread_.join();
    robot_.reset();
  }

  void TearDown() override { finish(); }

  bool drives() {
    return eventually([&] { return base.driving.load(); });
  }
  bool stops() {
    return eventually([&] { return base.stopped.load(); });
  }
  bool ticks_on(int count) {
    return eventually([&, until = base.ticks + count] { return base.ticks >= until; });
  }
  bool warned(const std::string& of) {
    return warnings.any([&](const std::string& text) { return text.find(of) != text.npos; });
  }

  jpeg::SharedRaw raw;
  std::atomic<int> sent_raw = 0;
  std::atomic<int> encoded_in_vain = 0;
  std::atomic<int> left_raw = 0;
  test::Site site{2};
  RecordingBase base;
  StallingDisk disk{site.folder() / "log"};
  test::Shared<std::string> warnings;
  test::Shared<std::string> relays;
  test::Shared<FrameNumber> kept;
  test::Shared<Instant> captures;

 private:
  static std::string image_of(int frame) { return std::to_string(frame) + std::string(5000, '.'); }

  io::Warn warn_ = [this](const std::string& sentence) { warnings.add(sentence); };
  io::Loop loop_;
  std::unique_ptr<io::Socket> socket_ = io::open_udp(loop_, "127.0.0.1:0").value();
  io::SecureNetwork network_{loop_, *socket_, site.robot_key(), warn_};
  std::optional<RobotHost> robot_;
  std::optional<io::Timer> camera_;
  int frames_ = 0;
  std::thread thread_;
};

TEST_F(RobotHostTest, EncodesOnlyTheRawFramesThatAreAskedFor) {
  raw = jpeg::take_pixels(Pixels("four", 4, 2, 2, PixelFormat::kMono8)).value();
  start();
  ASSERT_TRUE(drives());
  ASSERT_TRUE(eventually([&] { return sent_raw > 1 && left_raw > 20; }));
  EXPECT_LT(encoded_in_vain, 10);
}

TEST_F(RobotHostTest, DrivesThenShutsDownAtRestWithEveryCommandLogged) {
  start();
  ASSERT_TRUE(drives());
  finish();

  const test::Logged logged = test::read_log(site.folder() / "log");
  EXPECT_EQ(logged.count(log::Record::kEnd), 1);
  for (const guard::Command& command : base.commands()) {
    if (command.source == guard::Source::kStop) continue;
    EXPECT_TRUE(std::ranges::any_of(logged.rows,
                                    [&](const log::Row& row) {
                                      return row.tick == command.tick &&
                                             row.command == command.velocity;
                                    }))
        << "BROKEN PROMISE: tick " << command.tick;
    EXPECT_TRUE(kept.any([&](FrameNumber frame) { return frame == command.frame; }));
  }
  // A robot that has missed a tick falls silent instead, and leaves the braking to its base.
  EXPECT_TRUE(base.stopped || logged.count(log::Record::kMissed) > 0);
}

TEST_F(RobotHostTest, TicksFitACameraThatIsTooSlowToGiveTheStartingFrame) {
  start(0ms, 1h);
  ASSERT_TRUE(stops());
  finish();
  const Instant captured = captures.all().at(0);
  const Instant a_tick = robot::tick_origin(captured, captured, {.expire_after = 1500ms});
  EXPECT_EQ((base.commands().front().valid_until - a_tick) % kTickPeriod, 0s);
}

TEST_F(RobotHostTest, TheTickThreadNeverAllocates) {
  start();
  ASSERT_TRUE(drives());
  site.drain_server();
  ASSERT_TRUE(stops());
  ASSERT_TRUE(ticks_on(2));
  EXPECT_EQ(base.allocations, 0U) << "BROKEN PROMISE";
  EXPECT_GT(test::allocations(), 0U);
}

TEST_F(RobotHostTest, AStalledDiskStopsPlansAndNotTicks) {
  start();
  ASSERT_TRUE(drives());
  disk.stall(true);
  // By now every plan that was durable has expired.
  ASSERT_TRUE(ticks_on(100));
  ASSERT_TRUE(stops());
  const std::size_t stopped_at = base.sent;
  ASSERT_TRUE(ticks_on(50));
  for (const guard::Command& command : base.commands().subspan(stopped_at)) {
    EXPECT_EQ(command.velocity, Velocity{}) << "BROKEN PROMISE";
  }
  disk.stall(false);
  EXPECT_TRUE(drives());
}

TEST_F(RobotHostTest, CommandsNothingUntilTheBaseIsAtRest) {
  base.at_rest = false;
  start();
  ASSERT_TRUE(eventually([&] { return warned("at rest"); }));
  EXPECT_EQ(base.sent, 0U) << "BROKEN PROMISE";
  base.at_rest = true;
  EXPECT_TRUE(drives());
}

TEST_F(RobotHostTest, FallsSilentWhenACommandDidNotLeaveThenStartsFromRest) {
  start();
  ASSERT_TRUE(drives());
  base.lose_next = true;
  ASSERT_TRUE(eventually([&] { return !base.at_rest; }));
  const std::size_t sent = base.sent;
  ASSERT_TRUE(ticks_on(25));
  EXPECT_EQ(base.sent, sent) << "BROKEN PROMISE";
  base.driving = false;
  base.at_rest = true;
  ASSERT_TRUE(drives());
  EXPECT_LE(base.commands()[sent].velocity.linear_um_s, 30'000) << "BROKEN PROMISE";
}

TEST_F(RobotHostTest, MovesToAnotherRelayWhenItsOwnDrains) {
  start();
  ASSERT_TRUE(drives());
  const std::string first = relays.all().back();
  site.drain_relay(first);
  ASSERT_TRUE(ticks_on(100));
  EXPECT_TRUE(drives());
  EXPECT_NE(relays.all().back(), first);
}

TEST_F(RobotHostTest, SaysThatACameraIsTooSlow) {
  start(600ms);
  ASSERT_TRUE(eventually([&] { return warned("s old"); }));
  ASSERT_TRUE(ticks_on(50));
  EXPECT_TRUE(site.seen().all().empty());
}

TEST_F(RobotHostTest, SaysThatACamerasClockIsAhead) {
  start(-1h);
  ASSERT_TRUE(eventually([&] { return warned("in the future"); }));
  ASSERT_TRUE(ticks_on(50));
  EXPECT_TRUE(site.seen().all().empty());
}

}  // namespace
}  // namespace leash::host
