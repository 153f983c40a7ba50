#include "models/formats/groot_format.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/try.h"
#include "models/client.h"
#include "models/formats/openpi_format.h"

namespace leash::models::groot {
namespace {

using namespace std::string_view_literals;

enum Flag : std::uint8_t { kMore = 1, kLong = 2, kCommand = 4 };
constexpr std::size_t kGreetingBytes = 64;
// The signature, version 3.0, and the mechanism that has no security.
constexpr std::string_view kGreeting = "\xff\0\0\0\0\0\0\0\0\x7f\x03\0NULL"sv;
constexpr std::string_view kReady = "\x05READY";

struct Frame {
  std::uint8_t flags = 0;
  std::string body;
};

std::string frame_header(std::uint8_t flags, std::size_t bytes) {
  if (bytes <= UINT8_MAX) return {static_cast<char>(flags), static_cast<char>(bytes)};
  std::string header(1, static_cast<char>(flags | kLong));
  for (int shift = 56; shift >= 0; shift -= 8)
    header += static_cast<char>(std::uint64_t{bytes} >> shift);
  return header;
}

Result<Frame> read_frame(const Reader& read) {
  std::string header = TRY(read(2));
  const auto flags = static_cast<std::uint8_t>(header.front());
  if ((flags & kLong) != 0) header += TRY(read(7));
  std::uint64_t bytes = 0;
  for (const char digit : header.substr(1)) bytes = bytes << 8U | static_cast<std::uint8_t>(digit);
  if (bytes > kMaxReplyBytes) return fail("the reply has over {} bytes", kMaxReplyBytes);
  std::string body = TRY(read(bytes));
  return Frame{static_cast<std::uint8_t>(flags & ~kLong), std::move(body)};
}

std::string nested(std::initializer_list<std::string_view> keys) {
  return fmt::format("{}", fmt::join(keys, std::string(1, kNesting)));
}

}  // namespace

std::string request(const Config& config, const std::string& endpoint, const Tensors& inputs) {
  Tensors fields{{"endpoint", Type::kText, {1}, {}, {endpoint}}};
  if (const std::string key = config.api_key(); !key.empty()) {
    fields.push_back({"api_token", Type::kText, {1}, {}, {key}});
  }
  return openpi::pack(
      fields, nested({"data", "observation", ""}), inputs,
      config.tensors == Encoding::kNpy ? openpi::Arrays::kNpy : openpi::Arrays::kMsgpackNumpy);
}

Result<std::string> compare_inputs(const Config& config, std::string_view modalities,
                                   const Tensors& inputs) {
  const Tensors declared = TRY(openpi::unpack(modalities));
  // The releases that changed how arrays are packed also changed this mark.
  const bool sends_npy = config.tensors == Encoding::kNpy;
  if (find_tensor(declared, nested({"video", sends_npy ? "__ModalityConfig__"
                                                       : "__ModalityConfig_class__"}))) {
    return fail("this release of GR00T packs its arrays otherwise: set model.tensors = {:?}",
                sends_npy ? "binary" : "npy");
  }
  std::string lacking;
  for (const std::string_view modality : {"video", "state", "language"}) {
    const auto keys = find_tensor(declared, nested({modality, "as_json", "modality_keys"}));
    if (!keys) continue;
    const auto moments = find_tensor(declared, nested({modality, "as_json", "delta_indices"}))
                             .and_then([](const Tensor* list) { return numbers_of(*list); });
    for (const std::string& key : (*keys)->strings) {
      const std::string name = nested({modality, key});
      const std::string takes = fmt::format("the model takes [{:?}, {:?}]", modality, key);
      const auto input = std::ranges::find(inputs, name, &Tensor::name);
      if (input == inputs.end()) {
        lacking += takes + ", which the config does not give\n";
      } else if (moments && input->shape.size() > 1 &&
                 std::cmp_not_equal(input->shape[1], moments->size())) {
        lacking += fmt::format(
            "{} at {} moments{}\n", takes, moments->size(),
            name == config.image.name
                ? fmt::format(": set model.image.frames = {}", moments->size())
                : ", but only the main camera has a history: have the policy repeat that input");
      }
    }
  }
  return lacking;
}

std::string greeting() {
  std::string bytes(kGreeting);
  bytes.resize(kGreetingBytes);
  const std::string ready = std::string(kReady).append("\x0bSocket-Type\0\0\0\x03REQ"sv);
  return bytes + frame_header(kCommand, ready.size()) + ready;
}

Result<> read_greeting(const Reader& read) {
  constexpr std::size_t kVersionAt = 10;
  constexpr std::size_t kMechanismAt = 12;
  std::string theirs = TRY(read(kVersionAt + 1));
  if (theirs.front() != kGreeting.front() || theirs.back() < kGreeting[kVersionAt]) {
    return fail("the server does not speak ZeroMQ 4: check model.url");
  }
  theirs += TRY(read(kGreetingBytes - theirs.size()));
  if (!theirs.substr(kMechanismAt).starts_with(kGreeting.substr(kMechanismAt))) {
    return fail("the server asks for one of ZeroMQ's security mechanisms, which Leash lacks");
  }
  const Frame ready = TRY(read_frame(read));
  if (ready.flags == kCommand && ready.body.starts_with(kReady)) return {};
  return fail("the server refused the connection: {}", excerpt(ready.body));
}

std::string envelope(std::string_view id, std::size_t request_bytes) {
  return frame_header(kMore, id.size()).append(id) + frame_header(kMore, 0) +
         frame_header(0, request_bytes);
}

Result<Response> read_response(const Reader& read) {
  std::vector<std::string> parts;
  for (const int flags : {+kMore, +kMore, 0}) {
    Frame frame = TRY(read_frame(read));
    if (frame.flags != flags) return fail("the reply is not one message in its request's envelope");
    parts.push_back(std::move(frame.body));
  }
  return Response{std::move(parts.front()), std::move(parts.back())};
}

}  // namespace leash::models::groot
