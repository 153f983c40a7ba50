#include "models/url.h"

#include <uriparser/Uri.h>

#include <charconv>
#include <memory>

namespace leash::models {
namespace {

std::string text_of(const UriTextRangeA& range) { return {range.first, range.afterLast}; }

}  // namespace

std::string Url::text() const {
  const char* scheme = protocol == Protocol::kGroot    ? "tcp"
                       : protocol == Protocol::kOpenpi ? "ws"
                                                       : "http";
  return fmt::format("{}{}://{}{}", scheme, tls ? "s" : "", authority, path);
}

Result<Url> parse_url(const std::string& text) {
  constexpr std::size_t kMaxBytes = 2048;
  const auto misshapen = [] {
    return fail(
        "write ws://HOST:PORT for openpi or http://HOST:PORT/v2/models/NAME for KServe, "
        "with wss or https for TLS; or tcp://HOST:PORT for GR00T");
  };
  UriUriA uri;
  if (text.size() > kMaxBytes ||
      uriParseSingleUriExA(&uri, text.data(), text.data() + text.size(), nullptr) != URI_SUCCESS) {
    return misshapen();
  }
  const std::unique_ptr<UriUriA, decltype(&uriFreeUriMembersA)> owner(&uri, uriFreeUriMembersA);
  const std::string scheme = text_of(uri.scheme);
  Url url{.protocol = scheme.starts_with("ws") ? Protocol::kOpenpi
                      : scheme == "tcp"        ? Protocol::kGroot
                                               : Protocol::kKserve,
          .tls = scheme == "wss" || scheme == "https",
          .host = text_of(uri.hostText),
          .port = text_of(uri.portText)};
  const bool is_groot = url.protocol == Protocol::kGroot && !url.port.empty();
  if ((!url.tls && scheme != "ws" && scheme != "http" && !is_groot) || url.host.empty()) {
    return misshapen();
  }
  if (uri.userInfo.first != nullptr || uri.query.first != nullptr ||
      uri.fragment.first != nullptr) {
    return fail("write no user, query or fragment; a key belongs in api_key_file");
  }

  url.authority = uri.hostData.ip6 != nullptr ? "[" + url.host + "]" : url.host;
  if (url.port.empty()) {
    url.port = url.tls ? "443" : "80";
  } else {
    url.authority += ":" + url.port;
  }
  std::uint16_t port = 0;
  std::from_chars(url.port.data(), url.port.data() + url.port.size(), port);
  if (port == 0) return fail("write a port from 1 to 65535");

  for (const UriPathSegmentA* part = uri.pathHead; part != nullptr; part = part->next) {
    url.path += "/" + text_of(part->text);
  }
  url.path.erase(url.path.find_last_not_of('/') + 1);
  if (url.protocol == Protocol::kOpenpi) return url;
  if (is_groot) return url.path.empty() ? Result<Url>(url) : misshapen();
  if (url.path.ends_with("/infer")) url.path.erase(url.path.rfind('/'));
  constexpr std::string_view kModels = "/v2/models/";
  const std::size_t models = url.path.find(kModels);
  if (models == std::string::npos) {
    return fail("name the KServe model, as in http://{}/v2/models/NAME", url.authority);
  }
  url.model = url.path.substr(models + kModels.size());
  url.model = url.model.substr(0, url.model.find('/'));
  return url;
}

}  // namespace leash::models
