// The [model] table of a server's config: where the model is, what it takes and what it gives.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "guard/units.h"
#include "models/url.h"
#include "wire/messages.pb.h"

namespace leash::models {

enum class Pixels : std::uint8_t { kJpeg, kUint8, kFloat32 };
// T is frames. Without it, several frames lie side by side along C.
enum class Layout : std::uint8_t { kHwc, kChw, kThwc, kTchw };
// What to do when the camera's aspect ratio is not the model's.
enum class Fit : std::uint8_t { kPad, kStretch };

// An input with an empty name is left out.
struct ImageInput {
  std::string name = "observation/image";
  Pixels pixels = Pixels::kUint8;
  std::size_t frames = 1;
  int width = 224;
  int height = 224;
  Fit fit = Fit::kPad;
  Layout layout = Layout::kHwc;
  // A float32 pixel is (value / 255 - mean) / deviation, for red, green and blue.
  std::array<float, 3> mean{0, 0, 0};
  std::array<float, 3> deviation{1, 1, 1};
};

struct StateInput {
  std::string name = "observation/state";
  std::vector<std::size_t> columns{0, 1, 2, 3, 4};
};

struct InstructionInput {
  std::string name = "prompt";
  std::string warm_up = "go forward";
};

// The milliseconds in which an answer is still of use. Neither protocol can cancel a call, but a
// model that is told this can give up by itself.
struct BudgetInput {
  std::string name;
};

struct Output {
  std::string name = "actions";
  wire::ModelOutput::Kind kind = wire::ModelOutput::VELOCITIES;
  std::array<std::size_t, 2> columns{0, 1};
  Duration step = 100ms;
  float linear_scale = 1;
  float angular_scale = 1;
};

struct Config {
  Url url;
  std::string api_key;
  std::string ca_file;  // Empty: the system's authorities.
  std::string version;  // Stands in when the model reports none.
  Duration timeout = 10s;
  Duration warm_up_timeout = 120s;
  bool batch = false;  // Every input gets a first dimension of 1.
  ImageInput image;
  StateInput state;
  InstructionInput instruction;
  BudgetInput budget;
  Output output;
};

}  // namespace leash::models
