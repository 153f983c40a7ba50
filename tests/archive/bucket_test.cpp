// A real archive on loopback and a real folder, with a bucket in memory. tests/real/bucket has a
// real one.
#include <gmock/gmock.h>

#include <mutex>
#include <sstream>
#include <thread>

#include "archive/bucket/fetch.h"
#include "archive/bucket/mirror.h"
#include "archive/service.h"
#include "io/disk/posix_disk.h"
#include "log/inspect/inspect.h"
#include "log/read/folders.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "retention/archiver.h"
#include "retention/clip_sender.h"
#include "rig/disk/memory_disk.h"

namespace leash::archive {
namespace {

using log::rig::files_of;
using log::rig::kAfternoon;
using testing::HasSubstr;

class MemoryBucket final : public Bucket {
 public:
  Result<> put(const std::string& key, const std::string& bytes) override {
    if (!takes) return fail("it is full");
    if (!forgets) set(key, {retention::sha256_of(bytes), bytes});
    return {};
  }
  Result<std::optional<Object>> head(const std::string& key) override { return find(key); }
  Result<std::optional<Object>> get(const std::string& key) override {
    if (!gives && key.ends_with(".leashlog")) return fail("it is busy");
    return find(key);
  }
  Result<std::string> read(const std::string& key, std::uint64_t offset,
                           std::size_t bytes) override {
    if (!gives) return fail("it is busy");
    return find(key).value().bytes.substr(offset, bytes);
  }
  Result<Listing> list(const std::string& folder) override {
    if (!lists) refusals += folder.starts_with('.');
    if (!lists || (!lists_robots && folder == "picker/")) return fail("it is down");
    const std::lock_guard lock(mutex_);
    Listing listing;
    for (const auto& [key, object] : objects_) {
      if (!key.starts_with(folder)) continue;
      const std::string name = key.substr(folder.size());
      const std::string first = name.substr(0, name.find('/'));
      if (first == name) listing.files.push_back({name, object.bytes.size()});
      if (first != name && std::ranges::count(listing.folders, first) == 0)
        listing.folders.push_back(first);
    }
    return listing;
  }
  [[nodiscard]] std::string url() const override { return "memory:"; }

  std::optional<Object> find(const std::string& key) {
    const std::lock_guard lock(mutex_);
    return objects_.contains(key) ? std::optional(objects_[key]) : std::nullopt;
  }
  void set(const std::string& key, const Object& object) {
    const std::lock_guard lock(mutex_);
    objects_[key] = object;
  }
  void erase(const std::string& key) {
    const std::lock_guard lock(mutex_);
    objects_.erase(key);
  }

  std::atomic<bool> takes = true, gives = true, lists = true, lists_robots = true, forgets = false;
  std::atomic<int> refusals = 0;  // Of the archive's regular look.

 private:
  std::mutex mutex_;
  std::map<std::string, Object> objects_;
};

bool comes_true(const std::function<bool()>& fact) {
  for (int i = 0; i < 6000 && !fact(); ++i) std::this_thread::sleep_for(5ms);
  return fact();
}

log::Findings findings_in(const std::filesystem::path& folder) {
  std::ostringstream ignored;
  return log::verify(*io::open_disk(folder).value(), ignored).value();
}

std::string segment_of_boot(std::uint64_t boot) { return log::segment_name(boot, BootId{boot}); }

// The robot has a segment for each of five boots, and the last is open.
class Bucketed : public testing::Test {
 protected:
  Bucketed() {
    for (std::uint64_t boot = 1; boot <= 5; ++boot)
      log::rig::Drive(robot, {.boot = boot, .starts = kAfternoon + 1h * int(boot)}).run(30s);
    written = files_of(robot);
  }

  void start() {
    service.emplace(
        loop.emplace(), config, [](const io::Claim&) { return Result<>(); },
        [](const std::string&) {});
    address = fmt::format("127.0.0.1:{}", service->start().value());
    thread = std::jthread([this] { loop->run(); });
  }
  void stop() {
    if (loop) loop->stop();
    thread = {};
    service.reset();
  }
  void TearDown() override { stop(); }

