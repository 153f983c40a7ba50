// What a user has measured of a model. docs/capacity.md lists the forms that it may take.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace leash::capacity {

// The median time of a call in milliseconds, by its number of frames.
using CallTimes = std::map<int, double>;

// In place of what the scenario says.
struct Batching {
  std::optional<int> batch;
  std::optional<double> batch_cost;
  std::vector<double> curve_ms;  // For 1, 2, ... frames.
};

// Each point is like "4=92".
Result<CallTimes> parse_call_times(const std::vector<std::string>& points);

// The times for every number of frames up to the largest, on straight lines between the points.
Result<std::vector<double>> curve_through(const CallTimes& points);

struct LatencyFile {
  std::filesystem::path path;
  std::string column;  // A heading, or a number from 1. Empty: the file must make it plain.
  std::string unit;    // Likewise.
};

struct Measured {
  std::vector<double> latencies_ms;  // Sorted, and scaled to calls of one frame.
  std::vector<double> curve_ms;      // Empty, unless the file gives each call's number of frames.
  std::vector<std::string> remarks;  // On what was left out.
};

// It guesses no unit and skips no call, for either would size a pool wrong.
// Titles and totals are no calls.
Result<Measured> read_latencies(const LatencyFile& file);

// Few enough for a scenario. Each is the mean of an equal slice, so a rare long call keeps its
// cost.
std::vector<double> condensed(const std::vector<double>& sorted_ms);

}  // namespace leash::capacity
