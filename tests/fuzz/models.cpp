// What a model sends back, and what a robot sends for it.
#include <cassert>

#include "jpeg/encoder.h"
#include "jpeg/frame_filter.h"
#include "models/formats/groot_format.h"
#include "models/formats/kserve_format.h"
#include "models/formats/openpi_format.h"
#include "models/inputs/image.h"
#include "models/inputs/inputs.h"
#include "models/output.h"
#include "relay/plans/translate.h"
#include "target.h"

namespace leash::fuzz {
namespace {

namespace kserve = models::kserve;

models::Tensors actions() {
  return {models::float_tensor("actions", {3, 2}, std::array<float, 6>{1, 0, 0.5, 0.1F, 0, 0})};
}

// No reply may become a plan outside the robot's envelope.
void follow_to_the_robot(const Result<models::Tensors>& outputs) {
  wire::Profile profile;
  profile.set_max_speed_um_s(1'000'000);
  profile.set_max_turn_rate_urad_s(1'500'000);
  profile.set_expire_after_us(1'500'000);
  const models::Reply reply{.outputs = outputs, .names_request = true};
  const Unnamed all{Unnamed::kVersion | Unnamed::kLoad};
  for (const auto kind : {wire::ModelOutput::VELOCITIES, wire::ModelOutput::WAYPOINTS}) {
    const auto output =
        models::read_output({.version = "1", .cannot_name = all, .output = {.kind = kind}}, reply);
    models::read_output({.version = "1",
                         .cannot_name = all,
                         .max_batch = 3,
                         .output = {.columns = {{0, 1}}, .named = {"n"}}},
                        reply, 2, 3);
    wire::Plan plan;
    if (!output || !relay::translate(*output, profile, plan, {0.4, 0})) continue;
    for (const std::int32_t speed : plan.linear_um_s()) assert(std::abs(speed) <= 1'000'000);
    for (const std::int32_t rate : plan.angular_urad_s()) assert(std::abs(rate) <= 1'500'000);
  }
}

const Target kOpenpi(
    "openpi", 50'000,
    [] {
      Inputs seeds{models::openpi::pack(actions())};
      for (const auto type : {models::Type::kFloat16, models::Type::kBfloat16}) {
        models::Tensors halves = actions();
        halves[0].type = type;
        halves[0].shape[0] *= 2;
        seeds.push_back(models::openpi::pack(halves));
      }
      return seeds;
    },
    [](std::string_view input) { follow_to_the_robot(models::openpi::unpack(input, "actions")); });

const Target kGroot(
    "groot", 30'000,
    [] {
      Inputs seeds;
      for (const auto arrays :
           {models::openpi::Arrays::kMsgpackNumpy, models::openpi::Arrays::kNpy}) {
        const std::string reply = "\x92" + models::openpi::pack({}, "", actions(), arrays) + "\x80";
        seeds.push_back(models::groot::greeting() + models::groot::envelope("id", reply.size()) +
                        reply);
      }
      return seeds;
    },
    [](std::string_view input) {
      const auto read = [&](std::size_t bytes) -> Result<std::string> {
        if (bytes > input.size()) return fail("closed");
        return std::string(std::exchange(input, input.substr(bytes)).substr(0, bytes));
      };
      std::ignore = models::groot::read_greeting(read);
      const auto response = models::groot::read_response(read);
      if (!response) return;
      follow_to_the_robot(models::openpi::unpack(response->body));
      models::groot::compare_inputs({}, response->body, actions());
    });

std::string short_floats(const std::string& type) {
  const std::string json = R"({"outputs":[{"name":"actions","datatype":")" + type +
                           R"(","shape":[2,2],"parameters":{"binary_data_size":8}}]})";
  return fmt::format("{}\n{}08182838", json.size(), json);
}