  // Gives the last reply.
  retention::Reply call(retention::Archiver& with) {
    const auto link = retention::make_link(address, key, 1e12, {});
    const Result<> tended = with.run(link.get());
    EXPECT_TRUE(tended) << tended.error().message;
    return link->last_reply();
  }
  void archive_all() {
    start();
    call(deleting);
    ASSERT_EQ(log::list_segments(robot)->size(), 2);
    ASSERT_TRUE(comes_true([&] { return is_restored(); }));
  }
  bool is_restored() {
    return exists(folder / kRestoredName) && !exists(folder / log::kRestoringName);
  }
  bool has_back(std::uint64_t boot) {
    const std::string name = segment_of_boot(boot);
    const auto disk = io::open_disk(folder);
    return disk && (*disk)->read(name, 0, 1 << 20) == written[name];
  }

  log::rig::ScratchFolder scratch;
  std::shared_ptr<MemoryBucket> bucket = std::make_shared<MemoryBucket>();
  ServiceConfig config{
      .listen = "127.0.0.1:0",
      .folder = scratch.path() / "archive",
      .keyring = io::new_keyring(),
      .bucket = bucket,
      .bucket_limits = {
          .round = 10ms, .patience = 60s, .alarm = 1h, .open_rest = 1h, .kept_free = 0}};
  const std::filesystem::path folder = config.folder / "picker";
  io::NodeKey key = io::issue_key(config.keyring, "picker", wire::Role::kRobot).value();
  io::MemoryDisk robot;
  log::rig::Files written;
  retention::Archiver deleting{robot, BootId{5}, 0s};
  retention::Archiver keeping{robot, BootId{5}, 24h};
  std::string address;
  std::optional<io::Loop> loop;
  std::optional<Service> service;
  std::jthread thread;
};

TEST_F(Bucketed, ARobotDeletesNothingWhileTheBucketIsFullOrOnlySaysYes) {
  config.bucket_limits.alarm = 1s;
  bucket->takes = false;
  start();
  for (const bool says_yes : {false, true}) {
    bucket->forgets = says_yes;
    bucket->takes = says_yes;
    EXPECT_TRUE(comes_true([&] {
      retention::Archiver restarted(robot, BootId{5}, 0s);
      return call(restarted).bucket_fails();
    }));
    EXPECT_TRUE(files_of(robot) == written) << "BROKEN PROMISE";
    EXPECT_TRUE(has_back(4) && exists(folder / log::segment_name(5, BootId{5}, log::kOpenVariant)));
  }
  bucket->forgets = false;
  EXPECT_TRUE(comes_true([&] { return bucket->find("picker/" + segment_of_boot(4)).has_value(); }));
  EXPECT_TRUE(
      comes_true([&] { return !call(deleting).bucket_fails() && robot.list()->size() == 2; }));
}

TEST_F(Bucketed, ARobotAsksTheBucketAgainBeforeEachDeletion) {
  start();
  call(keeping);
  bucket->takes = false;
  bucket->erase("picker/" + segment_of_boot(1));
  call(deleting);
  EXPECT_TRUE(files_of(robot) == written) << "BROKEN PROMISE";
}

TEST_F(Bucketed, AClipIsWantedOnTheRobotUntilTheBucketHasIt) {
  log::rig::put(robot, "0000000007-0000000000000005-1893456000.leashclip", "frames");
  retention::ClipSender sender(robot);
  start();
  for (const bool takes : {false, true}) {
    bucket->takes = takes;
    const auto link = retention::make_link(address, key, 1e12, {});
    ASSERT_TRUE(link->ask(retention::offer_of({segment_of_boot(1)})));
    EXPECT_EQ(sender.run(*link, [] { return true; }), false);
    EXPECT_EQ(sender.wanted_from(), takes ? 8 : 7);
  }
}

TEST_F(Bucketed, ADifferentObjectOfOneNameStaysAndPermitsNoDeletionByItself) {
  const std::string name = segment_of_boot(1);
  start();
  call(keeping);
  bucket->set("picker/" + name, {"", std::string(written[name].size(), 'x')});
  call(deleting);
  EXPECT_EQ(bucket->find("picker/" + name).value().bytes.front(), 'x');
  EXPECT_EQ(bucket->find("picker/" + second_name(name, retention::sha256_of(written[name])))
                .value()
                .bytes,
            written[name]);
}

TEST_F(Bucketed, AWipedFolderIsNotKnownToBeWholeUntilItIsRestoredAndNothingIsSentAgain) {
  start();
  call(keeping);
  stop();
  remove_all(config.folder);
  bucket->gives = false;
  start();
  retention::Archiver restarted(robot, BootId{5}, 24h);
  for (const auto& [name, bytes] : written) {
    const auto link = retention::make_link(address, key, 1e12, {});
    EXPECT_EQ(link->ask(retention::offer_of({name, bytes.size()})) == Reply::LISTED,
              name != segment_of_boot(5));
  }
  bucket->lists = false;  // So the restore cannot end.
  bucket->gives = true;
  call(restarted);
  EXPECT_EQ(restarted.losses(), 0);
  EXPECT_FALSE(findings_in(folder).unknown.empty());
  bucket->lists = true;
  EXPECT_TRUE(comes_true([&] { return is_restored(); }));
  EXPECT_TRUE(has_back(1) && has_back(4));
  EXPECT_TRUE(findings_in(folder).empty());
}

TEST_F(Bucketed, WhatARobotSendsWhileDiskAndBucketAreBothGoneHidesNothing) {
  archive_all();
  stop();
  remove_all(config.folder);
  bucket->lists = false;
  start();
  retention::Archiver restarted(robot, BootId{5}, 0s);
  call(restarted);
  EXPECT_TRUE(has_back(4));
  EXPECT_FALSE(findings_in(folder).unknown.empty());
  bucket->lists = true;
  EXPECT_TRUE(comes_true([&] { return is_restored(); }));
  EXPECT_TRUE(has_back(1));
  EXPECT_TRUE(findings_in(folder).empty());
}

TEST_F(Bucketed, AFolderThatIsWipedUnderItComesBackThoughNoRobotCalls) {
  config.keyring.site.name = "leeds";
  archive_all();
  std::filesystem::rename(config.folder, scratch.path() / "gone");
  ASSERT_TRUE(comes_true([&] { return is_restored(); }));
  EXPECT_EQ(log::site_of(*io::open_disk(folder).value(), "picker"), "leeds");
  EXPECT_TRUE(has_back(1) && has_back(4));
}

TEST_F(Bucketed, ABackupGetsWhatCameSinceAndPrunedFilesStayAway) {
  archive_all();
  stop();
  remove(folder / segment_of_boot(1));
  bucket->erase("picker/" + segment_of_boot(2));
  start();
  ASSERT_TRUE(comes_true([&] { return bucket->find("picker/" + segment_of_boot(2)).has_value(); }));
  stop();
  EXPECT_TRUE(is_restored() && !has_back(1));

  remove(folder / segment_of_boot(4));
  const auto disk = io::open_disk(folder).value();
  const log::Manifest whole = log::Manifest::read(*disk).value();
  log::Manifest older;
  for (const auto& entry : std::span(whole.entries()).first(3)) older.add(entry);
  ASSERT_TRUE(older.write(*disk));
  start();
  EXPECT_TRUE(comes_true([&] { return has_back(4) && is_restored(); }));
}

TEST_F(Bucketed, ARobotWhoseFolderCannotBeListedIsMissed) {
  archive_all();
  stop();
  remove_all(config.folder);
  bucket->lists_robots = false;
  start();
  ASSERT_TRUE(comes_true([&] { return exists(folder / log::kRestoringName); }));
  EXPECT_EQ(log::find_logs({&config.folder, 1}).logs.size(), 1);
  EXPECT_FALSE(findings_in(folder).empty());
}

TEST_F(Bucketed, ADamagedManifestHoldsUpNoSegment) {
  archive_all();
  stop();
  remove_all(config.folder);
  bucket->set("picker/manifest.txt", {retention::sha256_of("as it was"), "damaged"});
  start();
  EXPECT_TRUE(comes_true([&] { return is_restored() && has_back(1) && has_back(4); }));
}

TEST_F(Bucketed, AStoreThatHasGoneBackInTimeIsFilledAgain) {
  archive_all();
  for (const bool was_down : {true, false}) {
    bucket->lists = !was_down;
    ASSERT_TRUE(comes_true(
        [&, seen = bucket->refusals.load()] { return !was_down || bucket->refusals > seen; }));
    bucket->erase("picker/manifest.txt");
    for (const int boot : {1, 4}) bucket->erase("picker/" + segment_of_boot(boot));
    bucket->lists = true;
    retention::Archiver restarted(robot, BootId{5}, 0s);
    if (!was_down) call(restarted);
    EXPECT_TRUE(comes_true([&] {
      return bucket->find("picker/" + segment_of_boot(1)) && bucket->find("picker/manifest.txt");
    }));
  }
}

TEST_F(Bucketed, AnOpenSegmentGoesOnceItsRobotHasFallenSilent) {
  config.bucket_limits.open_rest = 300ms;
  archive_all();
  const std::string open = log::segment_name(5, BootId{5}, log::kOpenVariant);
  const std::string bytes = io::open_disk(folder).value()->read(open, 0, 1 << 20).value();
  EXPECT_TRUE(comes_true([&] { return bucket->find("picker/" + open).has_value(); }));
  stop();
  remove_all(config.folder);
  start();
  EXPECT_TRUE(comes_true([&] { return is_restored(); }));
  EXPECT_EQ(io::open_disk(folder).value()->read(open, 0, 1 << 20), bytes);
  EXPECT_TRUE(findings_in(folder).empty());
}

TEST_F(Bucketed, NoKeyLeadsOutOfTheFolder) {
  bucket->set("../" + segment_of_boot(1), {"", "outside"});
  bucket->set("picker/notes.txt", {"", "not Leash's"});
  archive_all();
  EXPECT_FALSE(exists(scratch.path() / segment_of_boot(1)) || exists(folder / "notes.txt"));
}

class BucketFetch : public Bucketed {
 protected:
  // The first boot has segments 1 to 10, from 14:03. The next has no time, and the last is at
  // 18:03.
  BucketFetch() {
    const auto drive = [&](std::uint64_t boot, WallTime starts, Duration lasts) {
      log::rig::Drive one(day, {.boot = boot, .starts = starts});
      one.witnessed = false;
      one.run(lasts);
      one.shut_down();
    };
    drive(1, kAfternoon, 95min);
    drive(2, WallTime(), 10s);
    drive(3, kAfternoon + 4h, 10s);
    start();
    const auto link = retention::make_link(address, key, 1e12, {});
    EXPECT_TRUE(retention::Archiver(day, BootId{3}, 24h).run(link.get(), true));
    EXPECT_TRUE(comes_true([&] { return is_restored(); }));
    stop();
  }

