#include "host/robot/motors/restraints.h"

#include <gmock/gmock.h>

#include <cmath>
#include <fstream>

#include "host/robot/saved_freeze.h"
#include "host/robot/saved_pin.h"
#include "io/disk/posix_disk.h"
#include "log/rig/flaky_disk.h"
#include "site/site.h"

namespace leash::host {
namespace {

using testing::HasSubstr;

double saved_on(io::Disk& disk) { return LimitFile(disk).load().value(); }

TEST(LimitFile, NoRestartFindsAHigherLimitAndAllFindOneThatIsSteady) {
  for (int good_calls = 0; good_calls < 40; ++good_calls) {
    for (int steps = 1; steps <= 20; ++steps) {
      log::rig::FlakyDisk disk;
      Random random(good_calls);
      LimitFile file(disk);
      ASSERT_EQ(file.load(), HUGE_VAL);
      ASSERT_TRUE(file.save(Instant(1h), 2));
      disk.fail(good_calls, 1 + good_calls % 3);
      Instant now{1h};
      double limit = 0;
      for (int step = 1; step <= steps; ++step) {
        const double was_saved = saved_on(disk);
        limit = step % 7 == 0 ? HUGE_VAL : 1.0 / step;
        while (!file.save(now += 100ms, limit)) {
          EXPECT_GT(saved_on(disk), 0) << "a failure leaves an earlier limit";
        }
        ASSERT_LE(saved_on(disk), limit);
        ASSERT_GE(saved_on(disk), limit == HUGE_VAL ? was_saved : 0.8 * limit);
      }
      const bool steady = good_calls % 2 == 0;
      while (steady && !file.save(now += 500ms, limit)) {
      }
      disk.lose_power(random);
      EXPECT_LE(saved_on(disk), limit);
      // A rise may be saved late, but it leaves what the limit before it had.
      const double before = 1.0 / (limit == HUGE_VAL ? steps - 1 : steps);
      EXPECT_GE(saved_on(disk), steady ? limit : 0.8 * before);
    }
  }
}

TEST(LimitFile, AChangeFromASteadyLimitOutlastsAPowerCutAtOnce) {
  for (const double limit : {0.0, 0.3, 0.9, HUGE_VAL}) {
    log::rig::FlakyDisk disk;
    Random random(1);
    LimitFile file(disk);
    ASSERT_TRUE(file.load());
    ASSERT_TRUE(file.save(Instant(1h), 0.6));
    ASSERT_TRUE(file.save(Instant(1h + 500ms), limit));
    disk.lose_power(random);
    EXPECT_EQ(saved_on(disk), limit);
  }
}

TEST(LimitFile, ALimitIsSavedAtOnceThoughTheFileOfALiftedOneHasGone) {
  log::rig::FlakyDisk disk;
  LimitFile file(disk);
  ASSERT_TRUE(file.load());
  ASSERT_TRUE(file.save(Instant(1h), 0.5));
  ASSERT_TRUE(file.save(Instant(2h), HUGE_VAL));
  ASSERT_TRUE(disk.remove("speed_limit=inf"));
  ASSERT_TRUE(file.save(Instant(3h), 0.2));
  EXPECT_EQ(saved_on(disk), 0.2);
}

// As Restraints does, it calls save() on each change and at next_due(), and at no other time.
TEST(LimitFile, ARiseOfALimitThatKeepsChangingIsSavedWithinFiveSeconds) {
  for (const Duration period : {20ms, 170ms, 330ms, 490ms}) {
    for (int rise_at = 3; rise_at < 30; ++rise_at) {
      log::rig::FlakyDisk disk;
      LimitFile file(disk);
      ASSERT_TRUE(file.load());
      Instant now{1h};
      const Instant deadline = now + (rise_at - 1) * period + 1ms + 5s;
      for (int step = 0; now <= deadline; ++step) {
        // The last fall comes just before the rise, which then has longest to wait.
        const double level = step >= rise_at ? 1 : step == rise_at - 1 ? 0.1 : 0.5;
        const double limit = level + step % 2 * 0.001;
        ASSERT_TRUE(file.save(now, limit));
        now += step == rise_at - 1 ? 1ms : period;
        while (file.next_due() < now && file.next_due() <= deadline) {
          ASSERT_TRUE(file.save(file.next_due(), limit));
        }
        ASSERT_LE(saved_on(disk), limit);
      }
      Random random(1);
      disk.lose_power(random);
      EXPECT_GE(saved_on(disk), 0.8) << "changes every " << period / 1ms << " ms";
    }
  }
}

TEST(LimitFile, ALimitThatChangesAtFiftyHertzIsSeldomSynced) {
  const auto syncs_in = [](int seconds, const auto& limit_at) {
    log::rig::FlakyDisk disk;
    LimitFile file(disk);
    EXPECT_TRUE(file.load());
    int syncs = 0;
    std::string name;
    for (int tick = 0; tick < 50 * seconds; ++tick) {
      EXPECT_TRUE(file.save(Instant(1h + tick * kTickPeriod), limit_at(tick)));
      const std::vector<io::FileInfo> files = disk.list().value();
      EXPECT_EQ(files.size(), 1);
      syncs += std::exchange(name, files[0].name) != files[0].name ? 1 : 0;
    }
    return syncs;
  };
  EXPECT_LE(syncs_in(3600, [](int tick) { return 0.51 - tick % 2 * 0.01; }), 3);
  EXPECT_LE(syncs_in(2, [](int tick) { return 1 - tick * 0.007; }), 7);
  EXPECT_LE(syncs_in(3600, [](int tick) { return 0.6 + 0.4 * std::sin(tick * 0.1); }), 3600);
}

// Its calls hang, or fail, while a test says so.
class BalkyDisk final : public io::Disk {
 public:
  Result<std::unique_ptr<io::File>> create(const std::string& name) override {
    created.add(name);
    hangs.wait(true);
    if (fails) return fail("no space left");
    return real_->create(name);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return real_->rename(from, to);
  }
  Result<> remove(const std::string& name) override { return real_->remove(name); }
  Result<> settle(const std::string& name) override { return real_->settle(name); }
  Result<std::vector<io::FileInfo>> list() override { return real_->list(); }
  Result<std::string> read(const std::string& name, std::uint64_t at, std::size_t bytes) override {
    return real_->read(name, at, bytes);
  }
  Result<std::uint64_t> free_bytes() override { return real_->free_bytes(); }

