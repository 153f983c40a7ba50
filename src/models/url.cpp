#include "models/url.h"

#include <regex>

namespace leash::models {

Result<Url> parse_url(const std::string& text) {
  constexpr std::size_t kMaxBytes = 2048;
  constexpr int kMaxPort = 65535;
  enum Part { kScheme = 1, kSecure, kAuthority, kName, kIpv6, kPort, kPath };
  const std::regex form(
      R"((ws|http)(s?)://((?:([\w.-]+)|\[([\da-fA-F:.]+)\])(?::(\d{1,5}))?)(/[\w.~%:@/+-]*?)??(?:/infer)?/*)");
  std::smatch parts;
  if (text.size() > kMaxBytes || !std::regex_match(text, parts, form)) {
    return fail(
        "write ws://HOST:PORT for openpi or http://HOST:PORT/v2/models/NAME for KServe, "
        "with wss or https for TLS");
  }
  Url url{.protocol = parts[kScheme] == "ws" ? Protocol::kOpenpi : Protocol::kKserve,
          .tls = parts.length(kSecure) > 0,
          .authority = parts[kAuthority],
          .host = parts[parts[kName].matched ? kName : kIpv6],
          .port = parts[kPort],
          .path = parts[kPath]};
  if (url.port.empty()) url.port = url.tls ? "443" : "80";
  if (const int port = std::stoi(url.port); port < 1 || port > kMaxPort) {
    return fail("write a port from 1 to {}", kMaxPort);
  }
  if (url.protocol == Protocol::kKserve && url.path.find("/v2/models/") == std::string::npos) {
    return fail("name the KServe model, as in http://{}/v2/models/NAME", url.authority);
  }
  return url;
}

}  // namespace leash::models
