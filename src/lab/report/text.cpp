#include <fmt/core.h>

#include <sstream>

#include "lab/audit/motion.h"
#include "lab/report/conclude.h"
#include "lab/report/table.h"

namespace leash::report {
namespace {

constexpr std::size_t kColumns = 80;

std::string wrapped(const std::string& sentence) {
  std::string text;
  std::string line = "-";
  std::istringstream words(sentence);
  for (std::string word; words >> word;) {
    if (line.size() + word.size() >= kColumns) text += std::exchange(line, " ") + '\n';
    line += ' ' + word;
  }
  return text + line + '\n';
}

}  // namespace

std::string to_text(const std::vector<audit::Report>& reports) {
  std::vector<std::string> rows;
  for (const audit::Report& report : reports) {
    std::size_t row = 0;
    for (const Line& line : table_of(report)) {
      if (row == rows.size()) {
        rows.push_back(
            fmt::format(fmt::runtime(line.heading ? "\n{:<44}" : "   {:<41}"), line.label));
      }
      rows[row++] += fmt::format("{:>16}", line.value);
    }
  }
  std::string text;
  for (const std::string& row : rows) text += row + '\n';
  for (const audit::Report& report : reports) {
    text += '\n';
    if (reports.size() > 1) {
      text += fmt::format("At {:g} ms: ", audit::to_ms(report.limits.expire_after));
    }
    text += headline_of(report) + '\n';
    for (const std::string& remark : remarks_on(report)) text += wrapped(remark);
  }
  return text;
}

}  // namespace leash::report
