// Which build this is.
#pragma once

#include <string_view>

namespace leash {

// The version and the commit, such as "0.2.0+1a2b3c4". It ends in "-dirty" if tracked files had
// been changed, and in "+unknown" if the tree came from neither git nor `git archive`.
std::string_view build();

}  // namespace leash
