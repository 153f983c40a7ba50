#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "config/unnamed.h"
#include "guard/limits.h"
#include "models/models.h"
#include "server/learn/curve.h"
#include "wire/network.h"

namespace leash::models {
namespace {

constexpr config::Range kScales{-1e6, 1e6};
constexpr config::Range kSides{1, 2048};

bool is_whole(double number) { return number == std::floor(number); }

// A list of keys names a place in nested maps.
std::string read_name(config::Table table, std::string_view key, const std::string& fallback) {
  const std::vector<std::string> keys = table.texts(key);
  constexpr std::size_t kMaxDepth = 8;
  if (keys.size() > kMaxDepth) table.refuse(key, fmt::format("write at most {} keys", kMaxDepth));
  if (!table.has(key)) return fallback;
  return fmt::format("{}", fmt::join(keys, std::string(1, kNesting)));
}

// Refuses the names that no request could hold together.
class InputNames {
 public:
  explicit InputNames(Protocol protocol) : protocol_(protocol) {}

  std::string read(config::Table table, const std::string& fallback,
                   std::string_view key = "name") {
    std::string name = read_name(table, key, fallback);
    if (name.empty()) return name;
    if (protocol_ == Protocol::kKserve && name.find(kNesting) != std::string::npos) {
      table.refuse(key, "KServe has no nested inputs; write one name");
    }
    const std::string branch = name + kNesting;
    for (const std::string& other : branches_) {
      if (branch.starts_with(other) || other.starts_with(branch)) {
        table.refuse(key, fmt::format("another input is named {}; give each a name of its own",
                                      quote_name(other.substr(0, other.size() - 1))));
      }
    }
    branches_.push_back(branch);
    return name;
  }

  std::string read_required(config::Table table) {
    table.require("name", R"("observation/wrist_image")");
    return read(table, "");
  }

