// Help with a misspelt name.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace leash::config {

// `did you mean "NAME"?` if one of `names` is close to `given`, else a list of them all.
std::string suggest(std::string_view given, const std::vector<std::string_view>& names);

}  // namespace leash::config
