#include "lab/capacity/latencies/latencies.h"

#include <algorithm>
#include <cmath>
#include <regex>

#include "lab/scenario/scenario.h"

namespace leash::capacity {

Result<CallTimes> parse_call_times(const std::vector<std::string>& points) {
  static const std::regex kPoint(R"( *(\d{1,4}) *[=:] *(\d{1,9}(\.\d*)?) *(ms)? *)");
  CallTimes times;
  for (const std::string& point : points) {
    std::smatch parts;
    if (point.size() > 100 || !std::regex_match(point, parts, kPoint)) {
      return fail("--curve: \"{:.40}\" is not FRAMES=MILLISECONDS; write 1=72,2=77,4=92", point);
    }
    if (!times.emplace(std::stoi(parts[1]), std::stod(parts[2])).second) {
      return fail("--curve: {} frames are listed twice; keep one", parts.str(1));
    }
  }
  return times;
}

Result<std::vector<double>> curve_through(const CallTimes& points) {
  const int most = points.rbegin()->first;
  if (points.begin()->first < 1 || most > lab::kMaxBatch) {
    return fail("a call has from 1 to {} frames; leave other sizes out", lab::kMaxBatch);
  }
  if (points.size() == 1) {
    if (most == 1) return std::vector{points.at(1)};
    return fail("calls of {} frames alone give no curve; time another size too", most);
  }
  std::vector<double> curve;
  for (int frames = 1; frames <= most; ++frames) {
    const auto high = points.lower_bound(std::max(frames, points.begin()->first + 1));
    const auto low = std::prev(high);
    const double way = static_cast<double>(frames - low->first) / (high->first - low->first);
    const double ms = std::lerp(low->second, high->second, way);
    if (ms < lab::kModelMs.low || ms > lab::kModelMs.high) {
      return fail("the curve gives {:g} ms for {} frames, which is not from {} to {} ms", ms,
                  frames, lab::kModelMs.low, lab::kModelMs.high);
    }
    curve.push_back(ms);
  }
  return curve;
}

}  // namespace leash::capacity
