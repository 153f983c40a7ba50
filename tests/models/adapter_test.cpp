// Each adapter against a model that misbehaves, over real sockets.
#include <atomic>
#include <condition_variable>
#include <mutex>

#include "lab/serving/connection.h"
#include "lab/serving/fake_service.h"
#include "models/adapter.h"

namespace leash::models {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

TEST_P(Adapter, JoinsOnlyOnceWarmThoughTheFirstCallOutlastsTheTimeout) {
  config_.timeout = 1s;
  echo_.hold(true);
  serve_version("a");
  open();
  echo_.await_call();
  EXPECT_EQ(next(1500ms), "nothing");
  echo_.hold(false);
  EXPECT_EQ(next(), "ready a");
}

TEST_P(Adapter, NeverTakesALateReplyForTheNextRequests) {
  config_.timeout = 2s;
  serve_version("a");
  open();
  ASSERT_EQ(next(), "ready a");
  echo_.hold(true);
  start(10);
  EXPECT_EQ(next(), "lost");
  EXPECT_THAT(next(), StartsWith("10 failed: gave up waiting"));
  EXPECT_EQ(next(600ms), "nothing") << "the model is still at work on frame 10";
  echo_.hold(false);
  ASSERT_EQ(next(), "ready a");
  start(11);
  EXPECT_EQ(next(), "11 got 11 from reported a");
}

TEST_P(Adapter, AModelThatHangsIsLostThoughItsOtherConnectionsLookWell) {
  config_.timeout = 2s;
  serve_version("a");
  open(3);
  ASSERT_EQ(next(), "ready a");
  echo_.hold(true);
  start(10);
  EXPECT_EQ(next(), "lost");
  EXPECT_THAT(next(), StartsWith("10 failed: gave up waiting"));
  echo_.hold(false);
  EXPECT_EQ(next(), "ready a");
}

TEST_P(Adapter, AWarmUpThatIsNeverAnsweredKeepsNoMendedModelOut) {
  config_.timeout = 1s;
  const auto to_lose = std::make_shared<std::atomic<int>>();
  serve(lab::session_for(GetParam(), {"a", [=, this](auto& inputs, auto& stop) {
                                        std::mutex mutex;
                                        std::unique_lock lock(mutex);
                                        const bool is_lost = (*to_lose)-- > 0;
                                        std::condition_variable_any().wait(
                                            lock, stop, [&] { return !is_lost; });
                                        return echo_.service("").infer(inputs, stop);
                                      }}));
  open();
  ASSERT_EQ(next(), "ready a");
  *to_lose = 6;
  start(10);
  EXPECT_EQ(next(), "lost");
  EXPECT_THAT(next(), StartsWith("10 failed: gave up waiting"));
  EXPECT_EQ(next(20s), "ready a");
}

TEST_P(Adapter, AHungModelGetsOneMoreCallInEachTimeoutHoweverManyItsSlots) {
  constexpr int kSlots = 4;
  config_.timeout = 1s;
  const auto hangs = std::make_shared<std::atomic<bool>>();
  const auto hung = std::make_shared<std::atomic<int>>();
  serve(lab::session_for(GetParam(), {"a", [=, this](auto& inputs, auto& stop) {
                                        std::mutex mutex;
                                        std::unique_lock lock(mutex);
                                        const bool is_lost = *hangs;
                                        *hung += is_lost ? 1 : 0;
                                        std::condition_variable_any().wait(
                                            lock, stop, [&] { return !is_lost; });
                                        return echo_.service("").infer(inputs, stop);
                                      }}));
  open(kSlots);
  ASSERT_EQ(next(), "ready a");
  *hangs = true;
  const auto began = std::chrono::steady_clock::now();
  for (int slot = 0; slot < kSlots; ++slot) start(10 + slot);
  // Each slot makes its call and then a warm-up. The rest come one at a time.
  for (int tries = 0; *hung < 2 * kSlots + 4 && tries < 600; ++tries) next(100ms);
  ASSERT_GE(*hung, 2 * kSlots + 4);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 4 * config_.timeout);
  *hangs = false;
  EXPECT_EQ(next(20s), "ready a");
}

