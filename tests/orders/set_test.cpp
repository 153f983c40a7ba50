#include "orders/set.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/random.h"

namespace leash::orders {
namespace {

using enum Effect;
using enum Source;

Key limit_of(const std::string& owner) { return {kOtherComputer, kLimit, owner}; }

TEST(Set, TheStrictestStandsAndEachOwnerEndsOnlyItsOwn) {
  Set set(1);
  set.impose({kSoftware, kLimit}, {500});
  set.impose(limit_of("a"), {300});
  set.impose({kOtherComputer, kHold, "a"});
  EXPECT_EQ(set.strictest(), (Strictest{300, true, false}));
  set.withdraw(limit_of("b"));
  set.withdraw({kSoftware, kHold});
  EXPECT_EQ(set.strictest(), (Strictest{300, true, false}));
  set.impose(limit_of("a"), {700});
  set.withdraw({kOtherComputer, kHold, "a"});
  EXPECT_EQ(set.strictest(), (Strictest{500, false, false}));
  EXPECT_EQ(set.all().back().describe(), "a limit of 0.0007 m/s from another computer");
}

TEST(Set, OnlyTheWordOfItsSourceLiftsARestraint) {
  for (std::size_t i = 0; i < std::size(kSources); ++i) {
    for (const std::string_view word : {"lift", "without", "stop", ""}) {
      Set set(1);
      set.impose({static_cast<Source>(i)});
      const bool lifted = set.lift(word, set.all()[0].id).has_value();
      EXPECT_EQ(lifted, !word.empty() && word == kSources[i].named_by);
      EXPECT_EQ(set.strictest().stopped, !lifted);
    }
  }
}

TEST(Set, AStateKeepsItsIdAndAWordThatIsSaidAgainDoesNot) {
  Set set(1);
  set.keep({kBase}, true);
  const std::string id = set.all()[0].id;
  set.keep({kBase}, true);
  EXPECT_EQ(set.all()[0].id, id);
  set.impose({kBase});
  EXPECT_FALSE(set.lift("lift", id));
  set.keep({kBase}, false);
  EXPECT_TRUE(set.all().empty());
}

TEST(Set, AnOwnersOlderWordUndoesNothingEvenAfterARestart) {
  Set set(1);
  set.impose(limit_of("a"), {100, 5});
  const std::string saved = set.save();
  set.impose(limit_of("a"), {100, 6});
  EXPECT_EQ(set.save(), saved);
  Set next(2);
  next.load(saved);
  next.impose(limit_of("a"), {900, 3});
  next.withdraw(limit_of("a"), 4);
  EXPECT_EQ(next.strictest().limit_um_s, 100);
  EXPECT_TRUE(next.all()[0].inherited);
  next.withdraw(limit_of("a"), 7);
  EXPECT_TRUE(next.all().empty());
}

TEST(Set, ARepeatAfterAMissingWordIsSavedSinceThatWordMayHaveBeenALift) {
  const Key hold{kOtherComputer, kHold, "a"};
  Set set(1);
  for (const std::uint64_t serial : {1, 2, 3}) set.impose(hold, {.serial = serial});
  const Set unbroken = set;
  set.impose(hold, {.serial = 4});
  EXPECT_TRUE(unbroken.covers(set));
  set.impose(hold, {.serial = 6});
  EXPECT_FALSE(unbroken.covers(set));
  Set next(2);
  next.load(set.save());
  next.withdraw(hold, 5);
  EXPECT_TRUE(next.strictest().held);
}

TEST(Set, AReservedWordOnlyTightensALimitThroughAnyNumberOfRestarts) {
  const Key key = limit_of("a");
  Set set(1);
  set.impose(key, {300, 1});
  const Set saved = set;
  set.impose(key, {400, 2});
  EXPECT_TRUE(saved.covers(set)) << "a rise may wait";
  set.impose(key, {350, 3});
  EXPECT_FALSE(saved.covers(set));
  set.reserve(saved);
  for (const std::int32_t um_s : {200, 100}) {
    const Set killed = std::exchange(set, Set(um_s));
    set.load(killed.save());
    const std::string id = set.all()[0].id;
    set.impose(key, {um_s, 66});
    set.impose(key, {900, 67});
    set.withdraw(key, 67);
    EXPECT_EQ(set.strictest().limit_um_s, um_s);
    EXPECT_FALSE(set.lift("lift", id));
  }
  EXPECT_TRUE(Set(set).lift("lift", set.all()[0].id));
  set.impose(key, {900, 68});
  EXPECT_EQ(set.strictest().limit_um_s, 900);
}

TEST(Set, NoReplayLoosensALimitAndReservationsAreFew) {
  const Key key = limit_of("a");
  Random random(1);
  Set set(1);
  set.impose(key, {1, 1});
  Set saved = set;
  int saves = 0;
  for (std::uint64_t serial = 2; serial < 5000; ++serial) {
    if (random.chance(0.2)) continue;
    set.impose(key, {1 + static_cast<std::int32_t>(random() % 3), serial});
    if (!saved.covers(set)) {
      const Set earlier = std::exchange(saved, set);
      saved.reserve(earlier);
      saves += earlier.all()[0].terms.um_s <= set.all()[0].terms.um_s ? 1 : 0;
    }
    const std::uint64_t freer = set.all()[0].tightened_in;
    if (freer == 0) continue;
    Set next(2);
    next.load(saved.save());
    next.impose(key, {9, freer - 1});
    next.withdraw(key, freer - 1);
    ASSERT_LE(next.strictest().limit_um_s, set.strictest().limit_um_s) << serial;
  }
  EXPECT_THAT(saves, testing::AllOf(testing::Gt(1), testing::Le(6)));
}

TEST(Set, OfTwoCopiesTheStricterStands) {
  Set one(1);
  Set other(2);
  one.impose(limit_of("a"), {100});
  other.impose(limit_of("a"), {200});
  EXPECT_TRUE(one.covers(other));
  EXPECT_FALSE(other.covers(one));
  other.impose({kHand});
  Set both(3);
  both.load(one.save());
  both.load(other.save());
  EXPECT_EQ(both.strictest(), (Strictest{100, false, true}));
}

TEST(Set, ADamagedCopyIsAStop) {
  Set set(1);
  set.impose(limit_of("a"), {100});
  const std::string whole = set.save();
  std::vector<std::string> damaged{"{}", "[1]", R"([{"source": "weather"}])"};
  for (std::size_t size = 0; size < whole.size(); ++size) damaged.push_back(whole.substr(0, size));
  for (const std::string& saved : damaged) {
    Set next(2);
    next.load(saved);
    ASSERT_TRUE(next.strictest().stopped) << saved;
    EXPECT_TRUE(next.lift("lift", next.all()[0].id));
  }
}

TEST(Set, TooManyOwnersShareOneRestraintThatNoneOfThemCanEnd) {
  Set set(1);
  for (int i = 0; i < 1000; ++i) set.impose(limit_of(std::to_string(i)), {i == 500 ? 1 : 9});
  EXPECT_EQ(set.all().size(), Set::kMostOwners + 1);
  for (int i = 0; i < 1000; ++i) set.withdraw(limit_of(std::to_string(i)));
  EXPECT_EQ(set.strictest().limit_um_s, 1);
}

TEST(Set, NoLiftEndsWhatWasImposedAfterItWasGivenWhateverRestarts) {
  Random random(1);
  Set set(0);
  std::map<std::string, int> imposed_at;
  std::vector<std::pair<std::string, int>> lifts;  // Each arrives any number of times, at any time.
  int lifted = 0;
  for (int step = 1; step < 20'000; ++step) {
    const std::string owner = std::to_string(random() % 4);
    if (random.chance(0.2)) {
      set.impose(limit_of(owner), {static_cast<std::int32_t>(random() % 3)});
      imposed_at[owner] = step;
    } else if (const Restraint* seen = set.find(limit_of(owner)); seen && random.chance(0.3)) {
      lifts.emplace_back(seen->id, step);
    } else if (random.chance(0.02)) {
      const Set before = std::exchange(set, Set(step));
      set.load(before.save());
      ASSERT_EQ(set.strictest(), before.strictest());
    } else if (!lifts.empty()) {
      const auto& [id, given_at] =
          lifts[lifts.size() - 1 - random() % std::min<std::size_t>(lifts.size(), 30)];
      if (const Result<Restraint> ended = set.lift("lift", id)) {
        ASSERT_LT(imposed_at[ended->key.owner], given_at);
        ++lifted;
      }
    }
  }
  EXPECT_GT(lifted, 100);
}

TEST(FullSet, MergesNoRestraintThatOnlyItsOwnerCanLift) {
  Set full(1);
  for (std::size_t i = 0; i < Set::kMostOwners; ++i) {
    full.impose({Source::kOperator, Effect::kLimit, std::to_string(i)}, {500'000});
  }
  for (const bool paused : {true, false}) {
    full.keep({Source::kFleetPause, Effect::kHold}, paused);
    EXPECT_EQ(full.strictest().held, paused);
  }
}

}  // namespace
}  // namespace leash::orders
