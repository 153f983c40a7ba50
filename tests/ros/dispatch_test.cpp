#include <fstream>
#include <nlohmann/json.hpp>

#include "ros/bridge_fixture.h"

namespace leash::ros {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DispatchBridgeTest : public BridgeTest {
 protected:
  void begin() {
    peer.subscribe_to_text(topic("leash/task_status"), Offer::kLatched,
                           [this](const std::string& json) { statuses.add(parse(json)); });
    peer.subscribe_to_text(topic("leash/answer"), Offer::kReliable,
                           [this](const std::string& json) { answers.add(parse(json)); });
    peer.subscribe_to_text(topic("leash/task_list"), Offer::kLatched,
                           [this](const std::string& json) { lists.add(parse(json)); });
    listen();
    set_stop(false);
    start();
    // Until it is heard, as a dispatcher should.
    ASSERT_TRUE(eventually([&] {
      give(R"({"id": "park", "instruction": ""})");
      return has("park", "done");
    }));
    // Some of those were lost, so for 3 s any task might be older than the park.
    std::this_thread::sleep_for(3100ms);
  }

  void give(const std::string& json) { peer.text(topic("leash/task"), json, Offer::kReliable); }
  bool becomes(const std::string& id, const std::string& state) {
    return eventually([&] { return has(id, state); });
  }
  std::string refusal_of(const std::string& json) {
    const auto refusals = [&] {
      std::vector<nlohmann::json> all = statuses.all();
      std::erase_if(all, [](const nlohmann::json& status) { return status["state"] != "refused"; });
      return all;
    };
    const std::size_t before = refusals().size();
    give(json);
    if (!eventually([&] { return refusals().size() > before; })) return "";
    return refusals().back()["why"];
  }
  bool lists_in_order(const std::vector<std::string>& ids) {
    return eventually([&] {
      const std::vector<nlohmann::json> all = lists.all();
      return !all.empty() && std::ranges::equal(all.back()["tasks"], ids, {}, [](const auto& task) {
        return task["id"].template get<std::string>();
      });
    });
  }
  // Each that was told of that task, as "STATE: WHY".
  std::vector<std::string> ends_of(const std::string& id) {
    std::vector<std::string> ends;
    for (const nlohmann::json& status : statuses.all()) {
      if (status["id"] != id || !status.contains("why") || status.contains("task_state")) continue;
      ends.push_back(status.value("state", "") + ": " + status.value("why", ""));
    }
    return ends;
  }
  bool model_sees(const std::string& instruction) {
    return eventually([&] {
      return site.seen().any([&](const auto& seen) { return seen.instruction() == instruction; });
    });
  }

  test::Shared<nlohmann::json> statuses;
  test::Shared<nlohmann::json> answers;
  test::Shared<nlohmann::json> lists;

  // Its subscribers must not outlive the lists above.
  void TearDown() override {
    BridgeTest::TearDown();
    peer.unsubscribe();
  }

  bool has(const std::string& id, const std::string& state) {
    return statuses.any([&](const nlohmann::json& status) {
      return status["id"] == id && status["state"] == state;
    });
  }