  std::string fetch(log::Window window) {
    remove_all(to);
    std::string numbers;
    EXPECT_TRUE(find_logs(*bucket, "", [&](const BucketLog& log) {
      const auto files = fetch_log(*bucket, log, window, to);
      if (!files) numbers = files.error().message;
      for (const io::FileInfo& file : files.value_or(std::vector<io::FileInfo>()))
        numbers += fmt::format("{} ", log::parse_segment(file).value().number);
    }));
    return numbers;
  }

  io::MemoryDisk day;
  const std::filesystem::path to = scratch.path() / "fetched";
};

TEST_F(BucketFetch, TakesASpanWithItsNeighboursAndShowsWhatTheBucketHasLost) {
  EXPECT_EQ(fetch({kAfternoon + 45min, kAfternoon + 46min}), "4 5 6 ");
  EXPECT_TRUE(findings_in(to).empty());
  EXPECT_EQ(fetch({kAfternoon + 92min, kAfternoon + 5h}), "9 10 11 12 ");
  EXPECT_TRUE(findings_in(to).empty());
  EXPECT_EQ(fetch({kAfternoon + 2h, kAfternoon + 3h}), "");
  EXPECT_FALSE(exists(to));

  bucket->erase("picker/" + log::segment_name(12, BootId{3}));
  for (const log::Window window :
       {log::Window(), log::Window{kAfternoon + 92min, kAfternoon + 5h}}) {
    fetch(window);
    EXPECT_FALSE(findings_in(to).damage.empty());
  }
  bucket->gives = false;
  EXPECT_EQ(fetch({kAfternoon, kAfternoon + 1min}), "it is busy");
  EXPECT_EQ(fetch({}), "it is busy");
}

TEST_F(BucketFetch, AHoleInABootIsFilledAndItsPrunedStartIsNot) {
  const auto name = [&](int number) { return folder / log::segment_name(number, BootId{1}); };
  for (const int number : {1, 4, 5}) remove(name(number));
  start();
  EXPECT_TRUE(comes_true([&] { return exists(name(4)) && exists(name(5)); }));
  stop();
  EXPECT_FALSE(exists(name(1)));
}

TEST_F(BucketFetch, TheSegmentThatWasOpenInABackupComesBackWhole) {
  const auto sealed = folder / log::segment_name(4, BootId{1});
  const auto open = folder / log::segment_name(4, BootId{1}, log::kOpenVariant);
  rename(sealed, open);
  resize_file(open, file_size(open) / 2);
  start();
  EXPECT_TRUE(comes_true([&] { return exists(sealed); }));
  EXPECT_TRUE(findings_in(folder).damage.empty());
}

TEST(BucketConfig, RefusesWhatWouldReachNoBucket) {
  const log::rig::ScratchFolder scratch;
  const auto disk = io::make_disk(scratch.path()).value();
  log::rig::put(*disk, "keys",
                "\xEF\xBB\xBF[default]\r\naws_access_key_id=a\r\n# Ours.\r\naws_secret_access_key "
                "= b/+=\r\n");
  log::rig::put(*disk, "half", "aws_access_key_id = a\n");
  const auto read = [&](const std::string& table) {
    auto document =
        config::Document::parse("[bucket]\n" + table, scratch.path() / "a.toml").value();
    const std::shared_ptr<Bucket> bucket = read_only_bucket(document.root());
    return document.finish() ? bucket->url() : document.finish().error().message;
  };
  const std::string keys = "\ncredentials = 'keys'";
  EXPECT_EQ(read("url = 'https://s3.example/logs'" + keys), "https://s3.example/logs/");
  EXPECT_EQ(read("url = 'http://[::1]:83/logs/a/b/'" + keys), "http://[::1]:83/logs/a/b/");
  EXPECT_THAT(read(keys), HasSubstr("url: missing"));
  for (const char* url : {"s3://logs/a", "https://s3.example", "https://a:b@s3.example/logs",
                          "https://s3.example/logs/../b", "file:///etc/logs"}) {
    EXPECT_THAT(read(fmt::format("url = '{}'{}", url, keys)), HasSubstr("url: must be like"));
  }
  EXPECT_THAT(read("url = 'https://s3.example/logs'\ncredentials = 'half'"),
              HasSubstr("needs aws_access_key_id and aws_secret_access_key"));
  EXPECT_THAT(read("url = 'https://s3.example/logs'\ncredentials = 'none'"),
              HasSubstr("cannot read"));
}

}  // namespace
}  // namespace leash::archive
