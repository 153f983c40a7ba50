// The files of the live page and of report.html.
#pragma once

#include <optional>
#include <string_view>

namespace leash::web {

struct Asset {
  std::string_view text;
  std::string_view type;
};

// By its name in this folder.
std::optional<Asset> find(std::string_view name);

}  // namespace leash::web
