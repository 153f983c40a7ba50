// Several robots' frames in one call.
#include <atomic>

#include "lab/serving/fake_service.h"
#include "models/adapter.h"

namespace leash::models {
namespace {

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

TEST_P(Adapter, ABatchIsOneRequestAndABadFrameCostsOnlyItsOwnRow) {
  config_.max_batch = 8;
  const auto seen = std::make_shared<std::atomic<std::size_t>>();
  serve_with([seen](const Tensors& inputs) {
    const std::vector<float> marks = marks_in(inputs);
    EXPECT_EQ(inputs.front().shape, (Shape{marks.size(), 224, 224, 3}));
    EXPECT_EQ(find_tensor(inputs, "prompt").value()->shape, (Shape{marks.size(), 1}));
    *seen = marks.size();
    return plans_for(marks);
  });
  open();
  ASSERT_EQ(next(), "ready a");
  std::vector<wire::Observation> batch = frames({1, 2, 3, 4, 5, 6, 7});
  batch[1].mutable_images(0)->resize(batch[1].images(0).size() - 10);
  batch[4].set_instruction("\xff");
  start_batch(batch);
  EXPECT_EQ(next(), "rows 1 failed 3 4 failed 6 7");
  EXPECT_EQ(*seen, 5U);
  EXPECT_THAT(check(config_).value(), HasSubstr("all 8 rows came back in order"));
}

TEST_P(Adapter, ARowThatTheModelDeclinesIsFoundAndThenKeptApart) {
  config_.max_batch = 8;
  const auto calls = std::make_shared<std::atomic<int>>();
  serve_with([calls](const Tensors& inputs) -> Result<Tensors> {
    ++*calls;
    if (std::ranges::count(marks_in(inputs), 13) > 0) return fail("unlucky");
    return plans_for(marks_in(inputs));
  });
  open();
  ASSERT_EQ(next(), "ready a");
  for (const int requests : {5, 2}) {
    *calls = 0;
    start_batch(frames({11, 12, 13, 14, 15}));
    EXPECT_EQ(next(), "rows 11 12 failed 14 15");
    EXPECT_EQ(*calls, requests);
  }
}

TEST_P(Adapter, AReplyWithTheWrongNumberOfRowsDrivesNobody) {
  config_.max_batch = 4;
  serve_with([](const Tensors& inputs) {
    std::vector<float> marks = marks_in(inputs);
    if (marks.size() > 1) marks.resize(marks.size() == 2 ? 3 : marks.size() - 1);
    return plans_for(marks);
  });
  open();
  ASSERT_EQ(next(), "ready a");
  start_batch(frames({1, 2}));
  EXPECT_EQ(next(), "rows failed failed");
  start_batch(frames({1, 2, 3, 4}));
  EXPECT_EQ(next(), "rows failed failed failed failed");
  EXPECT_THAT(error_of(check(config_)), HasSubstr("must start with a dimension of 4"));
}

TEST_P(Adapter, AModelThatMixesUpRowsGetsOneFrameACall) {
  config_.max_batch = 4;
  for (const bool reverses : {true, false}) {
    serve_with([reverses](const Tensors& inputs) {
      std::vector<float> marks = marks_in(inputs);
      if (reverses) std::ranges::reverse(marks);
      if (!reverses) std::ranges::rotate(marks, marks.end() - 1);
      return plans_for(marks);
    });
    EXPECT_THAT(error_of(check(config_)), HasSubstr("mixes up a batch: row 0 of 4 got the answer"));
    open(2);
    ASSERT_EQ(next(), "ready a");
    start_batch(frames({1, 2}));
    EXPECT_EQ(next(), "rows failed failed");
    start(3);
    EXPECT_EQ(next(), "3 got 3 from reported a");
    model_.reset();
  }
}

TEST_P(Adapter, AnEchoProvesTheOrderOfAnswersThatAreAllAlike) {
  config_.max_batch = 4;
  const auto reverses = std::make_shared<std::atomic<bool>>();
  serve_with([reverses](const Tensors& inputs) {
    Tensors reply = plans_for(std::vector<float>(marks_in(inputs).size(), 1));
    if (const auto id = find_tensor(inputs, "id")) reply.push_back(**id);
    if (*reverses) std::ranges::reverse(reply.back().strings);
    return reply;
  });
  EXPECT_THAT(check(config_).value(), HasSubstr("only 0 of 4 rows could be told apart"));
  config_.echo = {"id", true};
  EXPECT_THAT(check(config_).value(), HasSubstr("all 4 rows were echoed in order"));
  open();
  ASSERT_EQ(next(), "ready a");
  start_batch(frames({1, 2}));
  EXPECT_EQ(next(), "rows 1 1");
  *reverses = true;
  start_batch(frames({1, 2}));
  EXPECT_EQ(next(), "rows failed failed");
}

TEST_P(Adapter, TheServedFakeTakesBatchesUpToItsSize) {
  const lab::Scenario scenario =
      lab::parse_scenario("[[servers]]\nmedian_ms = 1\ntail_share = 0\nbatch = 3").value();
  serve(lab::session_for(
      GetParam(), lab::fake_service(scenario, scenario.relays.nodes.end, 1, [] { return 1; })));
  config_.max_batch = 3;
  EXPECT_THAT(check(config_).value(), HasSubstr("all 3 rows came back in order"));
  config_.max_batch = 4;
  open();
  ASSERT_EQ(next(), "ready fake-1");
  start_batch(frames({0, 0, 0}), true);
  EXPECT_EQ(next(), "rows 1 1 1");
  start_batch(frames({0, 0, 0, 0}), true);
  EXPECT_EQ(next(), "rows failed failed failed failed");
}

}  // namespace
}  // namespace leash::models
