// A pod of four GPUs that two sites share, with relays that send what a test tells them to.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "rig/puppet.h"
#include "rig/steady_output.h"
#include "server/server.h"
#include "wire/stamp.h"

namespace leash::server {
namespace {

using Ending = wire::Answer::Outcome;
using GpuState = GpuView::State;

// What the model makes of a picture.
float speed_for(const std::string& picture) {
  return static_cast<float>(Random(stable_hash(picture)).uniform(-1, 1));
}

class ScriptedGpu final : public Model {
 public:
  explicit ScriptedGpu(rig::Switchboard& board) : board_(board) {}

  void load(const std::string& named) { listener->on_model_ready(board_.now(), version = named); }

  ModelListener* listener = nullptr;
  std::string version;
  Duration first_row = 40ms;  // Each further one takes a quarter of that.
  bool fails = false;
  int batches_rejected = 0;

 private:
  void open(Instant /*now*/, ModelListener& its) override { listener = &its; }
  void cancel(Instant /*now*/, CallId /*call*/) override {}

  void start(Instant /*now*/, const ModelCall& call) override {
    ModelOutputs outputs;
    std::string pictures;
    for (const ModelRow& row : call.rows) {
      const std::string& picture = row.observation.images(0);
      pictures += picture + " ";
      outputs.emplace_back(rig::steady_output(speed_for(picture), speed_for(picture + "'")));
      outputs.back()->mutable_version()->set_name(version);
    }
    // As real models do, it quotes its input.
    const bool rejects = pictures.find("spoilt") != std::string::npos;
    batches_rejected += rejects && outputs.size() > 1 ? 1 : 0;
    if (rejects || fails) {
      const Failure failure({"in " + pictures}, rejects ? Failure::kRejected : Failure::kFault);
      outputs.assign(outputs.size(), tl::unexpected(failure));
    }
    const bool hangs = pictures.find("heavy") != std::string::npos;
    const Duration takes = fails ? 1ms : hangs ? 2s : first_row * (3 + std::ssize(outputs)) / 4;
    board_.after(takes,
                 [=, this, id = call.id] { listener->on_model_done(board_.now(), id, outputs); });
  }

  rig::Switchboard& board_;
};

class SiteRelay final : public rig::Puppet {
 public:
  SiteRelay(rig::Switchboard& board, std::string its_name)
      : Puppet(board, its_name, wire::Role::kRelay), name(std::move(its_name)) {}

  void send_frame() {
    const std::uint64_t frame = ++frames_;
    const std::uint64_t robot = frame % robots;
    wire::Envelope message;
    wire::Request& request = *message.mutable_request();
    request.set_id(frame);
    request.set_robot("picker-" + std::to_string(robot));
    request.mutable_frame()->set_boot(stable_hash(name) + robot);
    request.mutable_frame()->set_number(frame);
    request.set_budget_us(350'000);
    request.set_sooner_us(sooner_us);
    request.set_planned_rows(4);
    request.set_model_version(pin);
    wire::Observation observation;
    // A robot's view changes slowly.
    const bool is_spoilt = robot < spoilt_robots && frame / robots % 2 == 0;
    observation.add_images(fmt::format("{}/{}{}", name, robot, is_spoilt ? "/spoilt" : ""));
    if (robot < heavy_robots) {
      observation.set_images(0, observation.images(0) + "/heavy");
      request.set_slow_frame(true);
    }
    pictures_[frame] = observation.images(0);
    request.set_observation(observation.SerializeAsString());
    send("pod", message);
  }

  [[nodiscard]] int count(Ending outcome) const {
    return static_cast<int>(std::ranges::count(answers, outcome, &wire::Answer::outcome));
  }
  // Of its frames, those that were answered when they were due.
  [[nodiscard]] double timely_share() const {
    const auto timely = std::ranges::count_if(answers, [](const wire::Answer& answer) {
      return answer.has_output() && answer.waited_us() + answer.took_us() <= 150'000;
    });
    return static_cast<double>(timely) / static_cast<double>(answers.size());
  }

  const std::string name;
  int each_s = 100;  // Frames. The pod answers 200 a second.
  float asks = 2;
  bool knows_pods = true;
  std::uint32_t sooner_us = 200'000;
  std::uint64_t robots = 25;
  std::uint64_t spoilt_robots = 0;
  std::uint64_t heavy_robots = 0;
  std::string pin;
  wire::Offer offer;
  std::vector<wire::Answer> answers;

 private:
  void hear(const std::string& peer, const wire::Envelope& message) override {
    if (message.has_answer()) {
      const wire::Answer& answer = answers.emplace_back(message.answer());
      if (!answer.has_output()) return;
      EXPECT_EQ(answer.output().values(0), speed_for(pictures_.at(answer.frame().number())));
      EXPECT_TRUE(pin.empty() || answer.output().version().name() == pin);
    }
    if (!message.has_offer()) return;
    offer = message.offer();
    wire::Envelope reply;
    wire::Need& need = *reply.mutable_need();
    need.set_offer_sent_us(offer.sent_us());
    if (knows_pods) need.mutable_ask()->set_slots(asks);
    send(peer, reply);
  }

  std::uint64_t frames_ = 0;
  std::map<std::uint64_t, std::string> pictures_;
};

class PodTest : public testing::Test {
 protected:
  explicit PodTest(int cap_of_south = wire::kMostSiteSlots)
      : pod_(board_.now(),
             {.name = "pod",
              .max_batch = 5,
              .sites = {{"north", {"north"}, 2}, {"south", {"south"}, 2, 0, cap_of_south}}},
             port_, models(), 1) {
    port_.plug(pod_);
    for (ScriptedGpu& gpu : gpus_) gpu.load("v1");
    board_.run_for(1s);
    north_.each_s = south_.each_s = 40;
    run_for(15s);
    north_.each_s = south_.each_s = 80;
    run_for(5s);
  }

