// A scenario that has been simulated and audited.
#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <sstream>

#include "lab/audit/audit.h"
#include "lab/records/reader.h"
#include "lab/sim/simulate.h"
#include "log/rig/files.h"

namespace leash::sim {

class Simulated {
 public:
  explicit Simulated(const std::string& text, std::size_t threads = 1) {
    const Result<audit::Report> audited =
        lab::parse_scenario(text)
            .and_then([&](const lab::Scenario& run) { return simulate(run, dir(), threads); })
            .and_then([&] { return audit::audit_run({dir()}); });
    if (!audited) throw std::runtime_error(audited.error().message);
    report = *audited;
    EXPECT_THAT(report.findings, testing::IsEmpty());
    EXPECT_GT(report.metres, 0);
  }

  [[nodiscard]] const std::filesystem::path& dir() const { return folder_.path(); }
  [[nodiscard]] records::Reader records() const { return records::Reader::open({dir()}).value(); }
  [[nodiscard]] double fresh_share_in(int second) const {
    return report.fresh_share_by_second.at(second);
  }

  [[nodiscard]] std::map<std::string, std::string> files() const {
    std::map<std::string, std::string> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(dir())) {
      if (!entry.is_regular_file()) continue;
      std::ostringstream bytes;
      bytes << std::ifstream(entry.path()).rdbuf();
      files[entry.path().lexically_relative(dir())] = bytes.str();
    }
    return files;
  }

  audit::Report report;

 private:
  log::rig::ScratchFolder folder_;
};

}  // namespace leash::sim
