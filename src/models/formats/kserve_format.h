// The bodies of KServe v2 over HTTP: JSON, followed by the tensors that it marks as binary.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "models/tensor.h"
#include "units/units.h"

namespace leash::models::kserve {

// The HTTP header that gives the JSON's length. Without it the whole body is JSON.
inline constexpr const char* kJsonBytesHeader = "Inference-Header-Content-Length";

enum class Direction : std::uint8_t { kRequest, kReply };

struct Message {
  std::string id;
  std::string model_name;
  std::string model_version;
  Tensors tensors;
  Duration timeout{};  // Triton drops a request that waits in its queue for longer. Zero: none.
};

struct Body {
  std::string bytes;
  std::size_t json_bytes = 0;
};

// Every tensor is binary, and a request asks for the same in return.
Body pack(Direction direction, const Message& message);

// A request that is all JSON. It may hold no kBlob, and NaN becomes null.
std::string pack_json(const Message& request);

// Takes binary and JSON tensors, and leaves out those of a type that is not supported.
// `json_bytes` is the value of kJsonBytesHeader, or empty.
Result<Message> unpack(Direction direction, std::string_view body, std::string_view json_bytes);

// By its metadata, the model is one of Triton's that only joins others.
bool is_ensemble(std::string_view metadata);

// Gives a line for each input in a model's metadata that `inputs` lack. The metadata does not mark
// optional ones, so that is no error by itself. Fails with each difference if there is any other.
Result<std::string> compare_inputs(std::string_view metadata, const Tensors& inputs);

}  // namespace leash::models::kserve
