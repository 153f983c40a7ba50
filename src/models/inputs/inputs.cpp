#include "models/inputs/inputs.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cstring>

#include "base/random.h"
#include "base/time.h"
#include "base/try.h"
#include "models/inputs/image.h"
#include "models/inputs/running.h"
#include "wire/transport/channel.h"

namespace leash::models {
namespace {

constexpr std::size_t kColours = 3;

// A tensor's shape, and how many elements apart neighbours lie in it.
struct Arrangement {
  Shape shape;
  std::size_t frame;
  std::size_t pixel;
  std::size_t colour;
};

Arrangement arrangement_of(const ImageInput& image) {
  const auto height = static_cast<std::size_t>(image.height);
  const auto width = static_cast<std::size_t>(image.width);
  const std::size_t channels = image.frames * kColours;
  const std::size_t frame = height * width * kColours;
  if (image.layout == Layout::kHwc) return {{height, width, channels}, kColours, channels, 1};
  if (image.layout == Layout::kChw) return {{channels, height, width}, frame, 1, height * width};
  if (image.layout == Layout::kThwc)
    return {{image.frames, height, width, kColours}, frame, kColours, 1};
  return {{image.frames, kColours, height, width}, frame, 1, height * width};
}

// The element for each byte of one colour.
template <typename Element>
std::array<Element, 256> levels_of(const ImageInput& image, Type type, std::size_t colour) {
  std::array<Element, 256> levels{};
  std::string bytes;
  for (std::size_t byte = 0; byte < levels.size(); ++byte) {
    const auto level = static_cast<float>(byte);
    info(type).append(bytes, type == Type::kUint8
                                 ? level
                                 : (level / 255 - image.mean[colour]) / image.deviation[colour]);
  }
  std::memcpy(levels.data(), bytes.data(), sizeof levels);
  return levels;
}

// Lays decoded frames out as the model wants them.
template <typename Element>
Tensor arrange(const ImageInput& image, Type type, const std::vector<std::string>& frames) {
  const std::size_t pixels = frames.front().size() / kColours;
  const Arrangement strides = arrangement_of(image);
  std::string numbers(frames.size() * pixels * kColours * sizeof(Element), '\0');
  for (std::size_t colour = 0; colour < kColours; ++colour) {
    const std::array<Element, 256> levels = levels_of<Element>(image, type, colour);
    for (std::size_t frame = 0; frame < frames.size(); ++frame) {
      const char* from = &frames[frame][colour];
      char* to = &numbers[(frame * strides.frame + colour * strides.colour) * sizeof(Element)];
      for (std::size_t pixel = 0; pixel < pixels; ++pixel) {
        const Element value = levels[static_cast<std::uint8_t>(from[pixel * kColours])];
        std::memcpy(to + pixel * strides.pixel * sizeof(Element), &value, sizeof(Element));
      }
    }
  }
  return {image.name, type, strides.shape, std::move(numbers)};
}

Result<Tensor> image_tensor(const ImageInput& image, std::vector<std::string> frames) {
  for (std::string& frame : frames) {
    Result<std::string> whole = image.pixels == Pixels::kJpeg
                                    ? checked_jpeg(frame)
                                    : decode_jpeg(frame, image.width, image.height, image.fit);
    if (!whole) return tl::unexpected(whole.error());
    frame = std::move(*whole);
  }
  if (image.pixels == Pixels::kJpeg) {
    return Tensor{image.name, Type::kBlob, {image.frames}, {}, std::move(frames)};
  }
  if (image.pixels == Pixels::kFloat32) return arrange<float>(image, Type::kFloat32, frames);
  if (image.pixels != Pixels::kUint8) {
    return arrange<std::uint16_t>(
        image, image.pixels == Pixels::kFloat16 ? Type::kFloat16 : Type::kBfloat16, frames);
  }
  if (image.frames == 1 && image.layout == Layout::kHwc) {
    return Tensor{image.name, Type::kUint8, arrangement_of(image).shape, std::move(frames.front())};
  }
  return arrange<std::uint8_t>(image, Type::kUint8, frames);
}

Result<Tensor> camera_tensor(const ImageInput& image, const wire::Observation& observation) {
  if (!image.camera.empty()) {
    const auto view = std::ranges::find(observation.views(), image.camera, &wire::View::camera);
    if (view == observation.views().end()) {
      return fail("the robot sent no view from the camera {:?}", image.camera);
    }
    return image_tensor(image, {view->image()});
  }
  if (observation.images().empty()) return fail("the robot sent no image");
  std::vector<std::string> frames;
  const int first = observation.images_size() - static_cast<int>(image.frames);
  for (int i = first; i < observation.images_size(); ++i) {
    frames.push_back(observation.images(std::max(i, 0)));
  }
  return image_tensor(image, std::move(frames));
}

Result<Tensor> goal_tensor(const GoalInput& goal, const wire::Observation& observation) {
  if (!observation.goal().empty()) return image_tensor(goal.image, {observation.goal()});
  if (goal.mask_name.empty()) return fail("the model takes a goal image, and the task has none");
  const ImageInput& image = goal.image;
  const std::string black(kColours * image.width * image.height, '\0');
  return image_tensor(image, {encode_jpeg(black, image.width, image.height)});
}

Result<Tensor> state_tensor(const StateInput& state, const wire::Observation& observation) {
  std::vector<float> values;
  for (const std::size_t column : state.columns) {
    if (std::cmp_greater_equal(column, observation.state_size())) {
      return fail("the input {} has column {}, but the robot sent only {} state values",
                  quote_name(state.name), column, observation.state_size());
    }
    values.push_back(observation.state(static_cast<int>(column)));
  }
  return float_tensor(state.name, {values.size()}, values);
}

Result<Tensor> instruction_tensor(const InstructionInput& instruction,
                                  const wire::Observation& observation) {
  // openpi would drop the connection, which takes the server from every other robot.
  if (!google::protobuf::internal::IsStructurallyValidUTF8(observation.instruction())) {
    return fail("the instruction is not UTF-8");
  }
  return Tensor{instruction.name, Type::kText, {1}, {}, {observation.instruction()}};
}

Tensor as_the_model_takes(const Config& config, Tensor tensor) {
  const bool is_image = tensor.shape.size() >= 3;
  if (tensor.type == Type::kFloat32 && config.floats != Type::kFloat32 && !is_image &&
      std::ranges::count(config.constants, tensor.name, &Tensor::name) == 0) {
    tensor = converted(tensor, config.floats);
  }
  // Each of GR00T's inputs runs over time. Only several frames and the committed steps do already.
  if (config.url.protocol == Protocol::kGroot && tensor.shape.size() % 2 == 1) {
    tensor.shape.insert(tensor.shape.begin(), 1);
  }
  return tensor;
}

}  // namespace

Result<Tensors> make_inputs(const Config& config, const wire::Observation& observation,
                            Duration budget) {
  if (!observation.goal().empty() && config.goal.image.name.empty() && !config.goal.ignore) {
    return fail(
        "the task has a goal image, which this model would not see: set model.goal.name, or "
        "model.goal.ignore = true");
  }
  std::vector<Result<Tensor>> made;
  const auto add = [&](const std::string& name, auto make, const auto& input) {
    if (!name.empty()) made.push_back(make(input, observation));
  };
  add(config.image.name, camera_tensor, config.image);
  for (const ImageInput& view : config.views) add(view.name, camera_tensor, view);
  add(config.goal.image.name, goal_tensor, config.goal);
  if (!config.goal.mask_name.empty()) {
    const std::array masked{observation.goal().empty() ? 1.0 : 0.0};
    made.emplace_back(number_tensor(config.goal.mask_name, Type::kInt64, masked));
  }
  add(config.state.name, state_tensor, config.state);
  for (const StateInput& state : config.states) add(state.name, state_tensor, state);
  add(config.instruction.name, instruction_tensor, config.instruction);
  made.insert(made.end(), config.constants.begin(), config.constants.end());
  if (!config.budget.name.empty()) {
    if (config.floats == Type::kFloat16) budget = std::min<Duration>(budget, 65504ms);  // Its most.
    const std::array budget_ms{static_cast<float>(to_seconds(budget) * 1000)};
    made.emplace_back(float_tensor(config.budget.name, {1}, budget_ms));
  }
  if (!config.seed.name.empty()) {
    const std::array seed{static_cast<double>(observation.seed())};
    made.emplace_back(number_tensor(config.seed.name, Type::kInt64, seed));
  }
  const Tensors running = TRY(running_inputs(config, observation));
  made.insert(made.end(), running.begin(), running.end());
  Tensors inputs;
  for (Result<Tensor>& tensor : made) {
    if (!tensor) return tl::unexpected(tensor.error());
    inputs.push_back(as_the_model_takes(config, std::move(*tensor)));
  }
  return inputs;
}

Tensors join_rows(const Config& config, std::span<const Tensors* const> rows) {
  if (config.max_batch > 1) return stack(rows);
  Tensors inputs = *rows.front();
  for (Tensor& tensor : inputs) {
    // In openpi's messages, one more dimension would make a list of a lone string.
    const bool stays_plain = tensor.holds_strings() && config.url.protocol == Protocol::kOpenpi;
    if (config.batch && !stays_plain) tensor.shape.insert(tensor.shape.begin(), 1);
  }
  return inputs;
}

wire::Observation sample_observation(const Config& config, std::size_t sample) {
  const ImageInput& image = config.image;
  wire::Observation observation;
  observation.set_instruction(config.instruction.warm_up);
  observation.set_seed(sample);
  if (config.running.any()) *observation.mutable_running() = sample_running();
  observation.mutable_state()->Resize(wire::kMaxStateValues, 0);
  std::string rgb(kColours * image.width * image.height, '\x80');
  if (sample > 0) {
    Random random(sample);
    // Neither rising nor falling, in case the model sorts its rows by length.
    observation.mutable_instruction()->append((sample + 1) % 3, ' ');
    for (float& value : *observation.mutable_state()) {
      value = static_cast<float>(random.uniform(-0.5, 0.5));
    }
    const std::array<std::uint64_t, 2> halves{random(), random()};
    const std::size_t edge = random() % image.width;
    for (std::size_t i = 0; i < rgb.size(); ++i) {
      const std::uint64_t colour = halves[i / kColours % image.width < edge ? 0 : 1];
      rgb[i] = static_cast<char>(colour >> (8 * (i % kColours)));
    }
    if (observation.has_running()) vary(*observation.mutable_running(), random);
  }
  const std::string jpeg = encode_jpeg(rgb, image.width, image.height);
  observation.add_images(jpeg);
  for (const ImageInput& input : config.views) {
    wire::View& view = *observation.add_views();
    view.set_camera(input.camera);
    view.set_image(jpeg);
  }
  if (!config.goal.image.name.empty()) observation.set_goal(jpeg);
  observation.set_goal_digest(wire::goal_digest(observation.goal()));
  return observation;
}

}  // namespace leash::models
