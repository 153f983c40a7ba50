// The model's end of both protocols.
#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "lab/serving/listener.h"
#include "models/tensor.h"
#include "models/url.h"
#include "server/model.h"
#include "units/units.h"

namespace leash::lab {

// KServe gives status 500 for a Failure::kError, and 400 for any other. An output named
// "model_version" takes the place of the Service's.
using Served = tl::expected<models::Tensors, server::Failure>;

struct Service {
  std::string version;  // Empty: it reports none.
  // Called on each connection's thread. Nothing but `stop` cuts it short.
  std::function<Served(const models::Tensors&, const std::stop_token& stop)> infer;
  // If it is set, it takes the KServe requests that have a `timeout`. No outputs: that ran out.
  std::function<Served(const models::Tensors&, Duration timeout, const std::stop_token& stop)>
      infer_within;
  bool version_only_in_metadata = false;  // For openpi.
  models::Tensors metadata;               // Likewise, besides the version.
};

Session session_for(models::Protocol protocol, Service service);

// KServe's name for the served model.
inline constexpr std::string_view kServedName = "fake";

inline std::string served_url(models::Protocol protocol, std::uint16_t port) {
  return protocol == models::Protocol::kOpenpi
             ? fmt::format("ws://127.0.0.1:{}", port)
             : fmt::format("http://127.0.0.1:{}/v2/models/{}", port, kServedName);
}

}  // namespace leash::lab