 private:
  Protocol protocol_;
  std::vector<std::string> branches_;
};

std::vector<config::Table> few_tables(config::Table model, std::string_view key) {
  constexpr std::size_t kMost = 16;
  std::vector<config::Table> tables = model.tables(key);
  if (tables.size() <= kMost) return tables;
  model.refuse(key, fmt::format("write at most {} of these", kMost));
  return {};
}

std::vector<std::size_t> read_columns(config::Table table, std::vector<std::size_t> fallback) {
  const std::vector<double> numbers = table.numbers("columns", {0, wire::kMaxStateValues - 1});
  if (!table.has("columns")) return fallback;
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
  if (pixels < Pixels::kFloat32) {
    table.refuse(key, R"(it needs pixels = "float32")");
  } else if (numbers.size() != colours.size()) {
    table.refuse(key, "write three numbers: red, green and blue");
  } else {
    std::ranges::transform(numbers, colours.begin(),
                           [](double n) { return static_cast<float>(n); });
  }
  return colours;
}

// A key that is absent keeps its value in `image`.
ImageInput read_image(config::Table table, std::string name, ImageInput image) {
  image.name = std::move(name);
  image.pixels = table.choice("pixels", image.pixels,
                              {{"jpeg", Pixels::kJpeg},
                               {"uint8", Pixels::kUint8},
                               {"float32", Pixels::kFloat32},
                               {"float16", Pixels::kFloat16},
                               {"bfloat16", Pixels::kBfloat16}});
  image.width = static_cast<int>(table.integer("width", image.width, kSides));
  image.height = static_cast<int>(table.integer("height", image.height, kSides));
  image.fit = table.choice("fit", image.fit, {{"pad", Fit::kPad}, {"stretch", Fit::kStretch}});
  image.layout = table.choice("layout", image.layout,
                              {{"HWC", Layout::kHwc},
                               {"CHW", Layout::kChw},
                               {"THWC", Layout::kThwc},
                               {"TCHW", Layout::kTchw}});
  image.mean = read_colours(table, "mean", image.pixels, image.mean, kScales);
  image.deviation = read_colours(table, "deviation", image.pixels, image.deviation, {1e-6, 1e6});
  return image;
}

void read_images(config::Table model, InputNames& names, Config& config) {
  config::Table main = model.table("image");
  config.image.frames = main.integer("frames", 1, {1, 16});
  if (config.image.frames > 1) config.image.layout = Layout::kThwc;
  config.image = read_image(main, names.read(main, config.image.name), config.image);

  // The others are as one frame of the main image.
  ImageInput still = config.image;
  if (std::exchange(still.frames, 1) > 1) {
    still.layout =
        still.layout == Layout::kHwc || still.layout == Layout::kThwc ? Layout::kHwc : Layout::kChw;
  }
  for (config::Table view : few_tables(model, "views")) {
    view.require("camera", R"("wrist")");
    config.views.push_back(read_image(view, names.read_required(view), still));
    config.views.back().camera = view.text("camera");
  }
  config::Table goal = model.table("goal");
  config.goal = {read_image(goal, names.read(goal, ""), still), names.read(goal, "", "mask_name")};
  config.goal.ignore = goal.boolean("ignore", config.goal.ignore);
  if (goal.has("mask_name")) goal.require("name", R"("goal_img")");
}

Tensor read_constant(config::Table table, InputNames& names) {
  table.require("values", "[0]");
  const Type type = table.choice("type", Type::kFloat32,
                                 {{"float32", Type::kFloat32},
                                  {"float16", Type::kFloat16},
                                  {"bfloat16", Type::kBfloat16},
                                  {"int32", Type::kInt32},
                                  {"int64", Type::kInt64},
                                  {"bool", Type::kBool}});
  const double most = type == Type::kFloat16 ? 65504 : 2e9;
  const std::vector<double> values = table.numbers(
      "values", type == Type::kBool ? config::Range{0, 1} : config::Range{-most, most});
  if (type < Type::kFloat16 && !std::ranges::all_of(values, is_whole)) {
    table.refuse("values", "write whole numbers");
  }
  return number_tensor(names.read_required(table), type, values);
}

RunningInputs read_running(config::Table model, InputNames& names) {
  config::Table committed = model.table("committed");
  RunningInputs running{.committed_name = names.read(committed, ""),
                        .count_name = names.read(committed, "", "count_name"),
                        .delay_name = names.read(model.table("delay"), ""),
                        .limits_name = names.read(model.table("limits"), "")};
  running.steps = committed.integer("steps", static_cast<std::int64_t>(running.steps),
                                    {1, guard::kMaxPlanSteps});
  if (committed.has("count_name") || committed.has("steps"))
    committed.require("name", R"("committed")");
  return running;
}

void read_inputs(config::Table model, Config& config) {
  InputNames names(config.url.protocol);
  read_images(model, names, config);
  config::Table state = model.table("state");
  config.state = {names.read(state, config.state.name), read_columns(state, config.state.columns)};
  for (config::Table more : few_tables(model, "states")) {
    more.require("columns", "[5, 6]");
    config.states.push_back({names.read_required(more), read_columns(more, {})});
  }
  for (config::Table constant : few_tables(model, "constants")) {
    config.constants.push_back(read_constant(constant, names));
  }
  config::Table instruction = model.table("instruction");
  config.instruction.name = names.read(instruction, config.instruction.name);
  config.instruction.warm_up = instruction.text("warm_up", config.instruction.warm_up);
  config.budget.name = names.read(model.table("budget"), "");
  config.seed.name = names.read(model.table("seed"), "");
  config.running = read_running(model, names);
  config.floats = model.choice(
      "floats", config.floats,
      {{"float32", Type::kFloat32}, {"float16", Type::kFloat16}, {"bfloat16", Type::kBfloat16}});
  config::Table echo = model.table("echo");
  config.echo = {names.read(echo, config.echo.name), echo.has("name")};
  if (config.url.protocol == Protocol::kOpenpi && config.echo.name.empty() &&
      !config.cannot_name.has(Unnamed::kRequest)) {
    echo.refuse("name",
                R"(replies need an id; delete this, or add "request" to model.cannot_name)");
  }
}

Output read_output(config::Table table) {
  Output output;
  output.name = read_name(table, "name", output.name);
  output.done = read_name(table, "done", "");
  output.ignore_done = table.boolean("ignore_done", false);
  output.named = table.texts("named");
  std::erase(output.named, "done");
  const auto is_too_long = [](const std::string& name) {
    return name.size() > wire::kMaxNameBytes;
  };
  if (output.named.size() >= wire::kMaxNamedValues ||
      std::ranges::any_of(output.named, is_too_long)) {
    table.refuse("named", fmt::format("write at most {} names, of at most {} bytes",
                                      wire::kMaxNamedValues - 1, wire::kMaxNameBytes));
  }
  // No reply says what its numbers mean, and a wrong guess would drive the robot.
  table.require("kind",
                R"("velocities" if each step is m/s and rad/s, or "waypoints" if it is metres )"
                "forward and left. Other units need linear_scale and angular_scale");
  table.require("step_ms", "100, with the time between the model's steps");
  output.kind = table.choice(
      "kind", output.kind,
      {{"velocities", wire::ModelOutput::VELOCITIES}, {"waypoints", wire::ModelOutput::WAYPOINTS}});
  const std::vector<std::size_t> columns = read_columns(table, {0, 1});
  if (columns.size() == 2 && columns[0] != columns[1]) {
    if (table.has("columns")) output.columns = {columns[0], columns[1]};
  } else {
    table.refuse("columns", "write two different columns: those of v and w, or of x and y");
  }
  output.step = table.duration("step_ms", output.step, {20, 2000});
  output.linear_scale = static_cast<float>(table.number("linear_scale", 1, {1e-6, 1e6}));
  output.angular_scale = static_cast<float>(table.number("angular_scale", 1, kScales));
  output.tolerance =
      static_cast<float>(table.number("tolerance", output.tolerance, {0, wire::kMaxTolerance}));
  if (output.kind == wire::ModelOutput::WAYPOINTS && output.angular_scale != 1) {
    table.refuse("angular_scale",
                 "delete it, since waypoints have no turn rate; y must point left");
  }
  return output;
}

Result<std::string> read_api_key(const std::string& file) {
  if (file.empty()) return "";
  constexpr int kMaxBytes = 8192;
  std::ifstream stream(file);
  const auto next_word = [&] {
    std::string word;
    stream.width(kMaxBytes);
    stream >> word;
    return word;
  };
  std::string key = next_word();
  if (constexpr std::string_view kMark = "\xEF\xBB\xBF"; key.starts_with(kMark)) {
    key.erase(0, kMark.size());
  }
  const std::string scheme = key == "Bearer" || key == "Api-Key" ? key + " " : "";
  if (!scheme.empty()) key = next_word();
  const auto is_visible = [](char letter) { return letter > ' ' && letter <= '~'; };
  if (key.empty() || !next_word().empty() || !std::ranges::all_of(key, is_visible)) {
    return fail("{} must be a readable file that holds only KEY, or Bearer KEY", file);
  }
  return scheme + key;
}

std::vector<Url> read_urls(config::Table model) {
  constexpr std::size_t kMaxGpus = 64;
  const bool is_list = model.has("urls");
  const std::string_view key = is_list ? "urls" : "url";
  if (is_list && model.has("url")) model.refuse("url", "write either url or urls");
  model.require(key, R"("ws://127.0.0.1:8000")");
  const std::vector<std::string> texts = is_list ? model.texts(key) : std::vector{model.text(key)};
  if (texts.empty() || texts.size() > kMaxGpus) {
    model.refuse(key, fmt::format("list 1 to {} addresses, one for each GPU", kMaxGpus));
    return {Url{}};
  }
  std::vector<Url> urls;
  for (const std::string& text : texts) {
    const Result<Url> url = parse_url(text);
    if (!url) {
      const std::string which = is_list ? fmt::format("address {}: ", urls.size() + 1) : "";
      if (model.has(key)) model.refuse(key, which + url.error().message);
      return {Url{}};
    }
    if (std::ranges::count(urls, url->text(), &Url::text) > 0) {
      model.refuse(key, fmt::format("{} is listed twice; give each GPU an address of its own, and "
                                    "set `slots` if one runs several calls at once",
                                    url->text()));
    } else if (!urls.empty() && url->protocol != urls.front().protocol) {
      model.refuse(key, fmt::format("{} has another protocol than {}; give it a server of its own",
                                    url->text(), urls.front().text()));
    }
    urls.push_back(*url);
  }
  return urls;
}

}  // namespace

std::string Config::api_key() const {
  const std::string header = authorization("Bearer");
  return header.substr(header.find(' ') + 1);
}

std::string Config::authorization(std::string_view usual_scheme) const {
  const std::string key = read_api_key(api_key_file).value_or(first_api_key);
  return key.empty() || key.find(' ') != key.npos ? key : fmt::format("{} {}", usual_scheme, key);
}

std::vector<Config> Config::each_gpu() const {
  std::vector<Config> each(std::max<std::size_t>(pod.size(), 1), *this);
  for (std::size_t gpu = 0; gpu < pod.size(); ++gpu) each[gpu].url = pod[gpu];
  return each;
}

Config read_config(config::Table model) {
  const std::vector<Url> urls = read_urls(model);
  Config config{.url = urls.front()};
  if (urls.size() > 1) config.pod = urls;
  config.api_key_file = model.path("api_key_file");
  const Result<std::string> api_key = read_api_key(config.api_key_file);
  if (!api_key) model.refuse("api_key_file", api_key.error().message);
  config.first_api_key = api_key.value_or("");
  config.ca_file = model.path("ca_file");
  if (!config.ca_file.empty() && std::ranges::none_of(urls, &Url::tls)) {
    model.refuse("ca_file", "it needs a url that starts with wss or https");
  }
  config.version = model.text("version");
  if (config.version.size() > wire::kMaxNameBytes) {
    model.refuse("version", fmt::format("write at most {} bytes", wire::kMaxNameBytes));
  }
  config.cannot_name = config::read_cannot_name(model);
  config.timeout = model.duration("timeout_s", config.timeout, {0.1, 600});
  config.warm_up_timeout = model.duration("warm_up_timeout_s", config.warm_up_timeout, {0.1, 3600});
  config.batch = model.boolean("batch", config.url.protocol == Protocol::kGroot);
  config.max_batch = model.integer("max_batch", 1, {1, server::kMaxBatch});
  read_inputs(model, config);
  config.output = read_output(model.table("output"));
  config.tensors = model.choice(
      "tensors", config.tensors,
      {{"binary", Encoding::kBinary}, {"json", Encoding::kJson}, {"npy", Encoding::kNpy}});
  const bool is_json = config.tensors == Encoding::kJson;
  if (config.tensors == Encoding::kNpy && config.url.protocol != Protocol::kGroot) {
    model.refuse("tensors", "it is only for GR00T, whose url starts with tcp");
  } else if (is_json && config.url.protocol != Protocol::kKserve) {
    model.refuse("tensors", "it is only for KServe, whose url starts with http or https");
  } else if (is_json && config.sends_jpegs()) {
    model.refuse("tensors", R"(JSON cannot hold a JPEG; set each image's pixels to "uint8")");
  }
  return config;
}

}  // namespace leash::models