 private:
  static nlohmann::json parse(const std::string& json) { return nlohmann::json::parse(json); }
};

TEST_F(DispatchBridgeTest, NoTaskFollowsAParkThatMayBeOlderThanAPersons) {
  const std::string route[] = {R"({"id": "p", "instruction": ""})",
                               R"({"id": "b", "after": "p", "instruction": "to dock 2"})"};
  begin();
  for (const std::string& message : route) give(message);
  ASSERT_TRUE(reaches(0.5));
  peer.text(topic("leash/instruction"), "", Offer::kLatched);
  ASSERT_TRUE(becomes("b", "dropped"));
  finish();
  start();
  EXPECT_TRUE(eventually([&] {
    for (const std::string& message : route) give(message);
    return statuses.any([](const nlohmann::json& status) {
      return status["id"] == "b" && status.value("why", "").starts_with("after must name") &&
             status.value("why", "").ends_with("none");
    });
  }));
  EXPECT_TRUE(lists_in_order({}));
}

TEST_F(DispatchBridgeTest, DrivesARouteAndTellsWhenEachTaskIsDone) {
  begin();
  give(R"({"id": "a", "instruction": "to aisle 1"})");
  give(R"({"id": "b", "after": "a", "instruction": "arrive at aisle 2"})");
  give(
      R"({"id": "c", "after": "b", "instruction": "to aisle 3", "goal_image": "/9j/wAALCAAIAAgBAREA/9oACAEBAAA/ACv/2Q=="})");
  ASSERT_TRUE(becomes("c", "accepted"));
  ASSERT_TRUE(reaches(0.5));
  EXPECT_THAT(refusal_of(R"({"id": "c", "finish": true})"), HasSubstr("only the current"));
  give(R"({"id": "a", "finish": true})");
  ASSERT_TRUE(becomes("b", "done"));
  EXPECT_TRUE(eventually([&] {
    return answers.any([](const nlohmann::json& answer) {
      return answer["id"] == "b" && answer["done"] && answer["values"]["done"] == 1 &&
             answer["model_version"] == "v1";
    });
  }));
  ASSERT_TRUE(model_sees("to aisle 3"));
  EXPECT_EQ(
      site.seen().all().back().goal(),
      "\xff\xd8\xff\xc0\0\x0b\x08\0\x08\0\x08\x01\x01\x11\0\xff\xda\0\x08\x01\x01\0\0\x3f\0\x2b\xff\xd9"s);

  peer.text(topic("leash/instruction"), "", Offer::kLatched);
  EXPECT_TRUE(becomes("c", "dropped"));
  EXPECT_TRUE(reaches(0));
}

TEST_F(DispatchBridgeTest, PutsAnUrgentTaskFirstCancelsOneAndEndsEachOnce) {
  begin();
  give(R"({"id": "a", "instruction": "to aisle 1"})");
  give(R"({"id": "b", "after": "a", "instruction": "to aisle 2"})");
  ASSERT_TRUE(reaches(0.5));
  give(R"({"id": "rush", "first": true, "instruction": "to the dock"})");
  give(R"({"id": "c", "after": "b", "instruction": "to aisle 3"})");
  ASSERT_TRUE(lists_in_order({"rush", "a", "b", "c"}));
  EXPECT_EQ(lists.all().back()["tasks"][0]["instruction"], "to the dock");
  EXPECT_EQ(lists.all().back()["last"], "c");
  ASSERT_TRUE(model_sees("to the dock"));
  EXPECT_THAT(refusal_of(R"({"id": "b", "finish": true})"), HasSubstr("only the current"));
  EXPECT_EQ(statuses.all().back()["task_state"], "accepted");

  give(R"({"id": "a", "cancel": true})");
  give(R"({"id": "rush", "finish": true})");
  ASSERT_TRUE(lists_in_order({"b", "c"}));
  ASSERT_TRUE(model_sees("to aisle 2"));
  finish();
  ASSERT_TRUE(becomes("c", "dropped"));
  EXPECT_THAT(ends_of("rush"), ElementsAre("done: the robot's software finished it"));
  EXPECT_THAT(ends_of("a"), ElementsAre("cancelled: the robot's software cancelled it"));
  EXPECT_THAT(ends_of("b"), ElementsAre("dropped: the robot shut down"));
  EXPECT_THAT(ends_of("c"), ElementsAre("dropped: the robot shut down"));
}

TEST_F(DispatchBridgeTest, ATaskThatWasDelayedEndsNoLaterPark) {
  begin();
  give(R"({"id": "a", "instruction": "to aisle 1"})");
  ASSERT_TRUE(becomes("a", "accepted"));
  test::Peer person(domain());
  person.text(topic("leash/instruction"), "", Offer::kLatched);
  ASSERT_TRUE(becomes("a", "dropped"));
  clock.step = 1h;  // So the next seems to have taken that long.
  const std::string late = R"({"id": "b", "instruction": "to aisle 2"})";
  EXPECT_THAT(refusal_of(late), HasSubstr("sent before a park"));
  clock.step = 0s;
  EXPECT_THAT(refusal_of(late), HasSubstr("with a new id"));
  int id = 0;
  EXPECT_TRUE(eventually([&] {
    const std::string name = std::to_string(++id);
    give(fmt::format(R"({{"id": "{}", "instruction": "to aisle 3"}})", name));
    eventually([&] { return has(name, "accepted") || has(name, "refused"); });
    return has(name, "accepted");
  }));
  EXPECT_TRUE(reaches(0.5));
  EXPECT_FALSE(
      site.seen().any([](const auto& seen) { return seen.instruction() == "to aisle 2"; }));
}

TEST_F(BridgeTest, KnowsEachMessagesNumberAndWhenItsPublisherBegan) {
  const Instant before = clock.now() - 1ms;
  for (const char* text : {"one", "two", "three"}) peer.text(topic("words"), text, Offer::kLatched);
  const Instant after = clock.now() + 1ms;
  test::Shared<std::pair<std::string, Origin>> heard;
  Participant reader(
      clock, {.domain = domain(), .discovery = Discovery::kLoopback},
      {.introducer = static_cast<std::uint16_t>(7410 + 250 * domain()), .on_return = [] {}});
  reader.read(topic("words"), Type<String>{kString}, QosLevel::kLatched,
              [&](const String& text, const Origin& origin) {
                heard.add({text.data, origin});
              });
  ASSERT_TRUE(
      eventually([&] { return heard.any([](const auto& one) { return one.first == "three"; }); }));
  const Origin last = heard.all().back().second;
  EXPECT_EQ(last.number, 3U);
  EXPECT_FALSE(last.other_computer);
  // A pause between the readings of two clocks makes a message seem older, and never younger.
  EXPECT_GT(last.born, before - 10s);
  EXPECT_LE(last.born, last.sent);
  EXPECT_LT(last.sent, after);
}

TEST_F(DispatchBridgeTest, ADispatcherSeesThatARestartLostItsOrders) {
  begin();
  give(R"({"id": "a", "instruction": "to aisle 1"})");
  ASSERT_TRUE(lists_in_order({"a"}) && becomes("a", "accepted") && reaches(0.5));
  const nlohmann::json boot = lists.all().back()["boot"];
  EXPECT_EQ(statuses.all().back()["boot"], boot);
  finish();
  start();
  ASSERT_TRUE(eventually([&] { return lists.all().back()["boot"] != boot; }));
  EXPECT_TRUE(lists_in_order({}));
  EXPECT_TRUE(eventually([&] {
    give(R"({"id": "a"})");
    return statuses.all().back().value("why", "").starts_with("no task has that id since");
  }));
  EXPECT_NE(statuses.all().back()["boot"], boot);
}

TEST_F(BridgeTest, AHoldIsNoFaultAndHidesNone) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  const auto shows = [&](log::Hindrance::Reason reason) {
    return eventually([&] { return hindrance() == reason; });
  };
  peer.flag(topic("leash/hold"), true, Offer::kLatched);
  ASSERT_TRUE(shows(log::Hindrance::HELD) && reaches(0));
  EXPECT_TRUE(stays_at_rest());
  set_stop(true);
  EXPECT_TRUE(shows(log::Hindrance::LOCAL_STOP));
  set_stop(false);
  EXPECT_TRUE(shows(log::Hindrance::HELD));
  peer.flag(topic("leash/hold"), false, Offer::kLatched);
  EXPECT_TRUE(reaches(0.5));
  EXPECT_TRUE(logged(log::Hindrance::HELD));
}