TEST_P(Adapter, AFrozenModelStaysOutThoughNoNewConnectionGetsThrough) {
  config_.timeout = 1s;
  const auto is_frozen = std::make_shared<std::atomic<bool>>();
  serve([is_frozen, speak = lab::session_for(
                        GetParam(), {"a", [this](auto& inputs, auto& stop) {
                                       lab::Served reply = echo_.service("").infer(inputs, stop);
                                       if (const auto id = find_tensor(inputs, "request_id"))
                                         reply->push_back(**id);
                                       return reply;
                                     }})](lab::Connection& connection) {
    if (!*is_frozen) speak(connection);
  });
  open(3);
  ASSERT_EQ(next(), "ready a");
  echo_.hold(true);
  *is_frozen = true;
  start(10);
  EXPECT_THAT((std::vector{next(), next()}),
              testing::UnorderedElementsAre("lost", StartsWith("10 failed")));
  EXPECT_EQ(next(1500ms), "nothing");
  *is_frozen = false;
  echo_.hold(false);
  EXPECT_EQ(next(), "ready a");
}

TEST_P(Adapter, AModelThatHangsInATrialLeavesAndOnlyAFirstTrialIsWaitedFor) {
  config_.timeout = 1s;
  serve_version("a");
  open();
  const wire::Observation frame = observation_marked(7);
  const server::ModelRow row{.observation = frame};
  for (const bool may_compile : {false, true}) {
    ASSERT_EQ(next(), "ready a");
    echo_.hold(true);
    model_->start({}, {.rows = {&row, 1}, .trial = true, .may_compile = may_compile});
    EXPECT_EQ(next(), "lost");
    EXPECT_THAT(next(may_compile ? 300ms : 60s),
                StartsWith(may_compile ? "nothing" : "0 failed: gave up"));
    echo_.hold(false);
  }
  EXPECT_EQ(next(), "ready a");
  EXPECT_EQ(next(), "0 got 7 from reported a");
}

TEST_P(Adapter, AModelThatFailsEvenTheWarmUpsFrameLeavesUntilItAnswers) {
  const auto is_broken = std::make_shared<std::atomic<bool>>();
  serve_with([is_broken](const Tensors& inputs) -> lab::Served {
    if (!*is_broken && states_in(inputs)[0] != 13) return Tensors{actions({1, 2}, {1, 0})};
    return tl::unexpected(server::Failure({"CUDA error"}, server::Failure::kError));
  });
  open(2);
  ASSERT_EQ(next(), "ready a");
  start(13);
  EXPECT_THAT(next(), StartsWith("13 failed"));
  offer_checks(20);
  EXPECT_THAT(next(), StartsWith("20 got")) << "one frame's failure is no fault of the model's";
  *is_broken = true;
  start(1);
  EXPECT_THAT(next(), StartsWith("1 failed"));
  offer_checks(21);
  EXPECT_EQ(next(), "lost");
  EXPECT_THAT(next(), StartsWith("21 failed"));
  EXPECT_EQ(next(400ms), "nothing");
  *is_broken = false;
  EXPECT_EQ(next(), "ready a");
}

TEST_P(Adapter, AVersionThatIsRolledBackIsNoticedWithNoRobotsCall) {
  const auto is_new = std::make_shared<std::atomic<bool>>();
  serve_with([is_new](const Tensors&) {
    return Tensors{actions({1, 2}, {1, 0}),
                   {"model_version", Type::kText, {1}, {}, {*is_new ? "b" : "a"}}};
  });
  open();
  ASSERT_EQ(next(), "ready a");
  *is_new = true;
  start(0);
  EXPECT_EQ(next(), "0 got 1 from reported b") << "one reply may be a canary's";
  start(1);
  EXPECT_EQ(next(), "ready b");
  EXPECT_EQ(next(), "1 got 1 from reported b");
  *is_new = false;
  offer_checks(2);
  EXPECT_EQ(next(), "ready a");
}