  [[nodiscard]] std::filesystem::path path() const { return folder_ / "log"; }

  test::Shared<std::string> created;
  std::atomic<bool> hangs = false;
  std::atomic<bool> fails = false;

 private:
  test::Folder folder_;
  std::unique_ptr<io::Disk> real_ = io::make_disk(folder_ / "log").value();
};

class RestraintsTest : public testing::Test {
 protected:
  Restraints::Flag& restart() {
    restraints.emplace(
        io::system_clock(), disk, [this](const std::string& text) { warnings.add(text); },
        Restraints::HowTo{"lift"}, spare);
    return restraints->add_flag("fault", "a fault stands");
  }

  BalkyDisk disk;
  std::filesystem::path spare = spare_folder_for(disk.path() / "");
  test::Shared<std::string> warnings;
  std::optional<Restraints> restraints;
};

TEST_F(RestraintsTest, OutlastEveryRestartUntilTheyAreLifted) {
  restart().set(true);
  restraints->set_speed_limit(0.3);
  EXPECT_EQ(restraints->inherited(), "");
  for (int boot = 0; boot < 3; ++boot) {
    EXPECT_TRUE(restart().is_set());
    EXPECT_EQ(restraints->speed_limit_um_s(), 300'000);
    EXPECT_EQ(restraints->inherited(),
              "a fault stands; a speed limit of 0.3 m/s stands from before the restart; to lift "
              "it: lift");
  }
  restart().set(false);
  restraints->set_speed_limit(INFINITY);
  EXPECT_EQ(restraints->inherited(), "");
  EXPECT_FALSE(restart().is_set());
  EXPECT_EQ(restraints->speed_limit_um_s(), guard::kNoSpeedLimit);
  EXPECT_EQ(warnings.all().size(), 8U);
}

TEST_F(RestraintsTest, AreInForceWhileTheDiskHangsOrFailsAndAreSavedOnceItWorks) {
  disk.fails = true;
  Restraints::Flag& fault = restart();
  disk.hangs = true;
  fault.set(true);
  for (const double limit : {0.5, 0.25}) restraints->set_speed_limit(limit);
  EXPECT_EQ(restraints->speed_limit_um_s(), 250'000);
  disk.hangs = false;
  disk.hangs.notify_all();
  ASSERT_TRUE(test::eventually([&] { return !warnings.all().empty(); }));
  EXPECT_THAT(warnings.all().front(), HasSubstr("a restart now would forget"));
  disk.fails = false;
  EXPECT_TRUE(test::eventually(
      [&] { return LimitFile(disk).load() == 0.25 && disk.size_of("fault").value().has_value(); }));
}

TEST_F(RestraintsTest, EachOwnersOutlastsARestartAndTheSoftwareLiftsOnlyItsOwn) {
  const orders::Key others{orders::Source::kOtherComputer, orders::Effect::kLimit, "a"};
  restart();
  restraints->set_hold(true);
  restraints->set_speed_limit(0.5);
  restraints->change([&](orders::Set& set) { set.impose(others, {300'000}); });
  restraints.reset();
  std::filesystem::remove_all(disk.path());
  restart();
  EXPECT_THAT(restraints->standing(),
              testing::UnorderedElementsAre("a hold from the robot's own software",
                                            "a limit of 0.5 m/s from the robot's own software",
                                            "a limit of 0.3 m/s from another computer"));
  EXPECT_TRUE(restraints->take().held);
  restraints->set_hold(false);
  restraints->set_speed_limit(INFINITY);
  EXPECT_EQ(restraints->take().limit_um_s, 300'000);
  restraints->change(
      [&](orders::Set& set) { ASSERT_TRUE(set.lift("lift", set.find(others)->id)); });
  restart();
  EXPECT_THAT(restraints->standing(), testing::IsEmpty());
  EXPECT_FALSE(restraints->take().held);
}

TEST_F(RestraintsTest, AFaultThatComesAgainHasANewIdWhichClearsIt) {
  Restraints::Flag& fault = restart();
  std::string id;
  fault.set(true);
  restraints->change([&](orders::Set& set) { id = set.all().at(0).id; });
  fault.set(false);
  fault.set(true);
  restraints->change([&](orders::Set& set) { EXPECT_FALSE(set.lift("lift", id)); });
  EXPECT_TRUE(fault.is_set());
  restraints->change([&](orders::Set& set) { EXPECT_TRUE(set.lift("lift", set.all().at(0).id)); });
  EXPECT_FALSE(fault.is_set());
}

TEST_F(RestraintsTest, OneThatCannotBeSavedHaltsTheRobotUntilItIs) {
  spare.clear();
  for (std::atomic<bool>* trouble : {&disk.fails, &disk.hangs}) {
    restart();
    *trouble = true;
    for (int tick = 0; tick < 1000; ++tick) ASSERT_FALSE(restraints->take().unsaved);
    restraints->set_hold(true);
    EXPECT_TRUE(test::eventually([&] { return restraints->take().unsaved; }));
    *trouble = false;
    trouble->notify_all();
    EXPECT_TRUE(test::eventually([&] { return !restraints->take().unsaved; }));
    EXPECT_TRUE(disk.size_of("held").value());
    restraints->set_hold(false);
  }
}

TEST_F(RestraintsTest, AHoldThatKeepsChangingIsSavedAsAHoldAndItsLastLiftLater) {
  const auto is_saved = [&] { return disk.size_of("held").value().has_value(); };
  restart();
  const Instant start = io::system_clock().now();
  for (int i = 0; i < 100; ++i) {
    restraints->set_hold(true);
    std::this_thread::sleep_for(2ms);
    ASSERT_TRUE(test::eventually(is_saved));
    restraints->set_hold(false);
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_FALSE(restraints->take().unsaved);
  EXPECT_FALSE(restraints->take().held);
  EXPECT_LE(std::ranges::count(disk.created.all(), "held"),
            10 + (io::system_clock().now() - start) / 5s);
  EXPECT_TRUE(test::eventually([&] { return !is_saved(); }));
}

TEST_F(RestraintsTest, AreSavedAgainWhenTheirFolderIsMovedOrEmptied) {
  const auto both_saved = [&] {
    return std::filesystem::exists(disk.path() / "speed_limit=0.2") &&
           std::filesystem::exists(disk.path() / "fault");
  };
  restart().set(true);
  restraints->set_speed_limit(0.2);
  ASSERT_TRUE(test::eventually(both_saved));
  std::filesystem::rename(disk.path(), disk.path().concat(".old"));
  ASSERT_TRUE(test::eventually(both_saved));

  restart();  // What is only inherited is looked after too.
  for (const char* name : {"fault", "speed_limit=0.2"}) std::filesystem::remove(disk.path() / name);
  ASSERT_TRUE(test::eventually(both_saved));

  std::filesystem::rename(disk.path(), disk.path().concat(".older"));  // Just before an exit.
  EXPECT_TRUE(restart().is_set());
  EXPECT_EQ(restraints->speed_limit_um_s(), 200'000);
}

TEST_F(RestraintsTest, OutlastTheMovingOfAStoppedRobotsFolderAndSoDoesTheirLifting) {
  const auto move_folder = [&] {
    restraints.reset();
    std::filesystem::remove_all(disk.path());
  };
  restart();
  move_folder();
  EXPECT_FALSE(std::filesystem::exists(spare)) << "there was nothing to keep";
  restart().set(true);
  restraints->set_speed_limit(0.2);
  ASSERT_TRUE(restraints->open_note("note"));
  restraints->set_note("note", "who");
  move_folder();
  Restraints::Flag& fault = restart();
  EXPECT_TRUE(fault.is_set());
  EXPECT_EQ(restraints->speed_limit_um_s(), 200'000);
  EXPECT_EQ(restraints->open_note("note"), "who");
  fault.set(false);
  restraints->set_speed_limit(INFINITY);
  move_folder();
  EXPECT_FALSE(restart().is_set());
  EXPECT_EQ(restraints->speed_limit_um_s(), guard::kNoSpeedLimit);
}

TEST_F(RestraintsTest, WhatIsLiftedInTheLogsFolderAloneStays) {
  restart().set(true);
  restraints->set_speed_limit(0);
  restraints.reset();
  std::filesystem::remove(disk.path() / "fault");
  std::filesystem::rename(disk.path() / "speed_limit=0", disk.path() / "speed_limit=inf");
  EXPECT_TRUE(restart().is_set());
  EXPECT_EQ(restraints->speed_limit_um_s(), 0);
}

TEST_F(RestraintsTest, ARestoredNoteGivesWayToTheLaterOne) {
  const auto note_after_restart = [&] {
    restart();
    return restraints->open_note("note");
  };
  ASSERT_EQ(note_after_restart(), "");
  restraints->set_note("note", "parked");
  restraints.reset();
  std::ofstream(disk.path() / "note") << "from the backup";
  EXPECT_EQ(note_after_restart(), "parked");

  std::filesystem::create_directories(spare / "note.new" / "in the way");
  restraints->set_note("note", "not in the spare");
  EXPECT_FALSE(note_after_restart()) << "nothing shows which is the later";
}

TEST_F(RestraintsTest, ASecondCopyThatCannotBeMadeIsToldOfOnceAndStopsNothing) {
  std::ofstream(spare) << "in the way";
  restart().set(true);
  restraints.reset();
  EXPECT_THAT(warnings.all(), testing::ElementsAre(HasSubstr("have no second copy")));
  EXPECT_TRUE(restart().is_set());
}

TEST_F(RestraintsTest, ThoseOfARestoredFolderAreNotLiftedWithoutAnOrder) {
  restart();
  ASSERT_TRUE(disk.create("fault"));
  ASSERT_TRUE(disk.create("speed_limit=0.2"));
  EXPECT_TRUE(restart().is_set());
  EXPECT_EQ(restraints->speed_limit_um_s(), 200'000);
}

TEST(Restraints, ALiftingOutlastsAPowerCut) {
  for (int seed = 0; seed < 10; ++seed) {
    log::rig::FlakyDisk disk;
    ASSERT_TRUE(disk.create("fault"));
    Restraints(io::system_clock(), disk, [](const std::string&) {}, {})
        .add_flag("fault", "")
        .set(false);
    Random random(seed);
    disk.lose_power(random);
    EXPECT_EQ(disk.size_of("fault").value(), std::nullopt);
  }
}

TEST_F(RestraintsTest, ANoteOutlastsARestartAndItsFilesRemoval) {
  restart();
  EXPECT_EQ(restraints->open_note("note"), "");
  restraints->set_note("note", "first");
  ASSERT_TRUE(test::eventually([&] { return disk.size_of("note").value() == 5; }));
  ASSERT_TRUE(disk.remove("note"));
  ASSERT_TRUE(test::eventually([&] { return disk.size_of("note").value() == 5; }));
  restraints->set_note("note", "other");
  restart();
  EXPECT_EQ(restraints->open_note("note"), "other");
}

// A note that a word was heard makes its latched copy count for nothing after a restart.
TEST_F(RestraintsTest, ANoteIsNeverSavedBeforeTheRestraintsThatItTellsOf) {
  spare.clear();
  restart();
  ASSERT_TRUE(restraints->open_note("note"));
  disk.hangs = true;
  restraints->set_speed_limit(0.5);
  EXPECT_TRUE(test::eventually([&] { return !disk.created.all().empty(); }));
  restraints->change([](orders::Set& set) {
    set.impose({orders::Source::kOtherComputer, orders::Effect::kHold, "a"});
  });
  restraints->set_note("note", "a has been heard");
  disk.hangs = false;
  disk.hangs.notify_all();
  restraints.reset();
  EXPECT_THAT(disk.created.all(),
              testing::ElementsAre(testing::_, "restraints.json.new", "note.new"));
}

TEST_F(RestraintsTest, APinOutlastsARestartUnlessItsConfigChanges) {
  const auto boot = [&](const char* configured) {
    restart();
    return SavedPin(*restraints, {configured}, [](const std::string&) {});
  };
  const robot::Pin canary{"a \"b\"\n", "v1"};
  boot("v1").save(canary);
  EXPECT_EQ(boot("v1").at_start(), canary);
  EXPECT_EQ(boot("v2").at_start().version, "v2");
  EXPECT_EQ(boot("v1").at_start().version, "v1");
  boot("v1").save({});
  EXPECT_EQ(boot("v1").at_start().version, "v1");
  restraints.reset();
  std::ofstream(spare / "model_pin") << "torn";
  EXPECT_THAT(boot("").at_start().version, HasSubstr("cannot be read"));
}

TEST_F(RestraintsTest, AFrozenPositionOutlastsARestartAndOneThatCannotBeReadIsAnywhere) {
  const auto boot = [&] {
    restart();
    return load_freeze(*restraints, [](const std::string&) {});
  };
  EXPECT_FALSE(boot());
  const robot::Freeze freeze{{{-99'999.3, 1e-7}}, 0.3, {0.1, -2}, 5.1};
  save_freeze(*restraints, freeze);
  EXPECT_EQ(boot(), freeze);
  EXPECT_EQ(boot(), freeze);
  save_freeze(*restraints, {});
  EXPECT_FALSE(boot());
  restraints.reset();
  std::ofstream(spare / "frozen_position") << "torn";
  for (int i = 0; i < 2; ++i) EXPECT_EQ(boot(), robot::Freeze{.radius_m = 1e6});
}

TEST_F(RestraintsTest, AnOldOrEmptySecondCopyHidesNoLaterNote) {
  const auto boot = [&] {
    restart();
    return SavedPin(*restraints, {}, [](const std::string&) {});
  };
  const auto snapshot = std::filesystem::path(spare).concat(".old");
  for (const std::string word : {"old", "new"}) {
    boot().save({word});
    ASSERT_TRUE(restraints->open_note("note"));
    restraints->set_note("note", R"({"word":")" + word + R"("})");
    restraints.reset();
    if (word == "old") std::filesystem::copy(spare, snapshot);
  }
  std::filesystem::remove_all(spare);
  std::filesystem::rename(snapshot, spare);
  EXPECT_EQ(boot().at_start().version, "new");
  EXPECT_EQ(restraints->open_note("note"), R"({"word":"new"})");
  restraints.reset();
  std::filesystem::resize_file(spare / "model_pin", 0);
  EXPECT_THAT(boot().at_start().version, HasSubstr("cannot be read"));
}

TEST_F(RestraintsTest, APinFromAReplacedDiskNeverPassesForTheLater) {
  namespace fs = std::filesystem;
  const auto boot = [&] {
    restart();
    return SavedPin(*restraints, {}, [](const std::string&) {});
  };
  const fs::path backup = disk.path() / "backup";
  const std::array copies{disk.path() / "model_pin", spare / "model_pin"};
  for (const fs::path& restored : copies) {
    for (const std::string then : {"withdrawn", "new"}) {
      for (int run = 0; run < 3; ++run) boot().save({then});
      restraints.reset();
      fs::rename(restored, backup);
      for (const fs::path& copy : copies) fs::remove(copy);
      boot().save({"new"});
      restraints.reset();
      fs::rename(backup, restored);
      EXPECT_THAT(boot().at_start().version, HasSubstr(then == "new" ? then : "cannot be read"));
      boot().save({"anew"});
      EXPECT_EQ(boot().at_start().version, "anew");
    }
  }
}

TEST_F(RestraintsTest, ALaterBackupUndoesNoPinThatWasSetAfterARestore) {
  namespace fs = std::filesystem;
  const auto pin = [&](const std::string& version) {
    restart();
    SavedPin(*restraints, {}, [](const std::string&) {}).save({version});
    restraints.reset();
  };
  const std::array copies{disk.path() / "model_pin", spare / "model_pin"};
  const fs::path early = disk.path() / "early";
  const fs::path late = disk.path() / "late";
  constexpr auto kOver = fs::copy_options::overwrite_existing;
  for (const fs::path& restored : copies) {
    pin("first");
    fs::copy(restored, early, kOver);
    for (int run = 0; run < 3; ++run) pin("withdrawn");
    fs::copy(restored, late, kOver);
    for (const fs::path& copy : copies) fs::copy(early, copy, kOver);
    pin("new");
    fs::copy(late, restored, kOver);
    restart();
    EXPECT_THAT(SavedPin(*restraints, {}, [](const std::string&) {}).at_start().version,
                HasSubstr("cannot be read"));
  }
}

TEST_F(RestraintsTest, AHoldWaitsForNoOtherFile) {
  spare.clear();
  restart();
  disk.hangs = true;
  restraints->set_speed_limit(0.5);
  EXPECT_TRUE(test::eventually([&] { return !disk.created.all().empty(); }));
  restraints->change([](orders::Set& set) {
    set.impose({orders::Source::kOtherComputer, orders::Effect::kLimit, "a"}, {300'000});
  });
  restraints->set_hold(true);
  disk.hangs = false;
  disk.hangs.notify_all();
  restraints.reset();
  EXPECT_THAT(disk.created.all(), testing::ElementsAre(testing::_, "held", "restraints.json.new"));
}

TEST_F(RestraintsTest, AKillBeforeTheListIsRenamedLiftsNothing) {
  restart();
  restraints->change([](orders::Set& set) {
    set.impose({orders::Source::kFleetPause, orders::Effect::kHold});
  });
  restraints.reset();
  std::filesystem::remove(disk.path() / "restraints.json");
  std::filesystem::rename(spare / "restraints.json", spare / "restraints.json.new");
  for (int boot = 0; boot < 2; ++boot) {
    restart();
    EXPECT_TRUE(restraints->take().held);
  }
}

TEST_F(RestraintsTest, NoKillLetsAnEarlierWordUndoALimitThatKeepsChanging) {
  const orders::Key key{orders::Source::kOtherComputer, orders::Effect::kLimit, "a"};
  const auto saved = [&](const std::string& file) {
    return disk.read(file, 0, disk.size_of(file).value().value_or(0)).value_or("");
  };
  // The note is saved last, so it shows that all else has been.
  const auto say = [&](std::int32_t um_s, std::uint64_t serial) {
    restraints->change([&](orders::Set& set) { set.impose(key, {um_s, serial}); });
    restraints->set_note("note", std::to_string(serial));
    return test::eventually([&] { return saved("note") == std::to_string(serial); });
  };
  spare.clear();
  restart();
  ASSERT_TRUE(restraints->open_note("note"));
  const Instant start = io::system_clock().now();
  ASSERT_TRUE(say(300, 1));
  for (std::uint64_t lost = 2; lost <= 200; lost += 2) {
    ASSERT_TRUE(say(300, lost + 1));
    orders::Set after_kill(1);
    after_kill.load(saved("restraints.json"));
    after_kill.impose(key, {900, lost});
    after_kill.withdraw(key, lost);
    ASSERT_EQ(after_kill.strictest().limit_um_s, 300) << lost;
  }
  EXPECT_LE(std::ranges::count(disk.created.all(), "restraints.json.new"),
            11 + 3 * ((io::system_clock().now() - start) / 5s));

  restart();
  restraints->change([&](orders::Set& set) { set.impose(key, {900, 202}); });
  EXPECT_EQ(restraints->take().limit_um_s, 900) << "after a clean exit, the next word counts";
}

TEST_F(RestraintsTest, ALimitThatCannotBeReadHoldsTheRobot) {
  ASSERT_TRUE(disk.create("speed_limit=0.3x"));
  restart();
  EXPECT_EQ(restraints->speed_limit_um_s(), 0);
  EXPECT_THAT(restraints->inherited(),
              HasSubstr("speed_limit=0.3x does not name the one limit; to lift it"));
  restraints->set_speed_limit(0.5);
  restart();
  EXPECT_EQ(restraints->speed_limit_um_s(), 500'000);
  ASSERT_TRUE(disk.create("speed_limit=0.2"));
  restart();
  EXPECT_EQ(restraints->speed_limit_um_s(), 200'000) << "the lower of two";
  ASSERT_TRUE(disk.create("speed_limit=inf"));
  restart();
  EXPECT_EQ(restraints->speed_limit_um_s(), 200'000);
}

TEST_F(RestraintsTest, ALimitThatMakesNoSenseHoldsTheRobotAndOnlyAHugeOneLiftsIt) {
  using Limits = std::numeric_limits<double>;
  restart();
  const auto um_s = [&](double m_s) {
    restraints->set_speed_limit(m_s);
    return restraints->speed_limit_um_s();
  };
  EXPECT_EQ(restraints->speed_limit_um_s(), guard::kNoSpeedLimit);
  EXPECT_EQ(um_s(0.3), 300'000);
  for (const double still : {0.0, -1.0, -Limits::infinity(), Limits::quiet_NaN()}) {
    EXPECT_EQ(um_s(still), 0);
  }
  for (const double none : {3e3, Limits::max(), Limits::infinity()}) {
    EXPECT_EQ(um_s(none), guard::kNoSpeedLimit);
  }
}

}  // namespace
}  // namespace leash::host
