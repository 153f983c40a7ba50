// Clips in virtual time: what they hold, what they cost, and their way to the archive.
#include <gmock/gmock.h>

#include "archive/intake.h"
#include "io/disk/posix_disk.h"
#include "log/images/images.h"
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"
#include "retention/clip_sender.h"
#include "retention/clipper.h"

namespace leash::retention {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using testing::SizeIs;

class Clips : public testing::Test {
 protected:
  static constexpr Duration kFramePeriod = 50ms;

  struct Card : log::rig::FlakyDisk {
    Result<std::uint64_t> free_bytes() override { return free; }
    void jot(const std::string& name, std::string_view bytes) override {
      log::rig::put(memory, name, std::string(bytes));
    }
    std::uint64_t free = 1'000'000'000;
  };

  void boot() { clipper_.emplace(card_, BootId{7}, settings_, now_, wall()); }
  [[nodiscard]] WallTime wall() const { return WallTime(now_.time_since_epoch() + clock_ahead_); }
  Result<> halt() { return clipper_->begin({now_, wall(), "a halt"}); }
  Result<> mark() { return clipper_->begin({now_, wall(), "a mark", ClipCause::kMark}); }

  Result<> take_over(bool repeats) {
    return clipper_->begin({now_, wall(), "taken over", ClipCause::kTakeover, "", repeats});
  }

  void film(Duration time, std::size_t bytes = 2000) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kFramePeriod;
      Shot shot{now_};
      shot.at_work = at_work_;
      shot.goal = goal_;
      shot.image.set_goal_digest(goal_ ? 1 : 0);
      shot.image.set_boot(7);
      shot.image.set_frame(now_.time_since_epoch() / kFramePeriod);
      shot.image.set_unix_us(wall().time_since_epoch().count());
      shot.image.set_jpeg(std::string(bytes, 'x'));
      clipper_->add(std::move(shot));
      if (now_.time_since_epoch() % write_takes_ != 0s) continue;
      std::ignore = clipper_->write_some(now_, wall());
    }
  }

  // The numbers of the frames that are in clips.
  std::vector<std::uint64_t> kept() {
    std::vector<std::uint64_t> frames;
    const log::ImageIndex index = log::ImageIndex::make(card_).value();
    EXPECT_THAT(index.damage(), SizeIs(0));
    for (const auto& [time, key] : index.between(WallTime::min(), WallTime::max())) {
      frames.push_back(static_cast<std::uint64_t>(key.second));
    }
    return frames;
  }

  std::uint64_t bytes_on_card() {
    std::uint64_t bytes = 0;
    for (const auto& file : log::rig::files_of(card_)) bytes += file.second.size();
    return bytes;
  }

  Card card_;
  ClipSettings settings_{.disk_bytes = 256'000'000};
  Instant now_;
  Duration clock_ahead_ = 500'000h;
  Duration write_takes_ = kFramePeriod;
  bool at_work_ = true;
  std::shared_ptr<const std::string> goal_;
  std::optional<Clipper> clipper_;
};

TEST_F(Clips, HoldEveryFrameAroundAnIncidentAndNothingElseIsWritten) {
  boot();
  film(60s);
  EXPECT_EQ(bytes_on_card(), 0);
  ASSERT_TRUE(halt());
  film(5s);
  ASSERT_TRUE(mark());
  film(60s);
  const std::vector<std::uint64_t> frames = kept();
  ASSERT_THAT(frames, SizeIs(35s / kFramePeriod + 1));
  EXPECT_EQ(frames.front(), 40s / kFramePeriod);
  EXPECT_EQ(frames.back(), 75s / kFramePeriod);
  EXPECT_THAT(log::list_clips(card_).value(), SizeIs(1));
}

