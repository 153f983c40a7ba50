// Keeps the records that are still in force, to open the next segment with.
#pragma once

#include <cstdint>
#include <map>

#include "log/record.pb.h"

namespace leash::log {

// A Brake does not, because its ramp starts from what came before.
inline bool sets_course(const Record& record) {
  return record.has_started() || record.has_rest() || record.has_missed();
}

class RecapKeeper {
 public:
  void add(Batch batch);
  [[nodiscard]] Recap recap() const;

 private:
  std::map<std::uint64_t, Record> records_;  // By their place in the boot.
  std::uint64_t running_schedule_ = 0;
};

}  // namespace leash::log