TEST_F(DispatchBridgeTest, ATaskThatIsSentAgainIsNotRunAgain) {
  begin();
  ASSERT_TRUE(eventually([&] {
    give(R"({"id": "a", "instruction": "to aisle 1"})");
    return v == 0.5;
  }));
  finish();
  const test::Logged logged = test::read_log(site.folder() / "log");
  EXPECT_EQ(std::ranges::count_if(logged.records,
                                  [](const log::Record& record) {
                                    return record.instruction().text() == "to aisle 1";
                                  }),
            1);
}

TEST_F(DispatchBridgeTest, RefusesABadTaskWithTheReasonAndDrivesOn) {
  begin();
  give(R"({"id": "a", "instruction": "to aisle 1"})");
  const std::vector<std::pair<std::string, std::string>> bad{
      {R"({"id": "a", "priorty": 2})", R"("priorty" is not one of its keys)"},
      {R"({"id": "a", "instruction": "to aisle 1", "priority": 2})", "differs from the first"},
      {R"({"id": "b", "first": true, "instruction": ")" + std::string(1 << 20, 'x') + "\"}",
       "over"},
      {R"({"id": "b", "priority": 2})", "no task has that id"},
      {R"({"id": "a", "priority": -2})", "0 or more"},
      {R"({"id": "c", "after": "b", "instruction": "x"})", R"(last task that was accepted, "a")"},
      {R"({"id": "b", "cancel": true})", "no task has that id"},
      {R"({"id": "a", "first": true})", "cannot be moved"},
      {R"({"id": "a", "cancel": true, "finish": true})", "cannot go with"},
      {R"({"id": "b", "first": true, "after": "a", "instruction": "x"})", "cannot go with"},
      {R"({"id": "b", "after": "a", "instruction": ")" + std::string(5000, 'x') + "\"}", "4096"}};
  for (const auto& [json, why] : bad) EXPECT_THAT(refusal_of(json), HasSubstr(why));
  EXPECT_TRUE(reaches(0.5));
  EXPECT_EQ(site.seen().all().back().instruction(), "to aisle 1");
}

