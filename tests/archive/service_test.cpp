// A real archive on loopback and a real folder, with real links and custodians.
#include "archive/service.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "io/disk/posix_disk.h"
#include "io/net/socket_address.h"
#include "log/images/images.h"
#include "log/read/manifest.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"
#include "retention/archiver.h"
#include "retention/custodian.h"
#include "rig/disk/memory_disk.h"

namespace leash::archive {
namespace {

using log::rig::files_of;
using retention::Archiver;
using retention::Custodian;
using retention::CustodySettings;
using retention::make_link;
using retention::read_custody_settings;
using retention::Reply;
using retention::Request;
using testing::Contains;
using testing::HasSubstr;

constexpr double kUnpaced = 1e12;

Result<> anyone(const io::Claim& /*claim*/) { return {}; }

std::shared_ptr<io::Disk> lent(io::Disk& disk) { return {std::shared_ptr<void>(), &disk}; }

class Archive : public testing::Test {
 protected:
  Archive() {
    for (std::uint64_t boot = 1; boot <= 4; ++boot) log::rig::Drive(disk, {.boot = boot}).run(60s);
    written = files_of(disk);
  }

  void start() {
    service.emplace(loop, config, anyone,
                    [this](const std::string& what) { warnings.push_back(what); });
    address = fmt::format("127.0.0.1:{}", service->start().value());
    thread = std::jthread([this] { loop.run(); });
  }
  void stop() {
    loop.stop();
    thread = {};
  }
  void TearDown() override { stop(); }

  io::NodeKey issue(const std::string& name, wire::Role role = wire::Role::kRobot) {
    return io::issue_key(config.keyring, name, role).value();
  }

  std::string run(const io::NodeKey& with, double bytes_per_s = kUnpaced) {
    const auto link = make_link(address, with, bytes_per_s, {});
    const Result<> tended = Archiver(disk, BootId{4}, 0s).run(link.get());
    return tended ? "done" : tended.error().message;
  }

  void expect_archived(const std::string& folder, bool log_has_ended = false) {
    log::rig::Files sealed = written;
    if (!log_has_ended) {
      // The open one's last block has yet to be followed by a zero.
      std::string open = sealed.extract(std::prev(sealed.end())).mapped();
      open.pop_back();
      sealed[log::segment_name(4, BootId{4}, log::kOpenVariant)] = open;
    }
    log::rig::Files stored = files_of(*io::open_disk(config.folder / folder).value());
    EXPECT_EQ(stored.erase(log::kManifestName), 1);
    EXPECT_TRUE(stored == sealed);
  }

