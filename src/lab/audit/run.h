// The folders of one run, opened together.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/result.h"
#include "lab/records/reader.h"
#include "lab/scenario/scenario.h"

namespace leash::audit {

// On the run's clock.
struct Span {
  Duration from{};
  Duration to{};

  [[nodiscard]] bool contains(Duration at) const { return from <= at && at < to; }
  [[nodiscard]] bool touches(Span other) const { return from <= other.to && other.from <= to; }
  [[nodiscard]] Span within(Span other) const {
    return {std::max(from, other.from), std::min(to, other.to)};
  }
  [[nodiscard]] Duration length() const { return std::max(to - from, Duration::zero()); }
};

struct NodeHistory {
  std::vector<Duration> starts;
  std::vector<Duration> ends;  // Each time that its process ended or was told to.
  std::vector<Duration> crashes;
  std::vector<Span> frozen;
  std::size_t host = 0;
};

class Run {
 public:
  static Result<Run> open(const std::vector<std::filesystem::path>& dirs);

  [[nodiscard]] const lab::Scenario& scenario() const { return scenario_; }
  [[nodiscard]] const records::Reader& reader() const { return reader_; }
  [[nodiscard]] bool was_simulated() const;
  [[nodiscard]] Span measured() const { return {scenario_.warmup, scenario_.end()}; }
  [[nodiscard]] std::vector<std::filesystem::path> log_folders(std::string_view robot) const;
  [[nodiscard]] const NodeHistory& history(const std::string& node) const;
  // When the process that `node` had at `time` ended, or else the run.
  [[nodiscard]] Duration end_after(const std::string& node, Duration time) const;
  // Whether the scenario had paused the node in that span.
  [[nodiscard]] bool frozen(const std::string& node, Span span) const;
  // Whether the bare timer of the node's host was held up in that span.
  [[nodiscard]] bool held_up(const std::string& node, Span span) const;
  // The sum of the pauses, and the stalls of a millisecond or more, that touch that span.
  [[nodiscard]] Duration stalled(const std::string& node, Span span) const;
  // Likewise, but only their parts that lie in the span.
  [[nodiscard]] Duration stalled_within(const std::string& node, Span span) const;

 private:
  [[nodiscard]] Duration sum_of_stalls(const std::string& node, Span span, Span counted) const;

  void add_host(const records::HostRecords& host);

  std::vector<std::filesystem::path> dirs_;
  lab::Scenario scenario_;
  records::Reader reader_;
  std::unordered_map<std::string, NodeHistory> histories_;
  std::vector<std::vector<Span>> hold_ups_;  // For each host.
  std::vector<std::vector<Span>> stalls_;
};

}  // namespace leash::audit
