// Nobody reads what a node says.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <atomic>
#include <future>
#include <thread>

#include "host/outlet.h"
#include "keys/key_files.h"
#include "leash/robot.h"
#include "log/segment.h"
#include "retention/link.h"
#include "site/program.h"

namespace leash {
namespace {

// A named pipe with no room in it.
class FullPipe {
 public:
  explicit FullPipe(const std::filesystem::path& path) {
    ::mkfifo(path.c_str(), 0600);
    ends_ = ::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC);
    while (::write(ends_, "........", 8) > 0) continue;
  }
  ~FullPipe() { ::close(ends_); }

  // All that has been read so far.
  const std::string& read() {
    for (char byte = 0; ::read(ends_, &byte, 1) > 0;) text_ += byte;
    return text_;
  }

 private:
  int ends_;
  std::string text_;
};

class UnreadConsole : public testing::Test, public DeadlineMotorBase {
 protected:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override { speed = command.linear_m_s; }

  bool drives(Robot& robot) {
    robot.set_instruction("go");
    return test::eventually([&] {
      std::this_thread::sleep_for(50ms);
      robot.add_frame(RobotClock::now(), "a picture");
      return speed == 0.5;
    });
  }

  test::Site site;
  std::atomic<double> speed = 0;
};

TEST_F(UnreadConsole, ARobotDrivesAndLogs) {
  FullPipe pipe(site.folder() / "pipe");
  const int usual = ::dup(STDERR_FILENO);
  const int full = ::open((site.folder() / "pipe").c_str(), O_WRONLY);
  ::dup2(full, STDERR_FILENO);
  {
    Robot robot(site.write_robot_config(), *this);
    EXPECT_TRUE(drives(robot));
    EXPECT_TRUE(
        test::eventually([&] { return pipe.read().find("attached to") != std::string::npos; }));
  }
  ::dup2(usual, STDERR_FILENO);
  ::close(usual);
  ::close(full);
  EXPECT_GT(test::read_log(site.folder() / "log").count(log::Record::kStarted), 0);
}

TEST_F(UnreadConsole, ARobotDrivesWhileItsProgramSitsOnANotice) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  Robot robot(site.write_robot_config(), *this, [&](const std::string&) { released.wait(); });
  EXPECT_TRUE(drives(robot));
  release.set_value();
}

TEST_F(UnreadConsole, ANodeServesAndExits) {
  const FullPipe pipe(site.folder() / "pipe");
  ASSERT_TRUE(io::write_keyring(site.folder() / "keyring.toml", site.keyring()));
  // It cannot tell its port, so it gets a loopback address of its own.
  const pid_t pid = ::getpid();
  const std::string address =
      fmt::format("127.{}.{}.{}:7310", 1 + (pid >> 16), (pid >> 8) & 255, pid & 255);
  const std::string config = site.folder().write(
      "archive.toml", fmt::format("hardware = 'pretend'\nfolder = 'archive'\nkeyring = "
                                  "'keyring.toml'\nlisten = '{}'\nrelays = '{}'",
                                  address, site.addresses()[0]));
  // The `#` leaves out the usual redirection.
  test::Leash archive(fmt::format("archive {} 2>{} #", config, (site.folder() / "pipe").string()));
  retention::Request offer;
  offer.mutable_offer()->set_name(log::segment_name(1, BootId{1}));
  ASSERT_TRUE(test::eventually([&] {
    return retention::make_link(address, site.robot_key(), 1e9, {})->ask(offer).has_value();
  }));
  archive.signal(SIGTERM);
  EXPECT_EQ(archive.finish(), "exit 0");
}

TEST(Outlet, KeepsABoundedNumberOfCallsAndCountsTheRest) {
  std::promise<void> entered;
  std::promise<void> release;
  std::uint64_t made = 0;
  std::uint64_t lost = 0;
  {
    host::Outlet outlet([&](std::uint64_t calls) { lost += calls; });
    outlet.offer([&] {
      entered.set_value();
      release.get_future().wait();
    });
    entered.get_future().wait();
    for (int i = 0; i < 5000; ++i) outlet.offer([&] { ++made; });
    outlet.insist([&] { ++made; });
    release.set_value();
  }
  EXPECT_EQ(made, host::Outlet::kMaxWaiting + 1);
  EXPECT_EQ(lost, 5000 - host::Outlet::kMaxWaiting);
}

}  // namespace
}  // namespace leash
