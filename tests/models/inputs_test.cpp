#include "models/inputs/inputs.h"

#include "models/helpers.h"
#include "models/inputs/early_inputs.h"
#include "models/inputs/running.h"

namespace leash::models {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::FloatNear;
using testing::HasSubstr;
using testing::Pointwise;

const std::string kRed = "\xff\0\0"s;
const std::string kBlue = "\0\0\xff"s;

Result<Tensors> request_for(const std::string& keys, const wire::Observation& observation) {
  const Config config = parse_config("url = 'ws://m'\n" + keys).value();
  return make_inputs(config, observation, 412'500us).map([&](const Tensors& row) {
    return join_rows(config, std::array{&row});
  });
}

Result<Tensors> inputs_for(const std::string& keys, const std::vector<std::string>& images) {
  wire::Observation observation = observation_marked(0);
  observation.mutable_images()->Assign(images.begin(), images.end());
  return request_for(keys, observation);
}

// One digit for each byte: 1 if it is bright.
std::string bright(const std::string& bytes) {
  std::string digits;
  for (const char byte : bytes) digits += static_cast<unsigned char>(byte) > 127 ? '1' : '0';
  return digits;
}

TEST(Inputs, DefaultToThoseThatOpenpiDocuments) {
  const Tensors inputs = inputs_for("", {plain_jpeg(640, 480, kRed)}).value();
  ASSERT_EQ(inputs.size(), 3U);
  EXPECT_EQ(describe(inputs[0]), R"("observation/image" UINT8 [224, 224, 3])");
  EXPECT_EQ(describe(inputs[1]), R"("observation/state" FP32 [5])");
  EXPECT_EQ(inputs[2], (Tensor{"prompt", Type::kText, {1}, {}, {"go"}}));
}

TEST(Inputs, ThatAreMadeEarlyAreTheSameAndGoOnlyToTheirOwnFrame) {
  const Config config = parse_config("url = 'ws://m'").value();
  wire::Observation frame = observation_marked(0);
  frame.set_images(0, plain_jpeg(64, 48, kRed));
  wire::Observation twin = frame;
  twin.set_seed(frame.seed() + 1);
  EarlyInputs early(config, 4);
  std::optional<Result<Tensors>> made;
  for (Duration wait = 1ms; !made && wait < 1min; wait *= 2) {
    early.prepare(frame);
    std::this_thread::sleep_for(wait);
    EXPECT_FALSE(early.take(twin));
    made = early.take(frame);
  }
  EXPECT_EQ(made.value().value(), make_inputs(config, frame, 1s).value());
  EXPECT_FALSE(early.take(frame));
}

TEST(Inputs, TellTheBudgetInMillisecondsIfItHasAName) {
  const Tensors inputs =
      inputs_for("batch = true\nbudget.name = 'left'", {plain_jpeg(8, 8, kRed)}).value();
  EXPECT_EQ(inputs.back(), float_tensor("left", {1, 1}, std::array{412.5F}));
}

TEST(Inputs, ABudgetInFloat16IsFinite) {
  const Config config =
      parse_config("url = 'ws://m'\nfloats = 'float16'\nbudget.name = 'left'").value();
  const Tensors inputs =
      make_inputs(config, sample_observation(config), config.warm_up_timeout).value();
  EXPECT_EQ(floats_of(**find_tensor(inputs, "left"))->front(), 65504);
}

