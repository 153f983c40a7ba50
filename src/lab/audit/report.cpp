#include "lab/audit/report.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace leash::audit {

void Report::sum_up() {
  for (std::size_t promise = 0; promise < verdict.broken.size(); ++promise) {
    broken_promises += verdict.broken[promise].count;
    for (const Finding& finding : verdict.broken[promise].first) {
      findings.push_back(
          fmt::format("P{} {}: {}", promise + 1, kPromiseNames[promise], finding.sentence));
    }
  }
}

double quantile(const std::vector<double>& sorted, double share) {
  if (sorted.empty()) return 0;
  const auto rank = static_cast<std::size_t>(std::ceil(share * static_cast<double>(sorted.size())));
  return sorted[std::max<std::size_t>(rank, 1) - 1];
}

}  // namespace leash::audit
