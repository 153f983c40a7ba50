// Goes round a list of files that changes, from a place that differs with each boot.
#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "io/disk/disk.h"
#include "units/units.h"

namespace leash::retention {

class Rota {
 public:
  explicit Rota(BootId boot) : boot_(boot) {}

  // An index into `files`, which are in order of name, and at least one.
  std::size_t next(std::span<const io::FileInfo> files) {
    const auto after = std::ranges::upper_bound(files, last_, {}, &io::FileInfo::name);
    const std::uint64_t place = last_.empty() ? static_cast<std::uint64_t>(boot_)
                                              : static_cast<std::uint64_t>(after - files.begin());
    const std::size_t index = place % files.size();
    last_ = files[index].name;
    return index;
  }

 private:
  BootId boot_;
  std::string last_;
};

}  // namespace leash::retention