TEST_P(Adapter, DoneNeedsNoSteps) {
  serve_with([](const Tensors& inputs) {
    const std::array done{states_in(inputs)[0]};
    return Tensors{actions({0, 2}, {}), float_tensor("done", {1}, done)};
  });
  config_.budget.name = "left";
  open();
  ASSERT_EQ(next(), "ready a");
  start(0);
  EXPECT_EQ(next(), "0 failed: the model gave up");
  start(1);
  EXPECT_EQ(next(), "1 got 0 from reported a");
}

TEST_P(Adapter, ACancelledCallKeepsItsSlotUntilTheModelAnswers) {
  serve_version("a");
  open();
  ASSERT_EQ(next(), "ready a");
  echo_.hold(true);
  start(10);
  model_->cancel({}, server::CallId(10));
  EXPECT_EQ(next(200ms), "nothing");
  echo_.hold(false);
  EXPECT_EQ(next(), "10 got 10 from reported a");
}

TEST_P(Adapter, AModelThatIsToldItsBudgetCanGiveUpAndServeOn) {
  const auto quits_if_hurried = [](const Tensors& inputs, const std::stop_token&) {
    const float budget_ms = floats_of(**find_tensor(inputs, "left"))->front();
    return Result<Tensors>(
        Tensors{budget_ms < 100 ? actions({0, 2}, {}) : actions({1, 2}, {budget_ms, 0})});
  };
  config_.budget.name = "left";
  serve(lab::session_for(GetParam(), {"a", quits_if_hurried}));
  open();
  ASSERT_EQ(next(), "ready a");
  start(1, observation_marked(1), 99ms);
  EXPECT_EQ(next(), "1 failed: the model gave up");
  start(2, observation_marked(2), 470ms);
  EXPECT_EQ(next(), "2 got 470 from reported a");
}

TEST_P(Adapter, TheServedFakeStopsAfterItsBudgetOnlyIfItsScenarioLetsIt) {
  config_.budget.name = lab::kBudgetName;
  wire::Observation observation = observation_marked(0);
  observation.set_instruction("x=5 y=0");
  for (const auto& [step_ms, outcome] :
       {std::pair{35, "1 failed: the model gave up"}, {0, "1 got"}}) {
    const lab::Scenario scenario =
        lab::parse_scenario(
            fmt::format("[[servers]]\ntail_share = 0\ncancel_step_ms = {}", step_ms))
            .value();
    serve(lab::session_for(
        GetParam(), lab::fake_service(scenario, scenario.relays.nodes.end, 1, [] { return 0s; })));
    open();
    ASSERT_EQ(next(), "ready fake-1");
    start(1, observation, 50ms);
    EXPECT_THAT(next(), StartsWith(outcome));
    model_.reset();
    listener_.reset();
  }
}

TEST_P(Adapter, GivesUpOnAConnectionThatStaysSilent) {
  config_.timeout = 500ms;
  serve([connections = std::make_shared<std::atomic<int>>(),
         speak = lab::session_for(GetParam(), echo_.service("a"))](lab::Connection& connection) {
    if (++*connections > 1) return speak(connection);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait(lock, connection.stop, [] { return false; });
  });
  open();
  EXPECT_EQ(next(), "ready a");
}

TEST_P(Adapter, AModelSwappedBehindThePortIsNeverTakenForTheOldOne) {
  serve_version("a");
  open();
  ASSERT_EQ(next(), "ready a");
  serve_version("b");
  EXPECT_EQ(next(), "lost");
  ASSERT_EQ(next(), "ready b");
  start(1);
  EXPECT_EQ(next(), "1 got 1 from reported b");
}

TEST_P(Adapter, TheConfiguredVersionStandsInOnlyForAMissingOne) {
  config_.version = "mine";
  serve_version("");
  open();
  ASSERT_EQ(next(), "ready mine");
  start(1);
  EXPECT_EQ(next(), "1 got 1 from configured mine");
  listener_.reset();
  EXPECT_EQ(next(), "lost");
  serve_version("b");
  EXPECT_EQ(next(), "ready b");
}

