// The bridge's rules in virtual time, with one stop topic.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "ros/orders/rules.h"

namespace leash::ros {

using enum ChoiceTopic::Verdict;
using Release = Rules::Release;

inline constexpr PublisherId kNode{1, 1};
inline constexpr PublisherId kPerson{1, 2};
inline constexpr PublisherId kOther{1, 3};
inline constexpr PublisherId kDispatcher{1, 4};
inline constexpr std::int32_t kNone = guard::kNoSpeedLimit;

inline const orders::Key kOwnHold{orders::Source::kSoftware, orders::Effect::kHold};
inline const orders::Key kOwnLimit{orders::Source::kSoftware, orders::Effect::kLimit};

// As the files of each release hold them.
struct Saved {
  std::vector<bool> stopped_by_hand;
  bool held = false;
  std::int32_t limit_um_s = kNone;
};
struct Seen : Rules::Verdict {
  Saved restraints;
  bool awaits_release = false;
  bool free = false;
};

class RulesTest : public testing::Test {
 protected:
  RulesTest() { start({{false}}, ""); }

  void boot(const Saved& saved, const std::string& list = "[]", const std::string& kernel = "") {
    set = orders::Set(++boots_);
    set.load(list);
    set.keep(kOwnHold, saved.held);
    set.keep(kOwnLimit, saved.limit_um_s != kNone, {saved.limit_um_s});
    rules = Rules(now, set, {"/stop"}, kernel);
  }
  void start(const Saved& saved, const std::string& note, const std::string& list = "[]") {
    boot(saved, list);
    EXPECT_TRUE(rules.inherit(saved.stopped_by_hand, note));
    rules.listen(now);
  }
  void restart() {
    Saved saved = after(0s).restraints;
    saved.held = set.find(kOwnHold) != nullptr;
    saved.limit_um_s = set.find(kOwnLimit) ? set.find(kOwnLimit)->terms.um_s : kNone;
    now += 100ms;
    start(saved, rules.note(), set.save());
  }
  Seen after(Duration span) {
    for (const Instant end = now + span; now < end; now += 100ms) {
      rules.review(now);
      rules.take_note(now);
    }
    const Rules::Verdict verdict = rules.review(now);
    const auto [limit_um_s, held, stopped] = set.strictest();
    const bool awaits_release = std::ranges::any_of(set.all(), [](const orders::Restraint& one) {
      return rules_of(one.key.source).released_by == "stop";
    });
    return {verdict,
            {{rules.is_marked(0)}, held, limit_um_s},
            awaits_release,
            !stopped && !verdict.awaits_word};
  }
  // From another computer.
  Origin remote(PublisherId id) {
    return {.publisher = id, .number = live(id).number, .other_computer = 1};
  }
  nlohmann::json state() {
    after(0s);
    return nlohmann::json::parse(rules.state());
  }
  std::string release_of(std::string_view source) {
    const nlohmann::json all = state()["restraints"];
    for (const nlohmann::json& one : all) {
      if (one["source"] == source) return one.value("release", "");
    }
    return "";
  }
  bool releases_remotely(const std::string& what) {
    const Origin origin = remote({9, 9});
    return rules.on_release(now, origin, what) == Release::kDone;
  }
  void fault() {
    set.impose({orders::Source::kBase});
    after(0s);
  }
  // A message that has just been sent.
  Origin live(PublisherId id) {
    after(100ms);
    Origin& last =
        last_.try_emplace(id, Origin{id, QosLevel::kReliable, 0, now, now}).first->second;
    ++last.number;
    last.sent = now;
    last.written_ns = now.time_since_epoch() / 1ns;
    return last;
  }
  static Origin by(QosLevel reader, Origin message) {
    message.delivery = reader;
    return message;
  }
  static Origin replayed(const Origin& message) { return by(QosLevel::kLatched, message); }
  // Nothing shows when it was sent.
  static Origin undated(Origin message) {
    message.sent = message.born = kLongAgo;
    return replayed(message);
  }
  // True if it is obeyed.
  bool replaces(const Origin& task, bool parks = false) { return starts(task, task.number, parks); }
  bool starts(const Origin& task, Word id, bool parks = false, const std::string& replaces = "") {
    if (!rules.on_task(now, task, id, {replaces, parks}) && !parks) return false;
    rules.on_effect(now, task,
                    parks ? ChoiceTopic::Effect::kParks : ChoiceTopic::Effect::kReplaces);
    return true;
  }
  std::int32_t limit() { return after(0s).restraints.limit_um_s; }
  bool held() { return after(0s).restraints.held; }
  bool releases(PublisherId id, std::string_view what) {
    const Origin origin = live(id);
    return rules.on_release(now, origin, what).value_or(Release::kNothing) != Release::kNothing;
  }

  Instant now{1h};
  orders::Set set{0};
  Rules rules{now, set, {}};

 private:
  std::uint32_t boots_ = 0;
  std::map<PublisherId, Origin> last_;
};

}  // namespace leash::ros
