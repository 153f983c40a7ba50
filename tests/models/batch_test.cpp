// Several robots' frames in one call.
#include <atomic>

#include "base/random.h"
#include "lab/serving/fake_service.h"
#include "models/adapter.h"
#include "server/measured_model.h"

namespace leash::models {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::size_t kStateValues = 5;

std::vector<float> marks_in(const Tensors& inputs) {
  std::vector<float> marks;
  const std::vector<float> states = states_in(inputs);
  for (std::size_t i = 0; i < states.size(); i += kStateValues) marks.push_back(states[i]);
  return marks;
}

Tensors plans_for(const std::vector<float>& marks) {
  std::vector<float> values;
  for (const float mark : marks) values.insert(values.end(), {mark, 0});
  return {actions({marks.size(), 1, 2}, values)};
}

std::vector<wire::Observation> frames(const std::vector<float>& marks) {
  std::vector<wire::Observation> observations(marks.size());
  std::ranges::transform(marks, observations.begin(), observation_marked);
  return observations;
}

// A server's whole way to its model. Its clock stands still during calls.
class Batches : public testing::TestWithParam<Protocol>, protected AdapterRig {
 protected:
  Batches() : AdapterRig(GetParam()) { config_.max_batch = 8; }

  // Serves single frames, and runs the trials that are due between them.
  void warm_up() {
    if (!measured_) {
      model_ = connect(config_, 1, loop_);
      measured_.emplace(*model_, server_, server::Capacity{1, static_cast<int>(config_.max_batch)},
                        1, [this](const std::string& warning) { warnings_.push_back(warning); });
      model_->open({}, clock_);
      while (!server_.is_ready) loop_.run();
    }
    for (int frame = 1; frame <= 40; ++frame) {
      call(frames({static_cast<float>(100 + frame)}));
      clock_.now += 1s;
      for (int i = 0; i < 8 && measured_->start_trial(clock_.now, {}); ++i) await();
    }
  }

  // Each is the frame of a robot of its own.
  std::string call(const std::vector<wire::Observation>& observations) {
    std::deque<std::string> robots;
    std::vector<server::ModelRow> rows;
    rows.reserve(observations.size());
    for (const wire::Observation& observation : observations) {
      rows.push_back({.robot = robots.emplace_back(std::to_string(observation.state(0))),
                      .observation = observation});
    }
    measured_->start(clock_.now, {.rows = rows, .budget = 60s});
    std::string account = "rows";
    for (const server::RowOutput& row : await()) {
      const bool rejected = !row && row.error().kind == server::Failure::kRejected;
      account += row ? fmt::format(" {}", row->values(0)) : rejected ? " rejected" : " failed";
    }
    return account;
  }

  [[nodiscard]] int rows() const { return measured_->capacity().rows; }

  std::vector<std::string> warnings_;

 private:
  server::ModelOutputs await() {
    while (!server_.outputs) loop_.run();
    return std::exchange(server_.outputs, std::nullopt).value();
  }

  struct StillClock final : server::ModelListener {
    explicit StillClock(Batches& test) : rig(test) {}
    void on_model_ready(Instant, const std::string& version) override {
      rig.measured_->on_model_ready(now, version);
      rig.loop_.stop();
    }
    void on_model_lost(Instant) override { rig.measured_->on_model_lost(now); }
    void on_model_done(Instant, server::CallId id, server::ModelOutputs outputs) override {
      rig.measured_->on_model_done(now, id, std::move(outputs));
      rig.loop_.stop();
    }
    Batches& rig;
    Instant now;
  } clock_{*this};

  struct Server final : server::ModelListener {
    void on_model_ready(Instant, const std::string&) override { is_ready = true; }
    void on_model_lost(Instant) override {}
    void on_model_done(Instant, server::CallId, server::ModelOutputs done) override {
      outputs = std::move(done);
    }
    std::optional<server::ModelOutputs> outputs;
    bool is_ready = false;
  } server_;