// The input's first line is the header that gives the JSON's length.
const Target kKserve(
    "kserve", 30'000,
    [] {
      const kserve::Body body = kserve::pack(kserve::Direction::kReply, {.tensors = actions()});
      return Inputs{std::to_string(body.json_bytes) + "\n" + body.bytes,
                    R"(
{"outputs":[{"name":"actions","datatype":"FP32","shape":[1,2],"data":[[1,0.5]]}]})",
                    short_floats("FP16"), short_floats("BF16"),
                    R"(
{"inputs":[{"name":"actions","datatype":"BYTES","shape":[-1,2]}]})"};
    },
    [](std::string_view input) {
      const std::string_view header = input.substr(0, input.find('\n'));
      const std::string_view body = input.substr(std::min(input.size(), header.size() + 1));
      follow_to_the_robot(
          kserve::unpack(kserve::Direction::kReply, body, header).map([](const auto& message) {
            return message.tensors;
          }));
      kserve::compare_inputs(body, actions());
    });

const Target kObservations(
    "observations", 5000,
    [] {
      wire::Observation observation;
      observation.set_instruction("go");
      observation.mutable_state()->Resize(5, 1);
      observation.add_images(models::encode_jpeg(std::string(24 * 16 * 3, 'x'), 24, 16));
      return Inputs{observation.SerializeAsString()};
    },
    [](std::string_view input) {
      wire::Observation observation;
      if (!observation.ParseFromArray(input.data(), static_cast<int>(input.size()))) return;
      models::make_inputs({.image = {.frames = 2, .width = 16, .height = 16}}, observation, {});
    });

// Whatever the robot cuts off, a picture that the server would take is still taken.
const Target kFrames(
    "frames", 20'000,
    [] {
      using namespace std::string_literals;
      std::string rgb(32 * 16 * 3, 'x');
      for (std::size_t i = 0; i < rgb.size(); i += 7) rgb[i] = static_cast<char>(i);
      const std::string plain = models::encode_jpeg(rgb, 32, 16);
      const std::string turned =
          "\xff\xe1\0\x22"
          "Exif\0\0MM\0*\0\0\0\x08\0\1\1\x12\0\3\0\0\0\1\0\6\0\0\0\0\0\0"s;
      return Inputs{plain, std::string(plain).insert(2, turned),
                    std::string(plain).insert(2, "\xff\xdd\0\4\0\2"s)};
    },
    [](std::string_view input) {
      const auto found = jpeg::examine(input, jpeg::Effort::kCount);
      if (found && *found && std::max((*found)->width, (*found)->height) > 512) return;  // Slow.
      std::string frame(input);
      jpeg::FrameFilter sensor(jpeg::Camera::kSensor);
      for (std::string next : {frame, frame.substr(0, frame.size() * 7 / 8) + "\xff\xd9"}) {
        std::ignore = sensor.clean(next);
      }
      jpeg::FrameFilter filter(jpeg::Camera::kRendered);
      const bool sent = filter.clean(frame).has_value();
      const auto pixels = models::decode_jpeg(input, 12, 9, models::Fit::kPad);
      assert(!pixels || (sent && models::decode_jpeg(frame, 12, 9, models::Fit::kPad) == *pixels));
      models::checked_jpeg(input);
    });

// Pixels of any layout and size are refused, or become a whole JPEG that fits.
const Target kPixels(
    "pixels", 5000, [] { return Inputs{"\7\x20\x20\x20\xff\xff\1\1\x50"}; },
    [](std::string_view input) {
      Bytes bytes(input);
      const auto format = static_cast<PixelFormat>(bytes.number() % 10);
      const auto small = [&] { return static_cast<int>(bytes.number()); };
      const int width = small();
      const int height = small();
      const std::size_t stride = 3 * bytes.number();
      const auto memory = std::make_shared<std::vector<char>>(bytes.number(2), 'x');
      const jpeg::Encoding within{16 + small(), 16 + small(), 10 + small() % 91};
      const auto raw =
          jpeg::take_pixels({memory->data(), memory->size(), width, height, format, stride},
                            bytes.spent() ? memory : nullptr);
      if (!raw) return;
      const auto found = jpeg::examine(jpeg::Encoder().encode(**raw, within), jpeg::Effort::kCount);
      assert(found && *found && (*found)->width <= within.width &&
             (*found)->height <= within.height);
    });

}  // namespace
}  // namespace leash::fuzz
