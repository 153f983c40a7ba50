#include "lab/report/conclude.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "lab/audit/audit.h"
#include "lab/records/folder.h"
#include "lab/report/table.h"
#include "lab/report/twins.h"
#include "web/assets.h"

namespace leash::report {
namespace {

// One file that needs no other.
std::string to_html(const audit::Report& report) {
  using Json = nlohmann::ordered_json;
  Json data = {{"headline", headline_of(report)},
               {"remarks", remarks_on(report)},
               {"spell_order", worst_spells_first(report)},
               {"report", Json::parse(to_json(report))}};
  for (const auto& [label, value, heading, bad] : table_of(report)) {
    data["lines"].push_back(
        {{"label", label}, {"value", value}, {"heading", heading}, {"bad", bad}});
  }
  // With no "<" in it, no name can end the element that holds the data.
  const std::string text = boost::replace_all_copy(
      data.dump(-1, ' ', false, Json::error_handler_t::replace), "<", "\\u003c");
  const auto asset = [](std::string_view name) {
    return web::find(name).value_or(web::Asset()).text;
  };
  return fmt::format(fmt::runtime(asset("report.html")), fmt::arg("style", asset("style.css")),
                     fmt::arg("data", text), fmt::arg("draw", asset("draw.js")),
                     fmt::arg("script", asset("report.js")));
}

}  // namespace

Result<audit::Report> conclude(const std::vector<std::filesystem::path>& dirs) {
  audit::Report report = TRY(audit::audit_run(dirs));
  TRY(read_twins(dirs.front(), report));
  for (const std::filesystem::path& dir : dirs) {
    if (records::checksum_of(dir)) continue;
    report.unchecked.push_back(fmt::format(
        "that the scenario and logs are as the run left them, since {}/records/sums is missing",
        dir.string()));
  }
  TRY(records::write_text(dirs.front() / "report.json", to_json(report)));
  TRY(records::write_text(dirs.front() / "report.html", to_html(report)));
  return report;
}

}  // namespace leash::report