TEST(Inputs, AConstantThatFloat16CannotHoldIsRefused) {
  EXPECT_THAT(error_of(parse_config(R"(url = "ws://m"
      constants = [{ name = "c", type = "float16", values = [70000] }])")),
              HasSubstr("65504"));
}

// 50 ms are left of a step at 1 m/s, and then come 200 ms at 0.5 m/s and 1 rad/s.
Result<Tensors> running_for(const std::string& keys) {
  wire::Observation observation = observation_marked(0);
  wire::Running& running = *observation.mutable_running() = sample_running();
  running.set_step_us(200'000);
  running.set_passed_us(150'000);
  running.set_delay_us(362'500);
  for (const int half : {0, 1}) {
    running.add_linear_um_s(1'000'000 - half * 500'000);
    running.add_angular_urad_s(half * 1'000'000);
  }
  return request_for("committed = { name = 'c', steps = 4, count_name = 'n' }\n" + keys,
                     observation);
}

TEST(Inputs, TellTheCommittedStepsFromTheCaptureOnInTheModelsOwnUnits) {
  const Tensors inputs = running_for(R"(delay.name = 'd'
      limits.name = 'l'
      output = { kind = "velocities", step_ms = 100, linear_scale = 0.5, angular_scale = -2 })")
                             .value();
  EXPECT_EQ(describe(inputs[3]), R"("c" FP32 [4, 2])");
  EXPECT_THAT(*floats_of(inputs[3]),
              Pointwise(FloatNear(1e-6), {1.5, -0.25, 1.0, -0.5, 1.0, -0.5, 0.0, 0.0}));
  EXPECT_THAT(*numbers_of(inputs[4]), ElementsAre(3));
  EXPECT_THAT(*numbers_of(inputs[5]), ElementsAre(362.5));
  EXPECT_THAT(*numbers_of(inputs[6]), ElementsAre(1, 1.5, 1.5, 3, 4, 6, 0));
}

TEST(Inputs, AWaypointModelGetsThemAsAPathFromTheRobot) {
  const auto x = [](double turn) { return 0.05 + 0.5 * std::sin(turn); };
  const auto y = [](double turn) { return 0.5 - 0.5 * std::cos(turn); };
  EXPECT_THAT(*floats_of(running_for("output.kind = 'waypoints'").value()[3]),
              Pointwise(FloatNear(1e-4),
                        {x(0.05), y(0.05), x(0.15), y(0.15), x(0.2), y(0.2), x(0.2), y(0.2)}));
}

TEST(Inputs, NothingIsMadeUpForARobotThatDoesNotSayWhatItIsRunning) {
  EXPECT_THAT(error_of(request_for("limits.name = 'l'", observation_marked(0))),
              HasSubstr("the frame lacks"));
}

TEST(Inputs, EachFloatOf16BitsIsTheNearestOrOnATieTheEvenOne) {
  for (const auto& [type, infinity] :
       {std::pair{Type::kFloat16, 0x7c00}, {Type::kBfloat16, 0x7f80}}) {
    const auto recast = [](Type from, double value, Type to) {
      return info(to).load(number_tensor("", from, {&value, 1}).numbers.data());
    };
    for (int bits = 0; bits + 1 < infinity; ++bits) {
      const double value = recast(Type::kUint16, bits, type);
      const double gap = recast(Type::kUint16, bits + 1, type) - value;
      ASSERT_EQ(recast(type, -value, Type::kUint16), 0x8000 + bits);
      ASSERT_EQ(recast(type, value + 0.5 * gap, Type::kUint16), bits + bits % 2);
      ASSERT_EQ(recast(type, value + 0.51 * gap, Type::kUint16), bits + 1);
    }
    EXPECT_EQ(recast(type, 1e39, Type::kUint16), infinity);
    EXPECT_EQ(recast(type, INFINITY, Type::kUint16), infinity);
    EXPECT_TRUE(std::isnan(recast(type, NAN, type)));
  }
}

TEST(Inputs, AWideImageIsPaddedOrStretched) {
  const auto pixels = [](const std::string& fit) {
    const std::string keys = "image = { width = 2, height = 3, fit = '" + fit + "' }";
    return bright(inputs_for(keys, {plain_jpeg(64, 32, kRed)}).value()[0].numbers);
  };
  EXPECT_EQ(pixels("pad"), "000000100100000000");
  EXPECT_EQ(pixels("stretch"), "100100100100100100");
}

TEST(Inputs, AnImageThatNeedsNoScalingKeepsItsColoursAndPlace) {
  const Tensors inputs =
      inputs_for("image = { width = 4, height = 1 }", {plain_jpeg(2, 1, kRed)}).value();
  EXPECT_EQ(bright(inputs[0].numbers), "000100100000");
  const std::string jpeg = plain_jpeg(224, 224, kRed);
  EXPECT_THAT(error_of(inputs_for("", {jpeg.substr(0, jpeg.size() - 20)})),
              HasSubstr("no whole JPEG"));
}

TEST(Inputs, PastFramesLieOldestFirstInEachLayout) {
  for (const auto& [layout, shape, expected] :
       {std::tuple{"THWC", Shape{2, 1, 2, 3}, "100100001001"},
        std::tuple{"TCHW", Shape{2, 3, 1, 2}, "110000000011"},
        std::tuple{"HWC", Shape{1, 2, 6}, "100001100001"},
        std::tuple{"CHW", Shape{6, 1, 2}, "110000000011"}}) {
    const Tensor image =
        inputs_for(
            fmt::format("image = {{ width = 2, height = 1, frames = 2, layout = '{}' }}", layout),
            {plain_jpeg(32, 16, kRed), plain_jpeg(32, 16, kBlue)})
            .value()[0];
    EXPECT_EQ(image.shape, shape) << layout;
    EXPECT_EQ(bright(image.numbers), expected) << layout;
  }
}

TEST(Inputs, TheNewestFrameIsAlwaysLast) {
  const std::string keys = "image = { pixels = 'jpeg', frames = 3 }";
  EXPECT_THAT(inputs_for(keys, {"a", "b"}).value()[0].strings, ElementsAre("a", "a", "b"));
  EXPECT_THAT(inputs_for(keys, {"a", "b", "c", "d"}).value()[0].strings,
              ElementsAre("b", "c", "d"));
}

TEST(Inputs, AreNormalisedChosenAndBatched) {
  const Tensors inputs = inputs_for(R"(
    batch = true
    image = { pixels = "float32", width = 1, height = 1, mean = [0.5, 0.5, 0], deviation = [0.25, 1, 1] }
    state = { columns = [4, 3] }
    instruction = { name = "" })",
                                    {plain_jpeg(16, 16, kRed)})
                             .value();
  ASSERT_EQ(inputs.size(), 2U);
  EXPECT_THAT(floats_of(inputs[0]).value(), Pointwise(FloatNear(0.05), {2.0, -0.5, 0.0}));
  EXPECT_EQ(inputs[1], float_tensor("observation/state", {1, 2}, std::vector<float>{4, 3}));
}

TEST(Inputs, EachCameraAndEachPartOfTheStateGoesToItsOwnPlace) {
  const std::string keys = R"(
    image = { name = ["images", "high"], width = 1, height = 1, frames = 2, layout = "TCHW" }
    views = [{ camera = "left", name = ["images", "wrist"] },
             { camera = "right", name = "right", width = 2, layout = "HWC", fit = "stretch" }]
    state = { name = "joints", columns = [1, 2] }
    states = [{ name = "gripper", columns = [4] }]
    constants = [{ name = "modality", type = "int64", values = [6] }])";
  wire::Observation observation = observation_marked(0);
  observation.set_images(0, plain_jpeg(8, 8, "\0\xff\0"s));
  for (const auto& [camera, colour] : {std::pair{"right", kBlue}, {"left", kRed}}) {
    EXPECT_THAT(error_of(request_for(keys, observation)), HasSubstr(R"(from the camera "left")"));
    wire::View& view = *observation.add_views();
    view.set_camera(camera);
    view.set_image(plain_jpeg(8, 8, colour));
  }
  const Tensors inputs = request_for(keys, observation).value();
  ASSERT_EQ(inputs.size(), 7U);
  EXPECT_EQ(describe(inputs[0]) + bright(inputs[0].numbers),
            R"("images"."high" UINT8 [2, 3, 1, 1]010010)");
  EXPECT_EQ(describe(inputs[1]) + bright(inputs[1].numbers),
            R"("images"."wrist" UINT8 [3, 1, 1]100)");
  EXPECT_EQ(describe(inputs[2]) + bright(inputs[2].numbers), R"("right" UINT8 [1, 2, 3]001001)");
  EXPECT_EQ(inputs[3], float_tensor("joints", {2}, std::array{1.0F, 2.0F}));
  EXPECT_EQ(inputs[4], float_tensor("gripper", {1}, std::array{4.0F}));
  EXPECT_EQ(inputs[6], (Tensor{"modality", Type::kInt64, {1}, "\6\0\0\0\0\0\0\0"s}));
}

TEST(Inputs, AGoalImageIsNotThrownAwayUnlessTheConfigSaysSo) {
  wire::Observation observation = observation_marked(0);
  observation.set_goal(plain_jpeg(8, 8, kBlue));
  EXPECT_THAT(error_of(request_for("", observation)), HasSubstr("set model.goal.name"));
  EXPECT_EQ(request_for("goal.ignore = true", observation).value().size(), 3U);
}

TEST(Inputs, ATaskWithNoGoalImageIsRefusedUnlessTheModelTakesAMask) {
  const std::string keys = "image = { width = 1, height = 1 }\ngoal.name = 'goal'\n";
  const auto goal_and_mask = [&](const wire::Observation& observation) {
    const Tensors inputs = request_for(keys + "goal.mask_name = 'mask'", observation).value();
    return fmt::format("{} {}", bright(inputs[1].numbers), numbers_of(inputs[2])->at(0));
  };
  wire::Observation observation = observation_marked(0);
  EXPECT_THAT(error_of(request_for(keys, observation)), HasSubstr("the task has none"));
  EXPECT_EQ(goal_and_mask(observation), "000 1");
  observation.set_goal(plain_jpeg(8, 8, kBlue));
  EXPECT_EQ(goal_and_mask(observation), "001 0");
}

TEST(Inputs, RefuseADamagedImageAndAShortState) {
  const std::string jpeg = plain_jpeg(64, 64, kRed);
  for (const std::string& image : {""s, "text"s, jpeg.substr(0, jpeg.size() - 20)}) {
    EXPECT_THAT(error_of(inputs_for("", {image})), HasSubstr("the image is"));
  }
  EXPECT_THAT(error_of(inputs_for("state.columns = [5]", {jpeg})),
              HasSubstr("only 5 state values"));
}

TEST(Config, TheSchemeChoosesTheProtocol) {
  const Url url = parse_url("https://[::1]/v2/models/nav/versions/2/infer").value();
  EXPECT_EQ(url.protocol, Protocol::kKserve);
  EXPECT_TRUE(url.tls);
  EXPECT_EQ(url.host + " " + url.port + " " + url.path, "::1 443 /v2/models/nav/versions/2");
  EXPECT_EQ(parse_url("ws://gpu-1:8000/").value().protocol, Protocol::kOpenpi);
}

TEST(Config, NamesTheKeyThatIsWrong) {
  for (const auto& [text, key] : std::initializer_list<std::pair<std::string, std::string>>{
           {"", "url"},
           {"url = 'gpu:8000'", "url"},
           {"url = 'http://gpu:8000'", "/v2/models/NAME"},
           {"url = 'ws://gpu:70000'", "port"},
           {"urls = []", "one for each GPU"},
           {"urls = ['ws://a', 'b']", "address 2"},
           {"urls = ['ws://a', 'ws://a/']", "listed twice"},
           {"urls = ['ws://a', 'tcp://b:1']", "another protocol"},
           {"url = 'ws://a'\nurls = ['ws://b']", "either url or urls"},
           {"url = 'ws://m'\nca_file = 'ca.pem'", "ca_file"},
           {"url = 'ws://m'\napi_key_file = 'absent'", "api_key_file"},
           {"url = 'ws://m'\nimage.mean = [0, 0, 0]", "image.mean"},
           {"url = 'ws://m'\noutput.columns = [1, 1]", "output.columns"},
           {"url = 'ws://user@m'", "api_key_file"},
           {"url = 'ws://m'\nmax_batch = 0", "max_batch"},
           {"url = 'ws://m'\nviews = [{ name = 'wrist' }]", "camera"},
           {"url = 'ws://m'\nimage.name = ['prompt', 'a']", "a name of its own"},
           {"url = 'http://m/v2/models/m'\nimage.name = ['a', 'b']", "no nested inputs"},
           {"url = 'ws://m'\noutput.stepms = 100", "output.stepms"}}) {
    EXPECT_THAT(error_of(parse_config(text)), HasSubstr(key));
  }
}

}  // namespace
}  // namespace leash::models
