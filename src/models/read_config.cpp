#include <algorithm>
#include <cmath>
#include <fstream>

#include "models/models.h"
#include "wire/network.h"

namespace leash::models {
namespace {

constexpr config::Range kScales{-1e6, 1e6};
constexpr config::Range kSides{1, 2048};

std::vector<std::size_t> read_columns(config::Table table, std::vector<std::size_t> fallback) {
  const std::vector<double> numbers = table.numbers("columns", {0, wire::kMaxStateValues - 1});
  if (!table.has("columns")) return fallback;
  const auto is_whole = [](double number) { return number == std::floor(number); };
  if (numbers.empty() || !std::ranges::all_of(numbers, is_whole)) {
    table.refuse("columns", "write a list of whole numbers, counted from 0");
    return fallback;
  }
  return {numbers.begin(), numbers.end()};
}

std::array<float, 3> read_colours(config::Table table, std::string_view key, Pixels pixels,
                                  std::array<float, 3> colours, config::Range range) {
  const std::vector<double> numbers = table.numbers(key, range);
  if (!table.has(key)) return colours;
  if (pixels != Pixels::kFloat32) {
    table.refuse(key, R"(it needs pixels = "float32")");
  } else if (numbers.size() != colours.size()) {
    table.refuse(key, "write three numbers: red, green and blue");
  } else {
    std::ranges::transform(numbers, colours.begin(),
                           [](double n) { return static_cast<float>(n); });
  }
  return colours;
}

ImageInput read_image(config::Table table) {
  ImageInput image;
  image.name = table.text("name", image.name);
  image.pixels = table.choice(
      "pixels", image.pixels,
      {{"jpeg", Pixels::kJpeg}, {"uint8", Pixels::kUint8}, {"float32", Pixels::kFloat32}});
  image.frames = table.integer("frames", 1, {1, 16});
  image.width = static_cast<int>(table.integer("width", image.width, kSides));
  image.height = static_cast<int>(table.integer("height", image.height, kSides));
  image.fit = table.choice("fit", image.fit, {{"pad", Fit::kPad}, {"stretch", Fit::kStretch}});
  image.layout = table.choice("layout", image.frames > 1 ? Layout::kThwc : Layout::kHwc,
                              {{"HWC", Layout::kHwc},
                               {"CHW", Layout::kChw},
                               {"THWC", Layout::kThwc},
                               {"TCHW", Layout::kTchw}});
  image.mean = read_colours(table, "mean", image.pixels, image.mean, kScales);
  image.deviation = read_colours(table, "deviation", image.pixels, image.deviation, {1e-6, 1e6});
  return image;
}

Output read_output(config::Table table) {
  Output output;
  output.name = table.text("name", output.name);
  output.kind = table.choice(
      "kind", output.kind,
      {{"velocities", wire::ModelOutput::VELOCITIES}, {"waypoints", wire::ModelOutput::WAYPOINTS}});
  const std::vector<std::size_t> columns = read_columns(table, {0, 1});
  if (columns.size() == 2 && columns[0] != columns[1]) {
    output.columns = {columns[0], columns[1]};
  } else {
    table.refuse("columns", "write two different columns: those of v and w, or of x and y");
  }
  output.step = table.duration("step_ms", output.step, {20, 2000});
  output.linear_scale = static_cast<float>(table.number("linear_scale", 1, {1e-6, 1e6}));
  output.angular_scale = static_cast<float>(table.number("angular_scale", 1, kScales));
  return output;
}

std::string read_api_key(config::Table model) {
  const std::filesystem::path file = model.path("api_key_file");
  if (file.empty()) return "";
  constexpr int kMaxBytes = 8192;
  std::string key;
  std::string more;
  std::ifstream stream(file);
  stream.width(kMaxBytes);
  stream >> key;
  stream.width(1);
  stream >> more;
  if (constexpr std::string_view kMark = "\xEF\xBB\xBF"; key.starts_with(kMark)) {
    key.erase(0, kMark.size());
  }
  const auto is_visible = [](char letter) { return letter > ' ' && letter <= '~'; };
  if (key.empty() || !more.empty() || !std::ranges::all_of(key, is_visible)) {
    model.refuse("api_key_file",
                 fmt::format("{} must be a readable file that holds only the key", file.string()));
  }
  return key;
}

}  // namespace

Config read_config(config::Table model) {
  Config config;
  model.require("url", R"("ws://127.0.0.1:8000")");
  if (const Result<Url> url = parse_url(model.text("url"))) {
    config.url = *url;
  } else if (model.has("url")) {
    model.refuse("url", url.error().message);
  }
  config.api_key = read_api_key(model);
  config.ca_file = model.path("ca_file");
  if (!config.ca_file.empty() && !config.url.tls) {
    model.refuse("ca_file", "it needs a url that starts with wss or https");
  }
  config.version = model.text("version");
  if (config.version.size() > wire::kMaxNameBytes) {
    model.refuse("version", fmt::format("write at most {} bytes", wire::kMaxNameBytes));
  }
  config.timeout = model.duration("timeout_s", config.timeout, {0.1, 600});
  config.warm_up_timeout = model.duration("warm_up_timeout_s", config.warm_up_timeout, {0.1, 3600});
  config.batch = model.boolean("batch", config.batch);

  config.image = read_image(model.table("image"));
  config::Table state = model.table("state");
  config.state.name = state.text("name", config.state.name);
  config.state.columns = read_columns(state, config.state.columns);
  config::Table instruction = model.table("instruction");
  config.instruction.name = instruction.text("name", config.instruction.name);
  config.instruction.warm_up = instruction.text("warm_up", config.instruction.warm_up);
  config.budget.name = model.table("budget").text("name");
  config.output = read_output(model.table("output"));
  return config;
}

}  // namespace leash::models
