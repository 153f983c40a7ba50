#include <fmt/ostream.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/csv.h"
#include "base/try.h"
#include "log/inspect/dated.h"
#include "log/inspect/json.h"
#include "log/inspect/kept.h"
#include "log/inspect/wall_time.h"
#include "log/inspect/words.h"
#include "log/read/folders.h"

namespace leash::log {

Result<Findings> export_track(io::Disk& disk, Window window, std::ostream& out) {
  // A 0 has its point too, or a reader that samples the first rows takes all for integers.
  const auto write = [&](const TrackPoint& point) {
    fmt::print(out, "{},{},{:016x},{},{}\n", utc_text(point.measured), csv_text(point.robot),
               static_cast<std::uint64_t>(point.boot),
               point.pose ? fmt::format("{:#},,", fmt::join(*point.pose, ","))
                          : fmt::format(",,,{:#}", fmt::join(point.speeds.value(), ",")),
               csv_text(point.site));
  };
  Findings findings = TRY(for_each_point(disk, window, write));
  findings.add(TRY(DatedVisitor(disk).replay_window(window)));
  return findings;
}

Result<Findings> export_frames(io::Disk& disk, Window window, std::ostream& out, const Save& save) {
  std::uint64_t saved_goal = 0;
  const auto json_or_null = [](const auto& value) {
    return (value ? nlohmann::json(*value) : nlohmann::json()).dump();
  };
  const auto write = [&](const KeptFrame& frame) -> Result<> {
    const Image& image = frame.image;
    const std::string stem =
        fmt::format("{}-{:016x}-{:08}", plain_name(frame.robot), image.boot(), image.frame());
    TRY(save(stem + ".jpg", image.jpeg()));
    std::vector<std::string> views;
    for (const Image::View& view : image.views()) {
      const std::string file =
          fmt::format("{}-{}-{}.jpg", stem, views.size() + 1, plain_name(view.camera()));
      TRY(save(file, view.jpeg()));
      views.push_back(json_text(view.camera()) + ':' + json_text(file));
    }
    const std::string goal = fmt::format("goal-{:016x}.jpg", image.goal_digest());
    if (!image.goal().empty() &&
        std::exchange(saved_goal, image.goal_digest()) != image.goal_digest()) {
      TRY(save(goal, image.goal()));
    }
    fmt::print(out,
               R"({{"time":"{}","robot":{},"boot":"{:016x}","frame":{},"image":"{}.jpg",)"
               R"("views":{{{}}},"goal":{},"state":{},"instruction_id":{},"instruction":{},)"
               R"("tick":{},"instruction_ticks":{},"plan":{},"site":{}}})"
               "\n",
               utc_text(frame.captured), json_text(frame.robot), image.boot(), image.frame(), stem,
               fmt::join(views, ","), image.goal().empty() ? "null" : json_text(goal),
               nlohmann::json(std::vector(image.state().begin(), image.state().end())).dump(),
               frame.instruction(), image.has_unix_us() ? json_text(image.instruction()) : "null",
               json_or_null(frame.tick), json_or_null(frame.instruction_ticks),
               frame.plan != nullptr ? '{' + json_fields_of(*frame.plan) + '}' : "null",
               json_text(site_of(disk, frame.robot)));
    return {};
  };
  Findings findings = TRY(for_each_frame(disk, window, write));
  findings.add(TRY(DatedVisitor(disk).replay_window(window)));
  return findings;
}

}  // namespace leash::log