TEST_F(Clips, StartLaterIfMemoryIsShort) {
  settings_.memory_bytes = 2'000'000;
  boot();
  film(30s, 20'000);
  ASSERT_TRUE(halt());
  film(20s, 20'000);
  EXPECT_THAT(kept().front(), AllOf(Ge(25s / kFramePeriod), Le(26s / kFramePeriod)));
  EXPECT_THAT(kept(), SizeIs(40s / kFramePeriod - kept().front() + 1));
}

TEST_F(Clips, EndlessHaltsKeepToTheBudgetThroughRestartsAndLeaveRoomForAMark) {
  settings_.bytes_a_day = 50e6;
  for (int restart = 0; restart < 10; ++restart) {
    boot();
    for (int stop = 0; stop < 20; ++stop) {
      film(5s);
      std::ignore = halt();
    }
  }
  EXPECT_THAT(bytes_on_card(), AllOf(Ge(2'500'000), Le(8'500'000)));
  EXPECT_THAT(halt().error().message, HasSubstr("clips_gb_a_day"));
  EXPECT_TRUE(mark());
  now_ += 6h;
  EXPECT_TRUE(halt());
}

// Just under 100 MB are saved there. A halt may use the upper half of a fifth of a day's bytes.
TEST_F(Clips, KeepTheBudgetThatRelease050Saved) {
  const auto stored = io::open_disk(LEASH_SOURCE_DIR "/tests/release-0.5.0/own-log").value();
  EXPECT_TRUE(ClipBudget(*stored, 0.99e9, now_, {}).admit(now_, ClipCause::kHalt));
  EXPECT_FALSE(ClipBudget(*stored, 1.01e9, now_, {}).admit(now_, ClipCause::kHalt));
}

TEST_F(Clips, ALoweredBudgetCutsTheSavingsOfABoardWithNoClock) {
  ClipBudget(card_, 1e9, now_, {}).spend(now_, {}, 1);
  ClipBudget lowered(card_, 1e6, now_, {});
  lowered.spend(now_, {}, 1'000'000);
  EXPECT_FALSE(lowered.admit(now_, ClipCause::kHalt));
}

TEST_F(Clips, ABoardWithNoClockEarnsItsBudgetOnlyByRunning) {
  settings_.bytes_a_day = 50e6;
  const Duration set = clock_ahead_;
  const auto boot_unset = [&] {
    clock_ahead_ = -now_.time_since_epoch();
    boot();
  };
  boot();
  film(20s, 24'000);
  ASSERT_TRUE(mark());
  film(20s, 24'000);
  boot_unset();
  film(11min);
  EXPECT_FALSE(mark());
  clock_ahead_ = set;
  boot();
  EXPECT_FALSE(mark());
  for (int hour = 0; hour < 10; ++hour) {
    boot_unset();
    now_ += 1h;
    film(1s);
  }
  boot_unset();
  EXPECT_TRUE(halt());
}

TEST_F(Clips, TheFirstSettingOfABoardsClockEarnsNothing) {
  settings_.bytes_a_day = 50e6;
  const Duration set = std::exchange(clock_ahead_, -now_.time_since_epoch());
  boot();
  film(20s, 24'000);
  ASSERT_TRUE(mark());
  film(20s, 24'000);
  clock_ahead_ = set;
  boot();
  EXPECT_FALSE(mark());
}

TEST_F(Clips, TheBudgetGrowsWhileARobotWithAClockIsOff) {
  settings_.bytes_a_day = 50e6;
  boot();
  film(20s, 12'000);
  ASSERT_TRUE(halt());
  film(20s, 12'000);
  boot();
  EXPECT_FALSE(halt());
  now_ += 6h;
  boot();
  EXPECT_TRUE(halt());
}

TEST_F(Clips, AHaltThatOverdrawsTheBudgetLeavesAMarkItsClip) {
  settings_.bytes_a_day = 50e6;
  boot();
  film(20s, 24'000);
  ASSERT_TRUE(halt());
  film(60s, 24'000);
  EXPECT_FALSE(halt());
  EXPECT_TRUE(mark());
  film(60s, 24'000);
  EXPECT_FALSE(mark());
}

TEST_F(Clips, OnASlowCardLaterFramesDoNotPushOutThoseOfTheIncident) {
  write_takes_ = 500ms;
  boot();
  film(30s, 80'000);
  ASSERT_TRUE(mark());
  film(150s, 80'000);
  const auto is_near = [](std::int64_t frame) { return frame > 22s / kFramePeriod; };
  EXPECT_EQ(std::ranges::count_if(kept(), is_near), 18s / kFramePeriod);
}

TEST_F(Clips, AreFoundByTheirTimeThoughTheClockWasSetMeanwhile) {
  clock_ahead_ = 0s;
  boot();
  ASSERT_TRUE(halt());
  film(5s);
  clock_ahead_ = 500'000h;
  const WallTime hit = wall();
  ASSERT_TRUE(mark());
  film(20s);
  EXPECT_THAT(log::ImageIndex::make(card_, hit, wall()).value().between(hit, wall()),
              SizeIs(10s / kFramePeriod));
}

TEST_F(Clips, GiveWayToNewerOnesAndToTheLog) {
  settings_.disk_bytes = log::kMinClipsBytes;
  boot();
  for (int i = 0; i < 12; ++i) {
    ASSERT_TRUE(mark());
    film(5s, 20'000);
    EXPECT_LE(bytes_on_card(), log::kMinClipsBytes);
  }
  film(20s, 20'000);
  EXPECT_EQ(kept().back(), 65s / kFramePeriod);
  EXPECT_THAT(kept(), SizeIs(AllOf(Ge(200), kept().back() - kept().front() + 1)));
  card_.free = 1'000'000;
  ASSERT_TRUE(mark());
  film(20s);
  EXPECT_THAT(log::rig::files_of(card_), testing::ElementsAre(testing::Key(kClipBudgetName)));
}

TEST_F(Clips, OneThatOutgrowsTheShelfKeepsTheFramesNearestItsIncident) {
  settings_.disk_bytes = log::kMinClipsBytes;
  boot();
  for (const Duration marked : {30s, 80s}) {
    film(30s, 65'000);
    ASSERT_TRUE(mark());
    film(20s, 65'000);
    const std::vector<std::uint64_t> frames = kept();
    for (Duration time = marked - 2s; time <= marked + 1s; time += kFramePeriod) {
      ASSERT_THAT(frames, testing::Contains(time / kFramePeriod));
    }
    EXPECT_LE(bytes_on_card(), log::kMinClipsBytes);
  }
}

TEST_F(Clips, AStopJustAfterAMarkDoesNotPushOutTheMark) {
  settings_.disk_bytes = log::kMinClipsBytes;
  boot();
  film(30s, 65'000);
  ASSERT_TRUE(mark());
  film(2s, 65'000);
  ASSERT_TRUE(halt());
  film(20s, 65'000);
  const std::vector<std::uint64_t> frames = kept();
  for (Duration time = 28s; time <= 31s; time += kFramePeriod) {
    ASSERT_THAT(frames, testing::Contains(time / kFramePeriod));
  }
}

TEST_F(Clips, AFailedWriteLosesOnlyItsOwnFrames) {
  boot();
  film(30s);
  card_.fail(5, 1);
  ASSERT_TRUE(halt());
  film(20s);
  EXPECT_THAT(kept(), SizeIs(AllOf(Ge(601 - Clipper::kSyncBytes / 2000), Le(600))));
}

TEST_F(Clips, ARecordingKeepsEachFrameOfWorkUpToItsBudgetThroughRestarts) {
  settings_.bytes_a_day = 5e6;
  boot();
  film(30s);
  clipper_->record({{1, 6'000'000, "recording"}});
  film(70s);
  at_work_ = false;
  film(30s);
  EXPECT_THAT(kept(), SizeIs(70s / kFramePeriod));
  EXPECT_EQ(kept().front(), 30s / kFramePeriod + 1);
  at_work_ = true;
  for (int restart = 0; restart < 4; ++restart) {
    boot();
    clipper_->record({{1, 6'000'000, "recording"}});
    film(40s);
  }
  EXPECT_THAT(bytes_on_card(), AllOf(Ge(5'000'000), Le(6'000'000)));
  EXPECT_EQ(clipper_->recordings().at(0).bytes_left(), 0);
  clipper_->record({{1, 6'000'000, "recording"}, {2, 1'000'000, "another"}});
  film(5s);
  EXPECT_GE(kept().back(), (now_.time_since_epoch() - 1s) / kFramePeriod);
  EXPECT_TRUE(halt()) << "the savings are whole";
}

TEST_F(Clips, ASpanFindsItsFramesOnBothSidesOfAStepOfTheClock) {
  const auto frames_between = [&](WallTime from, WallTime to) {
    return log::ImageIndex::make(card_, from, to)->between(from, to).size();
  };
  boot();
  film(5s);
  const WallTime before = wall();
  clock_ahead_ += 1h;
  const WallTime after = wall();
  film(2s);
  ASSERT_TRUE(mark());
  film(15s);
  EXPECT_EQ(frames_between(before - 5s, before), 5s / kFramePeriod);
  EXPECT_EQ(frames_between(after, after + 12s), 12s / kFramePeriod);
}

TEST_F(Clips, ARecordingPaysForAGoalImageOnceForEachFile) {
  goal_ = std::make_shared<const std::string>(225'000, 'g');
  boot();
  film(5s);
  clipper_->record({{1, 20'000'000, "recording"}});
  film(5min, 10'000);
  EXPECT_THAT(bytes_on_card(), AllOf(Ge(19'000'000), Le(20'000'000)));
}

TEST_F(Clips, ARecordingWaitsForTheArchiveAndPushesOutNoIncident) {
  settings_.disk_bytes = 16'000'000;
  boot();
  film(5s);
  ASSERT_TRUE(mark());
  film(30s);
  clipper_->record({{1, 1'000'000'000, "recording"}});
  film(10min, 5000);
  EXPECT_EQ(kept().front(), 1);
  EXPECT_THAT(bytes_on_card(), AllOf(Ge(7'000'000), Le(8'300'000)));
  EXPECT_TRUE(clipper_->recordings().at(0).waits());
  for (int call = 0; call < 3; ++call) {
    clipper_->set_wanted_from(log::list_clips(card_)->back().number + 1);
    film(1min, 5000);
    EXPECT_FALSE(clipper_->recordings().at(0).waits());
  }
  EXPECT_GT(kept().front(), 1);
  EXPECT_GE(kept().back(), (now_.time_since_epoch() - 1s) / kFramePeriod);
}

TEST_F(Clips, ARecordingLeavesTheLogItsRoomAndKeepsItsOwnStart) {
  settings_.disk_bytes = 16'000'000;
  card_.free = 35'000'000;
  boot();
  clipper_->record({{1, 1'000'000'000, "recording"}});
  film(10s, 5000);
  EXPECT_EQ(bytes_on_card(), 0);
  card_.free = 1'000'000'000;
  film(10min, 5000);
  for (std::uint64_t order = 2; order < 5; ++order) {
    clipper_->record({{order, 1'000'000'000, "another"}});
    film(2min, 5000);
  }
  EXPECT_LE(kept().front(), 11s / kFramePeriod + 1);
  EXPECT_THAT(bytes_on_card(), AllOf(Ge(7'000'000), Le(8'300'000)));
}

TEST_F(Clips, AnEndlessTakeoverKeepsToTheBudgetAndLeavesAMarkItsClip) {
  settings_.bytes_a_day = 50e6;
  boot();
  for (int second = 0; second < 600; ++second) {
    std::ignore = take_over(second > 0);
    film(1s);
  }
  EXPECT_THAT(bytes_on_card(), AllOf(Ge(4'000'000), Le(11'000'000)));
  EXPECT_FALSE(halt());
  EXPECT_TRUE(mark());
}

class ClipLink final : public ArchiveLink {
 public:
  ClipLink(io::Disk& disk, Random& random) : intake_(disk, {}), random_(random) {}

  Result<Reply::Kind> ask(const Request& request) override {
    ++asked;
    const Result<Reply::Kind> reply = intake_.take(request);
    return random_.uniform(0, 1) < 0.05 ? fail("the reply was lost") : reply;
  }

  int asked = 0;

 private:
  archive::Intake intake_;
  Random& random_;
};

TEST_F(Clips, ReachTheArchiveWholeOverManyShortCallsAndPowerCuts) {
  boot();
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(mark());
    film(40s, 500);
  }
  const log::rig::Files clips = log::rig::files_of(card_);
  for (const bool cuts_power : {false, true}) {
    Random random(1);
    io::MemoryDisk archive;
    ClipSender sender(card_);
    int asked = 0;
    for (bool more = true; more;) {
      ASSERT_LT(asked, 10'000);
      ClipLink link(archive, random);
      more = sender.run(link, [&] { return link.asked < 4; }).value_or(true);
      asked += link.asked;
      if (cuts_power && asked < 100) archive.lose_power(random);
      for (const log::ClipFile& clip :
           log::list_clips(archive).value_or(std::vector<log::ClipFile>())) {
        ASSERT_TRUE(archive.read(clip.name, 0, clip.bytes) == clips.at(clip.name));
      }
    }
    EXPECT_THAT(log::list_clips(archive).value(), SizeIs(2));
    if (!cuts_power) {
      EXPECT_LT(asked, 1.5 * bytes_on_card() / kPieceBytes);
    }
  }
}

// False if every call failed.
bool send_all(ClipSender& sender, io::Disk& archive) {
  Random random(1);
  for (int call = 0; call < 100; ++call) {
    ClipLink link(archive, random);
    if (sender.run(link, [] { return true; })) return true;
  }
  return false;
}

TEST_F(Clips, ThatAreDeletedBeforeTheArchiveHasThemAreCounted) {
  boot();
  io::MemoryDisk archive;
  ClipSender sender(card_);
  for (const bool is_sent : {true, false}) {
    ASSERT_TRUE(mark());
    film(40s, 500);
    const std::vector<log::ClipFile> clips = log::list_clips(card_).value();
    ASSERT_THAT(clips, SizeIs(Ge(1)));
    EXPECT_EQ(sender.count_unarchived(), 0);
    if (is_sent) {
      ASSERT_TRUE(send_all(sender, archive));
    }
    for (const log::ClipFile& clip : clips) ASSERT_TRUE(card_.remove(clip.name));
    EXPECT_EQ(sender.count_unarchived(), is_sent ? 0 : clips.size());
  }
}

TEST_F(Clips, AreSentAgainIfTheArchiveHasLostOrDamagedThem) {
  boot();
  ASSERT_TRUE(mark());
  film(20s, 500);
  const std::string name = log::list_clips(card_).value().at(0).name;
  const std::string whole = log::rig::files_of(card_).at(name);
  for (const bool restarts : {false, true}) {
    for (const std::string& left :
         {std::string(), whole.substr(0, 5000), std::string(whole.size(), 'x')}) {
      io::MemoryDisk archive;
      std::optional<ClipSender> sender(card_);
      ASSERT_TRUE(send_all(*sender, archive));
      ASSERT_TRUE(archive.remove(name));
      if (!left.empty()) log::rig::put(archive, name, left);
      if (restarts) sender.emplace(card_);
      for (int check = 0; check < 2; ++check) {
        sender->ask_for(ClipSender::Check::kOneChecksum);
        ASSERT_TRUE(send_all(*sender, archive));
      }
      EXPECT_THAT(log::ImageIndex::make(archive).value().between(WallTime::min(), WallTime::max()),
                  SizeIs(10s / kFramePeriod));
      EXPECT_TRUE(log::rig::files_of(archive).at(name) == (left.empty() ? whole : left));
      EXPECT_EQ(sender->losses(), !restarts || left.size() == whole.size());
    }
  }
}

}  // namespace
}  // namespace leash::retention