  std::vector<Model*> models() {
    std::vector<Model*> all(4);
    for (Model*& model : all) model = &gpus_.emplace_back(board_);
    return all;
  }

  // Each relay keeps only the answers of that time.
  void run_for(Duration time) {
    north_.answers.clear();
    south_.answers.clear();
    for (int ms = 0; ms < time / 1ms; ++ms) {
      for (SiteRelay* relay : {&north_, &south_}) {
        if ((ms + 1) * relay->each_s / 1000 > ms * relay->each_s / 1000) relay->send_frame();
      }
      board_.run_for(1ms);
    }
  }

  [[nodiscard]] GpuState state_of(std::size_t gpu) const { return pod_.view().gpus.at(gpu).state; }

  // The others have room for all the frames.
  void expect_no_loss_without_gpu_0(GpuState state) {
    north_.each_s = south_.each_s = 55;
    run_for(4s);
    EXPECT_EQ(state_of(0), state);
    run_for(3s);
    EXPECT_EQ(north_.timely_share(), 1);
    EXPECT_EQ(south_.timely_share(), 1);
    EXPECT_EQ(north_.offer.gpus_serving(), 3);
    EXPECT_NEAR(pod_.view().credit / pod_.view().fill, 3, 0.1);
  }

  rig::Switchboard board_;
  SiteRelay north_{board_, "north"};
  SiteRelay south_{board_, "south"};
  std::deque<ScriptedGpu> gpus_;
  rig::Port& port_ = board_.add("pod", wire::Role::kServer);
  Server pod_;
};

TEST_F(PodTest, MixesSitesInFullBatchesOnEveryGpuAndGivesEachRowItsOwnAnswer) {
  const View before = pod_.view();
  run_for(5s);
  EXPECT_GT(north_.timely_share(), 0.99);
  EXPECT_GT(south_.timely_share(), 0.99);
  for (std::size_t gpu = 0; gpu < 4; ++gpu) {
    const GpuView after = pod_.view().gpus[gpu];
    EXPECT_GT(after.answered - before.gpus[gpu].answered, 150);
    EXPECT_LT(after.calls - before.gpus[gpu].calls, 80);
  }
}

TEST_F(PodTest, AGpuThatDiesIsLeftOutUntilItReturns) {
  gpus_[0].listener->on_model_lost(board_.now());
  gpus_[0].fails = true;
  expect_no_loss_without_gpu_0(GpuState::kCold);
  gpus_[0].fails = false;
  gpus_[0].load("v1");
  run_for(3s);
  EXPECT_EQ(state_of(0), GpuState::kServing);
}

TEST_F(PodTest, AGpuThatHangsHoldsUpOnlyItsOwnCall) {
  gpus_[0].first_row = 1min;
  expect_no_loss_without_gpu_0(GpuState::kHung);
}

TEST_F(PodTest, AGpuThatFailsAtOnceDoesNotSwallowTheQueueAndIsSeenToMend) {
  gpus_[0].fails = true;
  expect_no_loss_without_gpu_0(GpuState::kFailing);
  gpus_[0].fails = false;
  run_for(1s);
  EXPECT_EQ(state_of(0), GpuState::kServing);
}

TEST_F(PodTest, AGpuThatSlowsIsLeftOutAndIsSeenToMend) {
  gpus_[0].first_row = 160ms;
  expect_no_loss_without_gpu_0(GpuState::kSlow);
  gpus_[0].first_row = 40ms;
  run_for(3s);
  EXPECT_EQ(state_of(0), GpuState::kServing);
}

TEST_F(PodTest, WhenEveryGpuFailsTheRelaysSeeIt) {
  for (ScriptedGpu& gpu : gpus_) gpu.fails = true;
  run_for(1s);
  run_for(1s);
  EXPECT_GT(north_.count(wire::Answer::FAILED), 30);
  for (ScriptedGpu& gpu : gpus_) gpu.listener->on_model_lost(board_.now());
  run_for(1s);
  EXPECT_FALSE(north_.offer.serving());
}

TEST_F(PodTest, InARolloutPinnedRowsKeepToTheirVersionAndThePodOffersThatOfMostGpus) {
  north_.each_s = south_.each_s = 20;
  north_.pin = "v1";
  gpus_[0].load("v2");
  gpus_[1].load("v2");
  run_for(3s);
  EXPECT_EQ(north_.offer.model_version(), "v1");
  EXPECT_GT(north_.count(wire::Answer::ANSWERED), 55);
  EXPECT_TRUE(std::ranges::any_of(south_.answers, [](const wire::Answer& answer) {
    return answer.output().version().name() == "v2";
  }));
  gpus_[2].load("v2");
  run_for(1s);
  EXPECT_EQ(north_.offer.model_version(), "v2");
}

TEST_F(PodTest, ARelayThatSendsBeyondItsCreditAndCallsEveryRowUrgentCostsAnotherNothing) {
  south_.each_s = 1000;
  south_.sooner_us = 4'000'000'000;
  south_.asks = 1e9;
  run_for(5s);
  run_for(5s);
  EXPECT_GT(north_.timely_share(), 0.97);
  EXPECT_GT(pod_.view().overdrawn, 5000);
}

TEST_F(PodTest, ThatIsFullSendsFramesBackAtOnceButSeldomTwoOfOneRobot) {
  north_.each_s = south_.each_s = 110;
  run_for(1s);
  run_for(2s);
  std::map<std::string, bool> was_refused;
  int at_once = 0;
  int twice = 0;
  for (const wire::Answer& answer : north_.answers) {
    const bool is_refused = answer.outcome() == wire::Answer::REFUSED;
    at_once += is_refused && answer.offer().last_request() == answer.request() ? 1 : 0;
    twice += std::exchange(was_refused[answer.robot()], is_refused) && is_refused ? 1 : 0;
  }
  EXPECT_GT(at_once, 10);
  EXPECT_GT(at_once, 0.4 * north_.count(wire::Answer::REFUSED));
  EXPECT_EQ(twice, 0);
}

// Otherwise the pod that refuses a relay's rows would draw yet more of its robots.
TEST_F(PodTest, TellsARelayThatIsOverItsCreditAHigherLoadAndNoOtherRelay) {
  south_.each_s = 250;
  run_for(5s);
  EXPECT_GT(south_.offer.credit().load(), 1.4);
  EXPECT_LT(north_.offer.credit().load(), 1.2);
  EXPECT_GT(north_.count(wire::Answer::ANSWERED), 300);
}

TEST_F(PodTest, OneSitesBadFramesSpoilFewBatchesAndNoWordOfThemLeavesItsSite) {
  south_.spoilt_robots = 3;
  run_for(5s);
  run_for(10s);
  int spoilt = 0;
  for (const ScriptedGpu& gpu : gpus_) spoilt += gpu.batches_rejected;
  EXPECT_GT(spoilt, 0);
  EXPECT_LE(spoilt, 6);  // One for each robot, and its half.
  EXPECT_GT(north_.timely_share(), 0.98);
  // Its own relay learns the cause.
  const auto tells = [](const wire::Answer& answer) {
    return answer.rejected() && answer.reason().starts_with("in south/");
  };
  EXPECT_GT(std::ranges::count_if(south_.answers, tells), 40);
}

TEST_F(PodTest, ARobotWhoseFramesHangTheModelTakesOneGpuAtMost) {
  north_.each_s = south_.each_s = 50;
  south_.heavy_robots = 1;
  for (int look = 0; look < 20; ++look) {
    run_for(500ms);
    EXPECT_GE(pod_.view().slots, 3);
    EXPECT_GT(north_.count(wire::Answer::ANSWERED), 20);
  }
}

TEST_F(PodTest, TheModelsWordsOnABatchReachNobody) {
  for (ScriptedGpu& gpu : gpus_) gpu.fails = true;
  run_for(1s);
  EXPECT_GT(north_.count(wire::Answer::FAILED), 10);
  for (const wire::Answer& answer : north_.answers)
    EXPECT_THAT(answer.SerializeAsString(), testing::Not(testing::HasSubstr("south")));
}

TEST_F(PodTest, ARelayThatKnowsNothingOfCreditIsToldThatItDoesNotServe) {
  south_.knows_pods = false;
  south_.each_s = 0;
  run_for(2s);
  EXPECT_FALSE(south_.offer.serving());
  EXPECT_TRUE(north_.offer.serving());
  EXPECT_GT(north_.offer.credit().slots(), 4);
}

TEST_F(PodTest, ADrainAnswersWhatIsQueuedAndTakesNoMore) {
  pod_.drain(board_.now());
  run_for(400ms);
  EXPECT_GT(north_.count(wire::Answer::ANSWERED), 0);
  EXPECT_EQ(north_.answers.back().outcome(), wire::Answer::REFUSED);
  EXPECT_TRUE(pod_.drained());
}

class CappedPodTest : public PodTest {
 protected:
  CappedPodTest() : PodTest(1) {}
};

// A slot answers 50 rows a second.
TEST_F(CappedPodTest, ARelayCannotPassItsCapThoughGpusIdle) {
  north_.each_s = 0;
  south_.each_s = 200;
  south_.asks = 1e9;
  run_for(10s);
  EXPECT_GT(south_.count(wire::Answer::ANSWERED), 450);
  EXPECT_LT(south_.count(wire::Answer::ANSWERED), 650);
}

}  // namespace
}  // namespace leash::server
