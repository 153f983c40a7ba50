// A model's address. Its scheme chooses the protocol.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace leash::models {

enum class Protocol : std::uint8_t { kOpenpi, kKserve, kGroot };

struct Url {
  Protocol protocol = Protocol::kOpenpi;
  bool tls = false;
  std::string authority;  // Host and port, as they were written.
  std::string host;
  std::string port;
  std::string path;   // With no slash at its end. For KServe it names the model.
  std::string model;  // That name alone.

  [[nodiscard]] std::string text() const;
  // Its protocol ties each reply to its request, whatever the model does.
  [[nodiscard]] bool has_ids() const { return protocol != Protocol::kOpenpi; }
};

Result<Url> parse_url(const std::string& text);

}  // namespace leash::models
