// The [model] table of a server's config: where the model is, what it takes and what it gives.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/unnamed.h"
#include "models/tensor.h"
#include "models/url.h"
#include "units/units.h"
#include "wire/messages.pb.h"
#include "wire/network.h"

namespace leash::models {

enum class Pixels : std::uint8_t { kJpeg, kUint8, kFloat32, kFloat16, kBfloat16 };
// T is frames. Without it, several frames lie side by side along C.
enum class Layout : std::uint8_t { kHwc, kChw, kThwc, kTchw };
// What to do when the camera's aspect ratio is not the model's.
enum class Fit : std::uint8_t { kPad, kStretch };
enum class Encoding : std::uint8_t { kBinary, kJson, kNpy };

// An input with an empty name is left out.
struct ImageInput {
  std::string name = "observation/image";
  Pixels pixels = Pixels::kUint8;
  std::size_t frames = 1;
  int width = 224;
  int height = 224;
  Fit fit = Fit::kPad;
  Layout layout = Layout::kHwc;
  // A float pixel is (value / 255 - mean) / deviation, for red, green and blue.
  std::array<float, 3> mean{0, 0, 0};
  std::array<float, 3> deviation{1, 1, 1};
  std::string camera;  // Empty: the main one, which alone has past frames.
};

struct GoalInput {
  ImageInput image{.name = ""};
  // An input that is 1 for a task with no goal image, which then gets a black one.
  std::string mask_name;
  // The model takes none, and may plan for a task that has one all the same. Such tasks then drive,
  // where they would get no plan; there is no figure to measure. It is off by default because those
  // plans know nothing of the goal. Turn it on if the instruction alone says enough
  // (journal/bugs/goal-ignored-by-server.md).
  bool ignore = false;
};

struct StateInput {
  std::string name = "observation/state";
  std::vector<std::size_t> columns{0, 1, 2, 3, 4};
};

struct InstructionInput {
  std::string name = "prompt";
  std::string warm_up = "go forward";
};

// The milliseconds in which an answer is still of use. No protocol can cancel a call, but a
// model that is told this can give up by itself, which gained 4 to 6% with openpi. It is off by
// default because a stock model does not know the input. Name it once the model keeps to it
// (journal/model-adapters.md).
struct BudgetInput {
  std::string name;
};

// A number for each row, from which a sampling policy draws its noise. A frame that is replayed has
// the same one, so the policy's batches can be proved. It is off by default because a stock model
// does not know the input. Name it for any model that samples (journal/named-loads.md).
struct SeedInput {
  std::string name;
};

// What the robot is running, and what it can do. With them, a policy that samples passed every post
// where it had hit half. They are off by default because a stock model does not know the inputs.
// Name them for a model that can continue a plan (journal/committed-steps.md).
struct RunningInputs {
  std::string committed_name;
  std::size_t steps = 20;
  std::string count_name;  // How many of those steps the plan reaches into.
  std::string delay_name;
  std::string limits_name;

  [[nodiscard]] bool any() const {
    return !(committed_name.empty() && delay_name.empty() && limits_name.empty());
  }
};

// A text that no other row ever has. A model that sends it back proves whose answer it gave.
// KServe's requests have an id of their own, so there it is off by default: it shows only that the
// rows of this one output keep their order (journal/model-calls.md).
struct EchoInput {
  std::string name;
  bool required = false;  // The config names it, so `cannot_name` does not excuse it.
};

struct Output {
  std::string name = "actions";
  wire::ModelOutput::Kind kind = wire::ModelOutput::VELOCITIES;
  std::optional<std::array<std::size_t, 2>> columns;  // None: there must be just two.
  Duration step = 100ms;
  float linear_scale = 1;
  float angular_scale = 1;
  float tolerance = wire::kUsualTolerance;
  std::string done;                // Empty: "done", if the reply has that output.
  bool ignore_done = false;        // Then not even that.
  std::vector<std::string> named;  // Other single numbers for the robot's software.
};

struct Config {
  // It reads the file each time, since keys are renewed while a server runs. Empty: none.
  [[nodiscard]] std::string api_key() const;
  // Likewise, as a header's value. The file may name another scheme before the key.
  [[nodiscard]] std::string authorization(std::string_view usual_scheme) const;
  // One for each address, with that as its `url`.
  [[nodiscard]] std::vector<Config> each_gpu() const;

  Url url;
  std::vector<Url> pod;  // If there are several GPUs, the address of each.
  std::string api_key_file;
  std::string first_api_key;  // For while that file holds none.
  std::string ca_file;        // Empty: the system's authorities.
  std::string version;        // Names a model that reports no version, or only a small number.
  // What the replies may lack. It lets a model serve that nobody can change. It is empty by default
  // because the server must then infer whose answer it got, and robots drove up to 1,629 ticks on
  // others' plans in tests. Set only what `--check` asks for (journal/model-identity.md).
  Unnamed cannot_name;
  Duration timeout = 10s;
  Duration warm_up_timeout = 120s;
  // kJson reaches a KServe server that lacks the binary extension, and kNpy an older GR00T. JSON is
  // off by default because it cannot hold JPEGs and is slower, by an amount that was not measured.
  // Change this when `--check` says so (journal/measuring-models.md, journal/groot.md).
  Encoding tensors = Encoding::kBinary;
  // Inputs have a first dimension even if max_batch is 1. It gains no speed, and is off by default
  // because a stock openpi policy takes none. Turn it on for a model that needs that shape
  // (journal/model-adapters.md has the adapters' design, and no figure for this).
  bool batch = false;
  // The most rows in one call. Batches gained half in metres on one simulated site and 85% on
  // another. Four sites lost 3 to 8%, since each batch has a known row. Batches are off by default
  // because the model must take rows. Raise it if it does, and a row adds little to a call's time
  // (journal/known-row.md).
  std::size_t max_batch = 1;
  ImageInput image;
  std::vector<ImageInput> views;
  GoalInput goal;
  StateInput state;
  std::vector<StateInput> states;
  Tensors constants;
  Type floats = Type::kFloat32;  // Of the inputs that are floats, other than images and constants.
  EchoInput echo{.name = url.protocol == Protocol::kOpenpi ? "request_id" : ""};
  InstructionInput instruction;
  BudgetInput budget;
  SeedInput seed;
  RunningInputs running;
  Output output;

  [[nodiscard]] bool sends_jpegs() const {
    const auto is_jpeg = [](const ImageInput& input) {
      return !input.name.empty() && input.pixels == Pixels::kJpeg;
    };
    return is_jpeg(image) || is_jpeg(goal.image) || std::ranges::any_of(views, is_jpeg);
  }
};

}  // namespace leash::models
