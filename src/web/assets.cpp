#include "web/assets.h"

#include <map>

namespace leash::web {

std::optional<Asset> find(std::string_view name) {
  static const std::map<std::string_view, std::string_view> kFiles = {
#include "web/files.inc"
  };
  const auto found = kFiles.find(name);
  if (found == kFiles.end()) return std::nullopt;
  if (name.ends_with(".css")) return Asset{found->second, "text/css; charset=utf-8"};
  if (name.ends_with(".js")) return Asset{found->second, "text/javascript; charset=utf-8"};
  return Asset{found->second, "text/html; charset=utf-8"};
}

}  // namespace leash::web