TEST_F(DispatchBridgeTest, EveryRefusedReplacementParks) {
  begin();
  const std::vector<std::tuple<std::string, std::string, std::string>> bad{
      {"to aisle 2", "", "not a JSON object"},
      {std::string(10'000, '['), "", "not a JSON object"},
      {R"({"instruction": "x"})", "", "id must be"},
      {R"({"id": "b", "instuction": "x"})", "b", R"("instuction" is not one of its keys)"},
      {R"({"id": "b", "instruction": 7})", "b", "instruction must be a string"},
      {R"({"id": "b", "instruction": "x", "priority": -1})", "b", "0 or more"},
      {R"({"id": "b", "instruction": "x", "goal_image": "goal.jpg"})", "b", "JPEG in base64"},
      {R"({"id": "b", "instruction": "x", "after": null})", "b", "after must be"},
      {R"({"id": "b", "first": true, "instruction": ""})", "b", "empty instruction"},
      {R"({"id": "park", "instruction": "x"})", "park", "differs from the first"},
      {R"({"instruction": ")" + std::string(1 << 20, 'x') + R"(", "id": "b"})", "b", "is over"}};
  int tasks = 0;
  for (const auto& [json, id, why] : bad) {
    const std::string old = std::to_string(++tasks);
    give(R"({"instruction": "to aisle 1", "id": ")" + old + "\"}");
    ASSERT_TRUE(reaches(0.5));
    EXPECT_THAT(refusal_of(json), HasSubstr(why));
    ASSERT_TRUE(becomes(old, "dropped") && reaches(0)) << why;
    EXPECT_TRUE(becomes(id, "refused")) << why;
  }
}

TEST_F(DispatchBridgeTest, ACancelCountsThoughItRepeatsTheInstruction) {
  begin();
  give(R"({"id": "a", "instruction": "to aisle 1"})");
  ASSERT_TRUE(reaches(0.5));
  give(R"({"id": "a", "instruction": "to aisle 1", "cancel": true})");
  EXPECT_TRUE(becomes("a", "cancelled") && reaches(0));
}

TEST_F(DispatchBridgeTest, ARouteThatIsRepeatedRunsNoCancelledTaskAfterARestart) {
  const std::string route[] = {R"({"id": "p", "instruction": ""})",
                               R"({"id": "b", "after": "p", "instruction": "to dock 2"})"};
  begin();
  for (const std::string& message : route) give(message);
  ASSERT_TRUE(reaches(0.5));
  give(R"({"id": "b", "cancel": true})");
  ASSERT_TRUE(becomes("b", "cancelled"));
  finish();
  start();
  EXPECT_TRUE(eventually([&] {
    for (const std::string& message : route) give(message);
    return std::ranges::count_if(statuses.all(), [](const nlohmann::json& status) {
             return status["id"] == "b" && status["state"] == "refused";
           }) > 3;
  }));
  EXPECT_TRUE(lists_in_order({}));
}

TEST_F(DispatchBridgeTest, ASecondPublishersRepeatStartsNoEndedTaskAfterARestart) {
  const std::string task = R"({"id": "19", "instruction": "to dock 2"})";
  const auto told = [&](const char* state) {
    return std::ranges::count_if(statuses.all(), [&](const nlohmann::json& status) {
      return status["id"] == "19" && status["state"] == state;
    });
  };
  begin();
  give(task);
  ASSERT_TRUE(reaches(0.5));
  test::Peer successor(domain());
  const auto repeats_until = [&](const char* state) {
    return eventually([&] {
      successor.text(topic("leash/task"), task, Offer::kReliable);
      return told(state) > 3;
    });
  };
  ASSERT_TRUE(repeats_until("accepted"));
  give(R"({"id": "19", "cancel": true})");
  ASSERT_TRUE(becomes("19", "cancelled"));
  finish();
  start();
  EXPECT_TRUE(repeats_until("refused"));
}

TEST_F(DispatchBridgeTest, AnEndIsToldOnlyOnceARestartWouldKnowOfIt) {
  begin();
  give(R"({"id": "b", "instruction": "to dock 2"})");
  ASSERT_TRUE(reaches(0.5));
  const std::filesystem::path note = site.folder() / "log/ros_publishers.json";
  ASSERT_TRUE(eventually([&] {
    std::error_code rewritten;
    return remove(note) && create_directory(note, rewritten);
  }));
  give(R"({"id": "b", "cancel": true})");
  ASSERT_TRUE(says("a restart now would forget"));
  ASSERT_TRUE(reaches(0));
  EXPECT_FALSE(has("b", "cancelled"));
  remove(note);
  EXPECT_TRUE(becomes("b", "cancelled"));
}

TEST_F(DispatchBridgeTest, AQueuedTaskWithAnOlderIdIsRefused) {
  begin();
  EXPECT_THAT(
      refusal_of(R"({"id": "b", "after": "park", "replaces": "0-1.0", "instruction": "go"})"),
      HasSubstr("tasks_id"));
}

TEST_F(DispatchBridgeTest, ARepeatStartsNoFinishedInstructionAfterARestart) {
  const auto repeat = [&] {
    peer.text(topic("leash/instruction"), "arrive", Offer::kReliable);
    return true;
  };
  const auto starts = [&] {
    return std::ranges::count_if(statuses.all(), [](const nlohmann::json& status) {
      return status.value("id", "").empty() && status["state"] == "accepted";
    });
  };
  peer.subscribe_to_text(
      topic("leash/task_status"), Offer::kLatched,
      [this](const std::string& json) { statuses.add(nlohmann::json::parse(json)); });
  listen();
  set_stop(false);
  start();
  ASSERT_TRUE(eventually([&] { return repeat() && has("", "done") && has_caught_up(); }));
  finish();
  const auto before = starts();
  start();
  ASSERT_TRUE(eventually([&] { return repeat() && has_caught_up(); }));
  EXPECT_EQ(starts(), before);
}

TEST_F(DispatchBridgeTest, APinThatANewConfigHasEndedDoesNotComeBack) {
  const auto is_saved = [&](const std::string& version) {
    std::string saved;
    std::ifstream(site.folder() / "log/model_pin") >> std::quoted(saved);
    return saved == version;
  };
  start_all();
  peer.text(topic("leash/model"), R"({"version": "v1"})", Offer::kLatched);
  ASSERT_TRUE(eventually([&] { return is_saved("v1") && has_caught_up(); }));
  {
    test::Peer person(domain());
    person.text(topic("leash/model"), R"({"version": "canary"})", Offer::kLatched);
    ASSERT_TRUE(eventually([&] { return is_saved("canary"); }));
  }
  finish();
  root_keys += "model_version = \"v1\"\n";
  start();
  ASSERT_TRUE(eventually([&] { return has_caught_up(); }));
  finish();
  EXPECT_TRUE(is_saved("v1"));
}

TEST_F(DispatchBridgeTest, ARefusalThatParksSaysSo) {
  begin();
  EXPECT_THAT(refusal_of(R"({"id": "b", "first": true, "instruction": ""})"),
              testing::EndsWith("so the robot parks"));
}

TEST_F(DispatchBridgeTest, APinThatIsTooLongIsNotSavedInPlaceOfTheLast) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  peer.text(topic("leash/model"), R"({"version": "v2"})", Offer::kLatched);
  ASSERT_TRUE(reaches(0));
  const auto saved_pin = [&] {
    auto note = nlohmann::json::parse(std::ifstream(site.folder() / "log/ros_publishers.json"),
                                      nullptr, false);
    return note.is_object() ? note["pin"] : note;
  };
  // On a slow machine the robot may stand for another reason, before the pin has come.
  ASSERT_TRUE(eventually([&] { return saved_pin() == R"({"version": "v2"})"; }));
  test::Peer person(domain());
  const std::string version(129, 'v');
  person.text(topic("leash/model"), nlohmann::json{{"version", version}}.dump(), Offer::kLatched);
  ASSERT_TRUE(says("over the limit of 128"));
  finish();
  EXPECT_EQ(saved_pin(), R"({"version": "v2"})");
}

TEST_F(DispatchBridgeTest, ASlowSubscriberHearsEveryEndOfALongRoute) {
  constexpr int kTasks = 3000;
  std::atomic<int> accepted = 0;
  std::atomic<int> dropped = 0;
  test::Peer slow(domain());
  slow.subscribe_to_text(topic("leash/task_status"), Offer::kLatched, [&](const std::string& json) {
    if (json.find("accepted") != json.npos) {
      accepted = 1 + std::stoi(nlohmann::json::parse(json)["id"].get<std::string>());
    }
    if (json.find("dropped") != json.npos && ++dropped == 1) std::this_thread::sleep_for(300ms);
  });
  // It leaves out the list, which here is large, and would be replaced in mid-flight.
  listen();
  set_stop(false);
  start();
  ASSERT_TRUE(eventually([&] {
    give(R"({"id": "0", "instruction": "to aisle 1"})");
    return accepted > 0;
  }));
  for (int i = 1; i < kTasks; ++i) {
    const nlohmann::json task{
        {"id", std::to_string(i)}, {"after", std::to_string(i - 1)}, {"instruction", "to aisle 1"}};
    give(task.dump());
    ASSERT_TRUE(i % 10 != 9 || eventually([&] { return accepted > i; }));
  }
  ASSERT_TRUE(reaches(0.5));
  give(R"({"id": "end", "instruction": ""})");
  EXPECT_TRUE(eventually([&] { return dropped == kTasks; })) << dropped;
}

TEST_F(DispatchBridgeTest, ChangesATasksPriorityAndTheModelPinWhileItRuns) {
  begin();
  give(R"({"id": "a", "instruction": "to aisle 1", "priority": 0.25})");
  ASSERT_TRUE(reaches(0.5));
  give(R"({"id": "a", "priority": 0.75})");
  peer.text(topic("leash/model"), R"({"version": "v2"})", Offer::kLatched);
  ASSERT_TRUE(eventually([&] { return stays_at_rest(); }));
  peer.text(topic("leash/model"), R"({"version": "v2", "fallback": "v1"})", Offer::kLatched);
  EXPECT_TRUE(reaches(0.5));
  finish();
  std::vector<double> priorities;
  std::string fallback;
  for (const log::Record& record : test::read_log(site.folder() / "log").records) {
    if (record.has_priority()) priorities.push_back(record.priority().weight());
    if (record.has_pin()) fallback = record.pin().fallback();
  }
  EXPECT_THAT(priorities, testing::IsSupersetOf({0.25, 0.75}));
  EXPECT_EQ(fallback, "v1");
}

TEST_F(BridgeTest, ObeysNav2sSpeedLimit) {
  start_all();
  const auto limits_to = [&](bool percentage, double limit, double speed) {
    return eventually([&] {
      peer.speed_limit(topic("speed_limit"), percentage, limit);
      return cruises_at(speed);
    });
  };
  ASSERT_TRUE(reaches(0.5));
  EXPECT_TRUE(limits_to(false, 0.2, 0.2));
  EXPECT_TRUE(limits_to(true, 50, 0.25));
  EXPECT_TRUE(limits_to(false, std::nan(""), 0));
  EXPECT_TRUE(limits_to(true, 0, 0.5));
}

TEST_F(BridgeTest, WaitsForEveryCameraAndGivesTheModelEachView) {
  root_keys = R"(cameras = ["left-wrist"])";
  start_all();
  ASSERT_TRUE(says("left_wrist/image_raw/compressed: nothing arrives"));
  EXPECT_FALSE(moved()) << "BROKEN PROMISE";
  ASSERT_TRUE(eventually([&] {
    peer.image(topic("left_wrist/image_raw/compressed"), clock.wall(), "\xff\xd8wrist");
    return v == 0.5;
  }));
  const wire::Observation seen = site.seen().all().back();
  ASSERT_EQ(seen.views_size(), 1);
  EXPECT_EQ(seen.views(0).camera(), "left-wrist");
  EXPECT_EQ(seen.views(0).image(), "\xff\xd8wrist");
}

}  // namespace
}  // namespace leash::ros
