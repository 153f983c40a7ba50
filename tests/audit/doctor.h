// A simulated run whose records a test may change before the audit reads them.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <string>

#include "lab/audit/report.h"
#include "lab/records/reader.h"
#include "log/record.pb.h"
#include "log/rig/files.h"

namespace leash::audit {

class Doctor {
 public:
  static constexpr const char* kRobot = "pickers:0";

  // Two robots drive for eight seconds, and stop for want of plans from 3 s to 5 s. `more` may
  // begin with keys of [limits].
  explicit Doctor(const std::string& more = "", const std::string& base = "deadlines",
                  const std::string& robots_keys = "", int seed = 1);

  [[nodiscard]] const std::filesystem::path& dir() const { return folder_.path(); }
  // Writes the records as they now are.
  void save();
  // Saves them as two machines would have, with the servers' and relays' in `other`.
  void save_split(const std::filesystem::path& other);
  Report audit();
  // Rewrites kRobot's log.
  void change_log(const std::function<void(log::Record&)>& change) const;

  // Of kRobot: the first row from that time on with that source.
  std::vector<records::Motor>::iterator first(records::Source source, Duration from);
  records::RobotRecords& robot() { return robots.at(kRobot); }

  std::string scenario;
  std::map<std::string, records::RobotRecords> robots;
  records::HostRecords host;

 private:
  void save_to(const std::filesystem::path& folder, bool robots_side, bool pool_side);

  log::rig::ScratchFolder folder_;
};

// That promise is broken, and one of its findings holds those words.
testing::AssertionResult breaks(const Report& report, Promise promise, std::string_view words);

}  // namespace leash::audit
