// The messages of Isaac GR00T's policy server, and the ZeroMQ frames that carry them (ZMTP 3.0).
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "models/config.h"
#include "models/tensor.h"

namespace leash::models::groot {

// Calls an endpoint, with `inputs` as its observation if there are any.
std::string request(const Config& config, const std::string& endpoint, const Tensors& inputs = {});

// As kserve::compare_inputs, with the reply to `get_modality_config`.
Result<std::string> compare_inputs(const Config& config, std::string_view modalities,
                                   const Tensors& inputs);

// Gives exactly so many bytes of the connection.
using Reader = std::function<Result<std::string>(std::size_t bytes)>;

// What a REQ socket sends first, and what it then expects.
std::string greeting();
Result<> read_greeting(const Reader& read);
// What goes before a request's bytes. A REP socket returns the id in its reply's envelope.
std::string envelope(std::string_view id, std::size_t request_bytes);

struct Response {
  std::string id;
  std::string body;
};
Result<Response> read_response(const Reader& read);

}  // namespace leash::models::groot