TEST_P(Adapter, ModelsThatOnlyCountTheirVersionsAreToldApartByTheirConfigs) {
  // A KServe model has a name in its URL.
  const char* unnamed = GetParam() == Protocol::kKserve ? "fake/1" : "1";
  for (const auto& [configured, reported, logged] : {std::tuple{"nav_old", "1", "nav_old/1"},
                                                     {"nav_new", "1", "nav_new/1"},
                                                     {"nav_new", "v2.1", "nav_new/v2.1"},
                                                     {"", "1", unnamed},
                                                     {"1", "1", "1"},
                                                     {"2", "2", "2"},
                                                     {"nav", "20260601", "20260601"}}) {
    config_.version = configured;
    serve_version(reported);
    open();
    ASSERT_EQ(next(), fmt::format("ready {}", logged));
    start(1);
    EXPECT_THAT(next(), testing::EndsWith(fmt::format(" {}", logged)));
    model_.reset();
  }
}

TEST_P(Adapter, AModelWithNoVersionAtAllNeverJoins) {
  serve_version("");
  open();
  EXPECT_THAT(error_of(check(config_)), HasSubstr("set model.version"));
  EXPECT_EQ(next(300ms), "nothing");
}

TEST_P(Adapter, ServesAgainAfterTheModelFailsACall) {
  serve_version("a");
  open();
  ASSERT_EQ(next(), "ready a");
  start(-1);
  EXPECT_THAT(next(), AllOf(StartsWith("-1 failed"), HasSubstr("out of memory")));
  start(2);
  EXPECT_EQ(next(), "2 got 2 from reported a");
}

TEST_P(Adapter, OneRobotsBadImageCostsOnlyItsOwnCall) {
  serve_version("a");
  open();
  ASSERT_EQ(next(), "ready a");
  wire::Observation observation = observation_marked(1);
  observation.set_images(0, "not a picture");
  start(1, observation);
  EXPECT_THAT(next(), StartsWith("1 failed: the image is no JPEG"));
  start(2);
  EXPECT_EQ(next(), "2 got 2 from reported a");
}

TEST_P(Adapter, EachSlotGetsItsOwnAnswer) {
  serve_version("a");
  open(2);
  ASSERT_EQ(next(), "ready a");
  start(1);
  start(2);
  EXPECT_THAT((std::vector{next(), next()}),
              testing::UnorderedElementsAre("1 got 1 from reported a", "2 got 2 from reported a"));
}

TEST_P(Adapter, CheckTellsWhatWentInAndOutOrWhatIsWrong) {
  lab::Service service = echo_.service("a");
  service.version_only_in_metadata = true;
  serve(lab::session_for(GetParam(), service));
  EXPECT_THAT(check(config_).value(),
              AllOf(HasSubstr("UINT8 [224, 224, 3]"), HasSubstr("1 steps of 100 ms"),
                    HasSubstr(R"("a", reported)")));
  config_.output.name = "plan";
  EXPECT_THAT(error_of(check(config_)), HasSubstr(R"(only ["actions" FP32 [1, 2]])"));
  listener_.reset();
  EXPECT_THAT(error_of(check(config_)), HasSubstr("failed connecting to 127.0.0.1"));
}

TEST_P(Adapter, CheckRefusesAPlanThatRelaysWouldDropAndNotesABriefOne) {
  const auto check_of = [&](std::size_t steps, float value) {
    const Tensors plan{actions({steps, 2}, std::vector(2 * steps, value))};
    serve(lab::session_for(GetParam(), {"a", [plan](auto&&...) { return Result<Tensors>(plan); }}));
    return check(config_);
  };
  EXPECT_THAT(check_of(100, 0.5).value(), testing::Not(HasSubstr("note")));
  EXPECT_THAT(error_of(check_of(101, 0.5)), HasSubstr("has 101 steps"));
  EXPECT_THAT(error_of(check_of(20, NAN)), HasSubstr("NaN"));
  EXPECT_THAT(check_of(2, 0.5).value(), HasSubstr("ends 200 ms after the capture"));
}

INSTANTIATE_TEST_SUITE_P(Both, Adapter, testing::Values(Protocol::kOpenpi, Protocol::kKserve),
                         [](const auto& test) {
                           return test.param == Protocol::kOpenpi ? "openpi" : "kserve";
                         });

}  // namespace
}  // namespace leash::models