  log::rig::ScratchFolder scratch;
  ServiceConfig config{
      .listen = "127.0.0.1:0", .folder = scratch.path() / "archive", .keyring = io::new_keyring()};
  io::NodeKey key = issue("pickers:7");
  io::MemoryDisk disk;
  log::rig::Files written;
  std::vector<std::string> warnings;  // To be read after stop().
  std::string address;
  io::Loop loop;
  std::optional<Service> service;
  std::jthread thread;
};

TEST_F(Archive, ACustodianGivesTheRingsRoomToTheLogThoughNoImageComes) {
  log::rig::put(disk, "0000000001.leashimg", "old images");
  disk.set_full(true);
  const Custodian custodian(lent(disk), BootId{4}, {.keep = std::chrono::days(30)}, key,
                            [](const std::string&) {});
  // Reading the files meanwhile could meet one that was removed after it was listed.
  const auto has_ring = [&] { return disk.list().value().size() > written.size(); };
  for (int i = 0; i < 3000 && has_ring(); ++i) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(files_of(disk) == written);
}

TEST_F(Archive, ACustodianGivesOldClipsRoomToTheLogThoughClipsAreOff) {
  log::rig::put(disk, "0000000001-0000000000000004-0000000001.leashclip", "an old clip");
  disk.set_full(true);
  const Custodian custodian(lent(disk), BootId{4}, {.keep = std::chrono::days(30)}, key,
                            [](const std::string&) {});
  const auto has_clip = [&] { return disk.list().value().size() > written.size(); };
  for (int i = 0; i < 3000 && has_clip(); ++i) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(files_of(disk) == written);
}

TEST_F(Archive, TheLastCallWaitsForTheLogToBeSealedOrWarns) {
  struct Slow : log::rig::FlakyDisk {
    std::atomic<int> asks_left;
    bool being_written(const std::string& /*name*/) override { return --asks_left >= 0; }
  };
  start();
  for (const bool is_sealed : {false, true}) {
    Slow slow;
    slow.asks_left = is_sealed ? 3 : 1'000'000;
    log::rig::Drive(slow, {.boot = 4}).run(5s);
    std::vector<std::string> said;
    Custodian(
        lent(slow), BootId{4},
        {.archive = address, .bytes_per_s = kUnpaced, .last_call_within = is_sealed ? 60s : 1s},
        key, [&](const std::string& what) { said.push_back(what); })
        .finish();
    EXPECT_EQ(exists(config.folder / "pickers:7" / log::segment_name(1, BootId{4})), is_sealed);
    EXPECT_EQ(said.empty(), is_sealed);
  }
}

TEST_F(Archive, ClipsFollowTheLogAndGoFarSlowerWhileTheRadioIsShort) {
  const std::string clip = "0000000001-0000000000000004-0000000001.leashclip";
  log::rig::put(disk, "draft", std::string(300'000, 'x'));
  start();
  const Instant began = io::system_clock().now();
  Custodian custodian(
      lent(disk), BootId{4},
      {.archive = address, .bytes_per_s = 1e6, .keep = std::chrono::days(30), .period = 500ms}, key,
      [](const std::string&) {});
  custodian.spare_air(began);
  ASSERT_TRUE(disk.rename("draft", clip));
  const auto has_come = [&] { return exists(config.folder / "pickers:7" / clip); };
  for (int i = 0; i < 6000 && !has_come(); ++i) std::this_thread::sleep_for(10ms);
  ASSERT_TRUE(has_come());
  EXPECT_GT(io::system_clock().now() - began, 1200ms);
  EXPECT_TRUE(exists(config.folder / "pickers:7" / log::segment_name(3, BootId{3})));
}

TEST_F(Archive, ListensOnAKernelThatHasNoIpv6) {
  config.listen = "[::]:0";
  bool filtered = false;
  // The filter lasts as long as this thread and those that it starts.
  std::thread([&] {
    std::array<sock_filter, 6> steps{{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[0])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_INET6, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    }};
    const sock_fprog filter{steps.size(), steps.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    filtered = prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
    if (filtered) start();
  }).join();
  if (!filtered) GTEST_SKIP() << "this kernel has no seccomp";
  EXPECT_EQ(run(key), "done");
}

TEST_F(Archive, FilesSegmentsUnderTheNameThatTheKeyProves) {
  const io::NodeKey other = issue("../pickers:7");
  start();
  EXPECT_EQ(run(other), "done");
  expect_archived("%2E.%2Fpickers:7");
  EXPECT_EQ(files_of(disk).size(), 2);
}

TEST_F(Archive, ACallThatOnlyAsksLeavesNoEmptyFolder) {
  start();
  Request question;
  question.mutable_offer()->set_name(written.begin()->first);
  EXPECT_EQ(make_link(address, key, kUnpaced, {})->ask(question), Reply::WANTED);
  EXPECT_FALSE(exists(config.folder / "pickers:7"));
  EXPECT_EQ(run(key), "done");
  expect_archived("pickers:7");
}

TEST_F(Archive, RefusesEveryOtherKey) {
  io::Keyring elsewhere = io::new_keyring();
  io::NodeKey renamed = key;
  renamed.claim.identity.name = "pickers:8";
  const std::vector keys = {renamed, issue("pool:1", wire::Role::kServer), issue("stolen"),
                            io::issue_key(elsewhere, "pickers:7", wire::Role::kRobot).value()};
  config.keyring.nodes["stolen"].revoked = 1;
  start();
  for (const io::NodeKey& bad : keys) EXPECT_THAT(run(bad), HasSubstr("check that its keyring"));
  EXPECT_TRUE(files_of(disk) == written);
  EXPECT_TRUE(std::filesystem::is_empty(config.folder));

  EXPECT_EQ(run(key), "done");
  stop();
  EXPECT_THAT(warnings,
              Contains("refused stolen at 127.0.0.1: generation 1 of its key is revoked"));
}

TEST_F(Archive, CutsOffARobotThatIsRevokedInMidConversation) {
  start();
  const auto link = make_link(address, key, kUnpaced, {});
  Request request;
  request.mutable_offer()->set_name(written.begin()->first);
  EXPECT_EQ(link->ask(request), Reply::WANTED);
  config.keyring.nodes["pickers:7"].revoked = 1;
  const auto reloaded = std::make_shared<std::promise<void>>();
  loop.post([&, reloaded] {
    service->set_keyring(config.keyring);
    reloaded->set_value();
  });
  reloaded->get_future().wait();
  EXPECT_THAT(link->ask(request).error().message, HasSubstr("is revoked"));
}

TEST_F(Archive, BoundsWhatOneKeyCanStore) {
  config.bytes_per_robot_day = 10'000;
  start();
  EXPECT_THAT(run(key), HasSubstr("max_gb_per_robot_day"));
  EXPECT_TRUE(files_of(disk) == written);
}

TEST_F(Archive, ServesRobotsWhileIdleConnectionsFillIt) {
  config.most_sessions = 300;
  start();
  const io::SocketAddress to = io::to_socket_address(io::parse_address(address).value());
  std::vector<int> idle(320);
  for (int& fd : idle) {
    fd = socket(AF_INET, SOCK_STREAM, 0);
    ASSERT_EQ(connect(fd, &to.any, sizeof to), 0);
  }
  EXPECT_EQ(run(key), "done");
  for (const int fd : idle) close(fd);
}

TEST_F(Archive, CallersWhoWaitAreGreetedInAFewRoundsOfABusyLoop) {
  config.most_sessions = 1;
  service.emplace(loop, config, anyone, [](const std::string&) {});
  address = fmt::format("127.0.0.1:{}", service->start().value());
  const io::SocketAddress to = io::to_socket_address(io::parse_address(address).value());
  std::vector<int> callers(40);
  for (int& fd : callers) {
    fd = socket(AF_INET, SOCK_STREAM, 0);
    ASSERT_EQ(connect(fd, &to.any, sizeof to), 0);
  }
  // Each that is greeted takes the place of the one before.
  pollfd last_but_one{.fd = callers.end()[-2], .events = POLLIN};
  int rounds = 0;
  std::function<void()> work = [&] {
    ++rounds < 20 && poll(&last_but_one, 1, 200) == 0 ? loop.post(work) : loop.stop();
  };
  loop.post(work);
  loop.run();
  EXPECT_EQ(poll(&last_but_one, 1, 10'000), 1);
  for (const int fd : callers) close(fd);
}

TEST_F(Archive, WhileItIsCrowdedARobotSendsOnlyItsNewestRecords) {
  config.most_sessions = 3;
  const io::NodeKey others = issue("pickers:8");
  start();
  auto other = make_link(address, others, kUnpaced, {});
  const Request question = retention::offer_of({log::segment_name(1, BootId{1})});
  ASSERT_TRUE(other->ask(question));
  const auto has = [&](std::uint64_t number) {
    return exists(config.folder / "pickers:7" / log::segment_name(number, BootId{number}));
  };
  const Instant began = io::system_clock().now();
  Custodian custodian(
      lent(disk), BootId{4},
      {.archive = address, .bytes_per_s = kUnpaced, .keep = std::chrono::days(30), .period = 100ms},
      key, [](const std::string&) {});
  const auto comes = [&](std::uint64_t number) {
    for (int i = 0; i < 3000 && !has(number); ++i) std::this_thread::sleep_for(10ms);
    return has(number);
  };
  ASSERT_TRUE(comes(3));
  // It may have begun the oldest before it was told.
  EXPECT_FALSE(has(2));
  EXPECT_GT(custodian.behind(began + 1h), 59min);
  other.reset();
  EXPECT_TRUE(comes(1) && comes(2));
}

TEST_F(Archive, IsSentNoMoreThanTheRate) {
  start();
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(run(key, 200'000), "done");
  const std::size_t paced_bytes = 2 * written.begin()->second.size();
  EXPECT_GT(std::chrono::steady_clock::now() - began,
            1s * (static_cast<double>(paced_bytes) / 200'000));
}

TEST_F(Archive, HasItsFolderToItself) {
  start();
  io::Loop other;
  EXPECT_THAT(Service(other, config, anyone, {}).start().error().message,
              HasSubstr("has a writer"));
}

TEST_F(Archive, ACustodianWarnsOfAWrongKeyAndCatchesUpWithANewOne) {
  start();
  std::promise<std::string> warning;
  std::once_flag once;
  {
    Custodian custodian(
        lent(disk), BootId{4}, {.archive = address, .bytes_per_s = kUnpaced, .period = 10ms},
        {key.claim, io::random_secret()},
        [&](const std::string& what) { std::call_once(once, [&] { warning.set_value(what); }); });
    EXPECT_THAT(warning.get_future().get(), HasSubstr("old logs are piling up"));
    custodian.set_key(key);
    const auto listed = [&] {
      return io::open_disk(config.folder / "pickers:7")
          .and_then([](const auto& folder) { return log::Manifest::read(*folder); })
          .value_or(log::Manifest())
          .entries()
          .size();
    };
    const auto last_sent =
        config.folder / "pickers:7" / log::sent_name({.number = 3, .boot = BootId{3}});
    while (listed() < 3 || exists(last_sent)) std::this_thread::sleep_for(5ms);
    log::Image image;
    image.set_boot(4);
    image.set_frame(9);
    image.set_jpeg("a picture");
    custodian.keep_image(image);
  }
  expect_archived("pickers:7", true);
  EXPECT_EQ(log::ImageIndex::make(disk).value().find(BootId{4}, FrameNumber{9}).value().jpeg(),
            "a picture");
}

TEST_F(Archive, ACustodianWarnsTwoDaysBeforeTheDiskIsFull) {
  struct : log::rig::FlakyDisk {
    Result<std::uint64_t> free_bytes() override { return 200'000'000; }
  } small;
  std::promise<std::string> warning;
  const Custodian custodian(lent(small), BootId{4}, {.keep = std::chrono::days(30)}, key,
                            [&](const std::string& what) { warning.set_value(what); });
  EXPECT_THAT(warning.get_future().get(), HasSubstr("room for 40 h of driving"));
}

// At a byte a second, the transfer would outlast the test's time limit.
TEST_F(Archive, ACustodianStopsInMidTransfer) {
  start();
  {
    const Custodian custodian(lent(disk), BootId{4},
                              {.archive = address, .bytes_per_s = 1, .last_call_within = 10ms}, key,
                              [](const std::string&) {});
    while (!std::filesystem::exists(config.folder / "pickers:7" / "incoming.part")) {
      std::this_thread::sleep_for(5ms);
    }
  }
  EXPECT_TRUE(files_of(disk) == written);
}

std::string settings_of(const std::string& toml) {
  config::Document document = config::Document::parse(toml, "robot.toml").value();
  const CustodySettings settings = read_custody_settings(document.root().table("log"));
  const Result<> read = document.finish();
  return read ? describe(settings) : read.error().message;
}

TEST(CustodySettings, MustChooseWhenRecordsGo) {
  EXPECT_THAT(settings_of("[log]\n"), HasSubstr("keep_days = 30, or archive = "));
  EXPECT_THAT(settings_of("[log]\nkeep_days = 0"), HasSubstr("robot.toml:2: log.keep_days"));
  EXPECT_THAT(settings_of("[log]\narchive = ''"), HasSubstr("robot.toml:2: log.archive"));
  EXPECT_THAT(settings_of("[log]\nkeep_days = 1\nimages_mb = 2"), HasSubstr("0 or at least 8"));
  EXPECT_THAT(settings_of("[log]\nkeep_days = 1\nimages_gb_a_day = 0"), HasSubstr("robot.toml:3"));
  EXPECT_THAT(settings_of("[log]\nkeep_days = 1\nimages_gb_a_day = 2.5"), HasSubstr("2.5 GB"));
  EXPECT_THAT(settings_of("[log]\nkeep_days = 1"), HasSubstr("with clips take 2 GB"));
  EXPECT_THAT(settings_of("[log]\nkeep_days = 1\nclips_gb_a_day = 9"), HasSubstr("take 10.5 GB"));
  EXPECT_THAT(settings_of("[log]\nkeep_days = 7"), HasSubstr("records after 7 days of running,"));
  EXPECT_THAT(settings_of("[log]\narchive = 'a:1'"),
              HasSubstr("after 7 days of running and only once the archive at a:1"));
  EXPECT_THAT(settings_of("[log]\narchive = 'a:1'\nkeep_days = 7"), HasSubstr("running and only"));
}

}  // namespace
}  // namespace leash::archive
