#include "models/preview.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <complex>
#include <fstream>
#include <numeric>

#include "base/time.h"
#include "base/try.h"
#include "guard/limits.h"
#include "models/caller.h"
#include "models/formats/npy.h"
#include "models/inputs/image.h"
#include "models/inputs/inputs.h"
#include "models/output.h"

namespace leash::models {
namespace {

struct Peaks {
  double m_s = 0;
  double rad_s = 0;
};

// Of the steps that begin before `until`.
Peaks peaks_of(const wire::ModelOutput& output, Duration until = Duration::max()) {
  Peaks peaks;
  std::complex<double> last;
  for (int i = 0; i + 1 < output.values_size() && i / 2 * Duration(output.step_us()) < until;
       i += 2) {
    const std::complex<double> step(output.values(i), output.values(i + 1));
    const bool is_path = output.kind() == wire::ModelOutput::WAYPOINTS;
    const double speed =
        is_path ? std::abs(step - std::exchange(last, step)) * 1e6 / output.step_us() : step.real();
    peaks.m_s = std::max(peaks.m_s, std::abs(speed * output.linear_scale()));
    if (!is_path)
      peaks.rad_s = std::max(peaks.rad_s, std::abs(step.imag() * output.angular_scale()));
  }
  return peaks;
}

Result<wire::Observation> observation_for(const Config& config, const Preview& wanted) {
  std::string jpeg(wire::kMaxImageBytes + 1, '\0');
  std::ifstream file(wanted.image, std::ios::binary);
  jpeg.resize(file.read(jpeg.data(), std::ssize(jpeg)).gcount());
  if (jpeg.empty() || jpeg.size() > wire::kMaxImageBytes) {
    return fail("{} must be a readable JPEG of at most {} bytes, as a robot's frame is",
                wanted.image.string(), wire::kMaxImageBytes);
  }
  if (wanted.state.size() > wire::kMaxStateValues) {
    return fail("a state has at most {} values", wire::kMaxStateValues);
  }
  wire::Observation observation = sample_observation(config);
  observation.set_images(0, jpeg);
  for (wire::View& view : *observation.mutable_views()) view.set_image(jpeg);
  if (!observation.goal().empty()) observation.set_goal(jpeg);
  if (!wanted.prompt.empty()) observation.set_instruction(wanted.prompt);
  std::ranges::copy(wanted.state, observation.mutable_state()->begin());
  return observation;
}

std::string values_of(const Tensor& tensor) {
  constexpr std::size_t kMostListed = 16;
  if (tensor.type == Type::kText) return fmt::format("= {:?}", tensor.strings.front());
  if (tensor.type == Type::kBlob) return fmt::format("of {} bytes", tensor.strings.front().size());
  const std::vector<double> values = numbers_of(tensor).value_or(std::vector<double>());
  if (values.size() <= kMostListed) return fmt::format("= {:g}", fmt::join(values, ", "));
  const auto [least, most] = std::ranges::minmax(values);
  return fmt::format(
      "from {:.4g} to {:.4g}, with a mean of {:.4g}", least, most,
      std::reduce(values.begin(), values.end()) / static_cast<double>(values.size()));
}

// Two inputs' names may differ only in what a file's name cannot hold, so each has its number.
Result<std::string> save(const std::filesystem::path& folder, std::size_t nth, std::string name,
                         std::string_view ending, std::string_view bytes) {
  std::ranges::replace_if(
      name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
  const std::filesystem::path path = folder / fmt::format("{}-{}.{}", nth, name, ending);
  std::error_code ignored;  // Writing then fails.
  std::filesystem::create_directories(folder, ignored);
  std::ofstream file(path, std::ios::binary);
  if (!(file << bytes).flush()) return fail("cannot write {}", path.string());
  return fmt::format("saved    {}\n", path.string());
}

Result<std::string> save_input(const Config& config, const std::filesystem::path& folder,
                               std::size_t nth, const Tensor& input, const std::string& jpeg) {
  if (input.type == Type::kText) return "";
  if (input.type == Type::kBlob) return save(folder, nth, input.name, "jpg", input.strings.back());
  // NumPy has no bfloat16.
  const std::string array =
      npy::pack(input.type == Type::kBfloat16 ? converted(input, Type::kFloat32) : input);
  std::string lines = TRY(save(folder, nth, input.name, "npy", array));
  std::vector images = config.views;
  images.insert(images.end(), {config.image, config.goal.image});
  const auto image = std::ranges::find(images, input.name, &ImageInput::name);
  if (image == images.end()) return lines;
  constexpr int kQuality = 98;
  const std::string rgb = TRY(decode_jpeg(jpeg, image->width, image->height, image->fit));
  return lines + TRY(save(folder, nth, input.name, "jpg",
                          encode_jpeg(rgb, image->width, image->height, kQuality)));
}

std::string note_if_padded(const ImageInput& image, const std::string& jpeg) {
  if (image.name.empty() || image.pixels == Pixels::kJpeg ||
      decode_jpeg(jpeg, image.width, image.height, image.fit).value_or("") ==
          decode_jpeg(jpeg, image.width, image.height, Fit::kStretch).value_or("")) {
    return "";
  }
  return "note     the picture lies between black bars. If the model was trained on stretched "
         "pictures, set model.image.fit = \"stretch\"\n";
}

std::string list_steps(const wire::ModelOutput& output) {
  const bool is_path = output.kind() == wire::ModelOutput::WAYPOINTS;
  std::string lines;
  for (int step = 0; step < output.values_size() / 2; ++step) {
    lines += fmt::format(
        "step {:<3} {:6.3f} {} {:6.3f} {}\n", step, output.values(2 * step) * output.linear_scale(),
        is_path ? "m forward" : "m/s",
        output.values(2 * step + 1) * (is_path ? output.linear_scale() : output.angular_scale()),
        is_path ? "m left" : "rad/s");
  }
  return lines;
}

}  // namespace

std::string notes_on(const wire::ModelOutput& output) {
  std::string notes;
  // Often its steps lie along the other axis.
  const Duration length = output.values_size() / 2 * Duration(output.step_us());
  if (length < guard::kMaxAcceptWithin) {
    notes += fmt::format(
        "note     the plan ends {:g} ms after the capture, and cannot drive if it comes later; "
        "check its shape and model.output.step_ms\n",
        to_seconds(length) * 1000);
  }
  const guard::Limits usual;
  const double allowed = 1 + (output.has_tolerance() ? output.tolerance() : wire::kUsualTolerance);
  const auto note_if_over = [&](double Peaks::*of, const guard::AxisLimits& axis,
                                std::string_view unit, std::string_view key) {
    const double peak = peaks_of(output).*of;
    const double least_limit =
        std::max(peaks_of(output, usual.expire_after).*of, peak / wire::kNonsenseTimes) / allowed;
    if (least_limit <= axis.max_per_s / 1e6) return;
    notes += fmt::format(
        "note     the plan reaches {:.3g} {}, which suits no robot whose {} is under {:.3g}; check "
        "model.output's kind, columns and scales\n",
        peak, unit, key, least_limit);
  };
  note_if_over(&Peaks::m_s, usual.linear, "m/s", "max_speed");
  note_if_over(&Peaks::rad_s, usual.angular, "rad/s", "max_turn_rate");
  return notes;
}

Result<std::string> preview(const Config& config, const Preview& wanted, Caller& caller) {
  if (wanted.image.empty()) return "";
  const wire::Observation observation = TRY(observation_for(config, wanted));
  const std::string& jpeg = observation.images(0);
  const server::RowOutput output = TRY(caller.answer({&observation, 1}, config.timeout)).front();
  const Result<> usable =
      output ? could_drive(config, *output) : tl::unexpected<Error>(output.error());
  if (!usable) return fail("for {}, {}", wanted.image.string(), usable.error().message);

  const Tensors row = TRY(make_inputs(config, observation, config.timeout));
  std::string lines = fmt::format("\npicture  {}\n", wanted.image.string());
  for (std::size_t nth = 0; const Tensor& input : join_rows(config, std::array{&row})) {
    lines += fmt::format("given    {} {}\n", describe(input), values_of(input));
    if (!wanted.save.empty()) lines += TRY(save_input(config, wanted.save, nth++, input, jpeg));
  }
  lines += list_steps(*output) + note_if_padded(config.image, jpeg) + notes_on(*output);
  constexpr double kCreep = 0.02;
  const Duration expiry = guard::Limits().expire_after;
  if (const Peaks peaks = peaks_of(*output, expiry); peaks.m_s < kCreep && peaks.rad_s < kCreep) {
    lines += fmt::format(
        "note     the plan hardly moves in its first {} ms, and by default no later step drives. "
        "If "
        "it should, check the prompt, --state and model.output's scales\n",
        expiry / 1ms);
  }
  return lines;
}

}  // namespace leash::models
