// The inputs that each version of a model has been seen to send back, on any connection. A reply
// that lacks one of them is not to be trusted, whatever a later warm-up finds.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>

namespace leash::models {

// Any thread may use it.
class Echoes {
 public:
  using Names = std::set<std::string>;

  // Gives all that this version echoes.
  Names add(const std::string& version, const Names& seen = {}) {
    const std::scoped_lock lock(mutex_);
    if (names_.size() >= kMostVersions && !names_.contains(version)) names_.clear();
    Names& names = names_[version];
    names.insert(seen.begin(), seen.end());
    return names;
  }

 private:
  static constexpr std::size_t kMostVersions = 1024;

  std::mutex mutex_;
  std::map<std::string, Names> names_;
};

}  // namespace leash::models
