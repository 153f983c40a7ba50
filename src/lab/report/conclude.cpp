#include "lab/report/conclude.h"

#include "lab/audit/audit.h"
#include "lab/records/folder.h"
#include "lab/report/html.h"
#include "lab/report/json.h"

namespace leash::report {

Result<audit::Report> conclude(const std::vector<std::filesystem::path>& dirs) {
  return audit::audit_run(dirs).and_then([&](audit::Report report) {
    return records::write_text(dirs.front() / "report.json", to_json(report))
        .and_then(
            [&] { return records::write_text(dirs.front() / "report.html", to_html(report)); })
        .map([&] { return std::move(report); });
  });
}

}  // namespace leash::report
