// Cuts the power of real ext4 file systems under a robot and its archive, with the ioctl that drops
// all that is unsynced. It mounts images of its own on loop devices, so it needs root.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <list>
#include <random>
#include <thread>

#include "archive/service.h"
#include "io/disk/posix_disk.h"
#include "log/replayed.h"
#include "log/rig/files.h"
#include "retention/custodian.h"
#include "rig/disk/memory_disk.h"

namespace leash {
namespace {

class FileSystem {
 public:
  FileSystem() {
    shell("truncate -s 256M image && mkfs.ext4 -q -b 4096 image && mkdir mounted"), mount();
  }
  ~FileSystem() { shell("umount mounted"); }

  [[nodiscard]] std::filesystem::path root() const { return scratch_.path() / "mounted"; }

  void cut_power() const {
    constexpr unsigned long kShutDown = _IOR('X', 125, std::uint32_t);
    std::uint32_t flush_nothing = 2;
    const int fd = open(root().c_str(), O_RDONLY);
    EXPECT_EQ(ioctl(fd, kShutDown, &flush_nothing), 0);
    close(fd);
  }
  void restart() const { shell("umount mounted"), mount(); }

 private:
  void mount() const { shell("mount -o loop image mounted"); }
  void shell(const char* line) const {
    if (std::system(fmt::format("cd {} && {}", scratch_.path().string(), line).c_str()) != 0) {
      std::abort();
    }
  }

  log::rig::ScratchFolder scratch_;
};

TEST(PowerCut, LosesNoCommandOnEitherSide) {
  const FileSystem robot;
  const FileSystem archive;
  archive::ServiceConfig config{
      .listen = "127.0.0.1:0", .folder = archive.root() / "a", .keyring = io::new_keyring()};
  const io::NodeKey key = io::issue_key(config.keyring, "r", wire::Role::kRobot).value();
  Random random(std::random_device{}());
  std::list<log::rig::Drive> drives;

  for (std::uint64_t boot = 1; boot <= 200; ++boot) {
    {
      io::Loop loop;
      archive::Service service(loop, config, [](const io::Claim&) { return Result<>(); }, {});
      const std::string address = fmt::format("127.0.0.1:{}", service.start().value());
      const std::jthread serving([&] { loop.run(); });
      const std::shared_ptr<io::Disk> disk = io::make_disk(robot.root() / "log").value();
      const retention::Custodian custodian(
          disk, BootId{boot},
          {.archive = address, .bytes_per_s = 1e9, .period = 1ms, .last_call_within = 0s}, key, {});
      // The two cuts come in either order.
      const auto cut_soon = [&](const FileSystem& side) {
        return std::jthread([&side, wait = from_seconds(random.uniform(0, 0.12))] {
          std::this_thread::sleep_for(wait);
          side.cut_power();
        });
      };
      std::array cutters{cut_soon(robot), cut_soon(archive)};
      log::rig::Drive& drive = drives.emplace_back(*disk, log::rig::DriveOptions{.boot = boot});
      drive.run_wildly(60s);
      for (std::jthread& cutter : cutters) cutter.join();
      drive.run(1s);  // A write fails, and so the writer closes its file.
      loop.stop();
    }
    robot.restart();
    archive.restart();
  }

  io::MemoryDisk both;
  for (const auto& folder : {archive.root() / "a/r", robot.root() / "log"}) {
    const log::rig::Files files = log::rig::files_of(*io::open_disk(folder).value());
    for (const auto& [name, bytes] : files) log::rig::put(both, name, bytes);
    fmt::print("{} files in {}\n", files.size(), folder.string());
  }
  log::Replayed log(both);
  EXPECT_THAT(log.damage, testing::IsEmpty());
  std::ptrdiff_t driven = 0;
  for (std::uint64_t boot = 0; const log::rig::Drive& drive : drives) {
    expect_each_command_logged(log.boots[++boot], drive);
    driven += log::driven_ticks(drive);
  }
  EXPECT_GT(driven, 10'000);
  fmt::print("{} driven ticks, {} torn tails\n", driven, log.torn);
}

TEST(FullDisk, StopsPlansUntilThereIsRoom) {
  const FileSystem robot;
  const std::unique_ptr<io::Disk> disk = io::make_disk(robot.root() / "log").value();
  log::rig::Drive drive(*disk);
  drive.run(5s);
  std::unique_ptr<io::File> hog = disk->create("hog").value();
  while (hog->append(std::string(1 << 16, 'x'))) continue;
  ASSERT_TRUE(hog->sync());
  while (hog->append(std::string(4096, 'x'))) continue;
  drive.run(30s);
  const Tick full = drive.tick();
  drive.run(10s);
  EXPECT_EQ(log::driven_ticks(drive, full), 0);

  hog.reset();
  ASSERT_TRUE(disk->remove("hog"));
  drive.run(5s);
  drive.shut_down();
  EXPECT_GT(log::driven_ticks(drive, full), 0);
  log::Replayed log(*disk);
  EXPECT_EQ(log.boots[0xb001].confirmed, log::motors_of(drive));
  EXPECT_THAT(log.damage, testing::IsEmpty());
}

TEST(Syncs, AreTimed) {
  const FileSystem robot;
  const std::unique_ptr<io::Disk> disk = io::make_disk(robot.root() / "log").value();
  log::rig::Drive drive(*disk);
  const auto began = std::chrono::steady_clock::now();
  drive.run(20min);
  EXPECT_GT(log::driven_ticks(drive), 0);
  const std::chrono::duration<double, std::milli> took = std::chrono::steady_clock::now() - began;
  fmt::print("{:.2f} ms a record\n", took.count() / static_cast<double>(drive.durable.size()));
}

}  // namespace
}  // namespace leash