  std::optional<server::MeasuredModel> measured_;
};

INSTANTIATE_TEST_SUITE_P(Both, Batches, testing::Values(Protocol::kOpenpi, Protocol::kKserve));

TEST_P(Batches, ABatchIsOneRequestAndABadFrameCostsOnlyItsOwnRow) {
  const auto seen = std::make_shared<std::atomic<std::size_t>>();
  serve_with([seen](const Tensors& inputs) {
    const std::vector<float> marks = marks_in(inputs);
    EXPECT_EQ(inputs.front().shape, (Shape{marks.size(), 224, 224, 3}));
    EXPECT_EQ(find_tensor(inputs, "prompt").value()->shape, (Shape{marks.size(), 1}));
    *seen = marks.size();
    return plans_for(marks);
  });
  warm_up();
  std::vector<wire::Observation> batch = frames({1, 2, 3, 4, 5, 6, 7});
  batch[1].mutable_images(0)->resize(batch[1].images(0).size() - 10);
  batch[4].set_instruction("\xff");
  EXPECT_EQ(call(batch), "rows 1 rejected 3 4 rejected 6 7");
  EXPECT_EQ(*seen, 6U) << "with the known row";
  EXPECT_THAT(check(config_).value(), HasSubstr("each row got its own answer, in calls of 2 to 8"));
}

TEST_P(Batches, ARowThatTheModelRejectsIsFoundAndThenKeptApart) {
  const auto calls = std::make_shared<std::atomic<int>>();
  serve_with([calls](const Tensors& inputs) -> Result<Tensors> {
    ++*calls;
    if (std::ranges::count(marks_in(inputs), 13) > 0) return fail("unlucky");
    return plans_for(marks_in(inputs));
  });
  warm_up();
  for (const int requests : {5, 2}) {
    *calls = 0;
    EXPECT_EQ(call(frames({11, 12, 13, 14, 15})), "rows 11 12 rejected 14 15");
    EXPECT_EQ(*calls, requests);
  }
  warm_up();
  EXPECT_EQ(rows(), 7);
}

TEST_P(Batches, AModelThatFailsEveryFrameIsSoonBlamedItself) {
  serve_with([](const Tensors& inputs) -> lab::Served {
    if (marks_in(inputs)[0] != 13) return plans_for(marks_in(inputs));
    return tl::unexpected(server::Failure({"broken"}, server::Failure::kError));
  });
  warm_up();
  for (int i = 0; i < 4; ++i) EXPECT_EQ(call(frames({13})), "rows rejected");
  EXPECT_EQ(call(frames({13})), "rows failed");
}

TEST_P(Batches, AReplyWithTheWrongNumberOfRowsDrivesNobody) {
  const auto miscounts = std::make_shared<std::atomic<bool>>();
  serve_with([miscounts](const Tensors& inputs) {
    std::vector<float> marks = marks_in(inputs);
    if (*miscounts && marks.size() > 1) marks.resize(marks.size() == 2 ? 3 : marks.size() - 1);
    return plans_for(marks);
  });
  warm_up();
  *miscounts = true;
  EXPECT_EQ(call(frames({1, 2})), "rows failed failed");
  EXPECT_EQ(call(frames({1, 2, 3, 4})), "rows failed failed failed failed");
  EXPECT_THAT(error_of(check(config_)), HasSubstr("must start with a dimension of 2"));
  warm_up();
  EXPECT_EQ(rows(), 1);
}

struct Flaw {
  const char* complaint;
  int rows;
  std::function<void(std::vector<float>&)> spoil;
};

TEST_P(Batches, OnlySizesInWhichEachRowGetsItsOwnAnswerAreUsed) {
  const auto from = [](std::size_t first, float junk) {
    return [=](std::vector<float>& marks) {
      for (std::size_t row = first; row < marks.size(); ++row) marks[row] = junk;
    };
  };
  const auto flaw = std::make_shared<std::atomic<const Flaw*>>();
  const std::vector<Flaw> flaws{
      {"row 1 of 3 got what looks like another row's answer", 1,
       [](auto& marks) { std::ranges::reverse(marks); }},
      {"row 2 of 3 got what looks like another row's answer", 1,
       [](auto& m) { std::ranges::fill(m, m[0]); }},
      {"row 2 of 3 got zeros", 1, from(1, 0)},
      {"row 6 of 6 got zeros", 5, from(5, 0)},
      {"row 6 of 6 got an answer that is not", 5, from(5, -300)},
      {"row 6 of 6 got an empty plan, or NaN", 5, from(5, NAN)},
      {"row 6 of 7 got what looks like another row's answer", 1, [](auto& marks) {
         if (marks.size() == 7) std::swap(marks[5], marks[6]);
       }}};
  // Each flaw comes with a new version, on the same connection.
  serve_with([flaw](const Tensors& inputs) {
    std::vector<float> marks = marks_in(inputs);
    if (*flaw != nullptr) flaw->load()->spoil(marks);
    Tensors reply = plans_for(marks);
    const char* version = *flaw != nullptr ? flaw->load()->complaint : "sound";
    reply.push_back({"model_version", Type::kText, {1}, {}, {version}});
    return reply;
  });
  for (const Flaw& next : flaws) {
    *flaw = nullptr;
    warm_up();
    EXPECT_EQ(call(frames({1, 2, 3, 4, 5, 6, 7})), "rows 1 2 3 4 5 6 7");
    *flaw = &next;
    EXPECT_EQ(call(frames({1, 2, 3})), "rows failed failed failed") << next.complaint;
    warm_up();
    EXPECT_EQ(rows(), std::max(1, next.rows - 1)) << next.complaint;
    EXPECT_THAT(warnings_, Contains(HasSubstr(next.complaint)));
    EXPECT_EQ(call(frames({1, 2, 3, 4, 5, 6, 7})), "rows 1 2 3 4 5 6 7") << next.complaint;
    EXPECT_THAT(error_of(check(config_)), HasSubstr(fmt::format("max_batch = {}", next.rows)));
  }
  listener_.reset();
}

TEST_P(Batches, TheCheckForgivesNoMixUp) {
  serve_with([batches = std::make_shared<std::atomic<int>>()](const Tensors& inputs) {
    std::vector<float> marks = marks_in(inputs);
    if (marks.size() > 1 && ++*batches == 2) std::ranges::reverse(marks);
    return plans_for(marks);
  });
  EXPECT_THAT(error_of(check(config_)), HasSubstr("set model.max_batch = 1"));
}

TEST_P(Batches, TheCheckTestsEachRowsInstructionOrSaysThatItCannot) {
  enum Reads : std::uint8_t { kOwn, kFirst, kNone };
  const auto reads = std::make_shared<std::atomic<Reads>>(kOwn);
  serve_with([reads](const Tensors& inputs) {
    std::vector<float> marks = marks_in(inputs);
    const std::vector<std::string>& prompts = (*find_tensor(inputs, "prompt"))->strings;
    for (std::size_t row = 0; *reads != kNone && row < marks.size(); ++row) {
      if (prompts[*reads == kOwn ? row : 0] == "turn right") marks[row] += 1000;
    }
    return plans_for(marks);
  });
  const auto doubts = HasSubstr("not known whether each row gets its own instruction");
  EXPECT_THAT(check(config_).value(), testing::Not(doubts));
  *reads = kFirst;
  EXPECT_THAT(error_of(check(config_)), HasSubstr("set model.max_batch = 1"));
  *reads = kNone;
  EXPECT_THAT(check(config_).value(), doubts);
}

// As a diffusion model's answers vary, or one whose kernels differ with the size.
TEST_P(Batches, NoiseAndRoundingAreNoFlawAndHideNone) {
  const auto reverses = std::make_shared<std::atomic<bool>>();
  serve_with([reverses, random = std::make_shared<Random>(1)](const Tensors& inputs) {
    std::vector<float> marks = marks_in(inputs);
    if (*reverses) std::ranges::reverse(marks);
    std::vector<float> values;
    for (const float mark : marks) {
      for (int i = 0; i < 8; ++i) {
        const double own = std::sin(mark * (i + 1.0)) * (marks.size() > 1 ? 1.01 : 1);
        values.push_back(static_cast<float>(own + random->uniform(-0.1, 0.1)));
      }
    }
    return Tensors{actions({marks.size(), 4, 2}, values)};
  });
  warm_up();
  EXPECT_EQ(rows(), 7);
  *reverses = true;
  warm_up();
  warm_up();
  EXPECT_EQ(rows(), 1);
}

// As a diffusion model may pass an obstacle on either side.
TEST_P(Batches, FramesWithTwoGoodAnswersDoNotKeepAModelFromBatches) {
  serve_with([random = std::make_shared<Random>(1)](const Tensors& inputs) {
    std::vector<float> values;
    for (const float mark : marks_in(inputs)) {
      const bool forks = static_cast<int>(mark) % 5 == 0;
      values.insert(values.end(), {std::sin(mark), forks && random->chance(0.5) ? -1.0F : 1.0F});
    }
    return Tensors{actions({values.size() / 2, 1, 2}, values)};
  });
  for (int minutes = 0; minutes < 3; ++minutes) warm_up();
  EXPECT_EQ(rows(), 7);
}

TEST_P(Batches, AnEchoShowsNoOrderOfAnswersThatAreAllAlike) {
  serve_with([](const Tensors& inputs) {
    Tensors reply = plans_for(std::vector<float>(marks_in(inputs).size(), 1));
    reply.push_back(*find_tensor(inputs, "id").value());
    return reply;
  });
  config_.echo = {"id", true};
  EXPECT_THAT(check(config_).value(), HasSubstr("too alike or too random to show their order"));
  warm_up();
  EXPECT_EQ(rows(), 1);
  EXPECT_EQ(call(frames({1, 2})), "rows 1 1");
}

TEST_P(Batches, ABatchWhoseEchoesAreOutOfOrderDrivesNobody) {
  const auto reverses = std::make_shared<std::atomic<bool>>();
  serve_with([reverses](const Tensors& inputs) {
    Tensors reply = plans_for(marks_in(inputs));
    reply.push_back(*find_tensor(inputs, "id").value());
    if (*reverses) std::ranges::reverse(reply.back().strings);
    return reply;
  });
  config_.echo = {"id", true};
  warm_up();
  EXPECT_EQ(call(frames({1, 2})), "rows 1 2");
  *reverses = true;
  EXPECT_EQ(call(frames({1, 2})), "rows failed failed");
}

TEST_P(Batches, TheServedFakeTakesBatchesUpToItsSize) {
  const lab::Scenario scenario =
      lab::parse_scenario("[[servers]]\nmedian_ms = 1\ntail_share = 0\nbatch = 3").value();
  serve(lab::session_for(
      GetParam(), lab::fake_service(scenario, scenario.relays.nodes.end, 1, [] { return 0s; })));
  config_.max_batch = 3;
  EXPECT_THAT(check(config_).value(), HasSubstr("each row got its own answer, in calls of 2 to 3"));
  config_.max_batch = 4;
  EXPECT_THAT(error_of(check(config_)), HasSubstr("set model.max_batch = 3"));
}

}  // namespace
}  // namespace leash::models
