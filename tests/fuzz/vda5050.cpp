// A fleet manager's messages, one on each line, between which the robot moves and finishes tasks.
#include <cassert>

#include "target.h"
#include "vda5050/floor.h"

namespace leash::fuzz {
namespace {

Inputs one_shift() {
  nlohmann::json order = vda5050::line("a", 0, 0, 1, 2);
  order["nodes"][1]["actions"] += vda5050::pick("p");
  order["edges"][0]["maxSpeed"] = 0.3;
  return {fmt::format(
      "{}\n{}\n1\nd\n{}\n{}\n2\n{}\n", order.dump(), vda5050::instant("startPause", "1").dump(),
      vda5050::line("a", 1, 1, 2, 3).dump(), vda5050::instant("stopPause", "2").dump(),
      vda5050::instant("cancelOrder", "3").dump())};
}

const Target kFleetManager("vda5050", 3'000, one_shift, [](std::string_view input) {
  vda5050::Floor floor;
  for (std::size_t end = input.find('\n'); end != std::string_view::npos; end = input.find('\n')) {
    const std::string_view line = input.substr(0, end);
    input.remove_prefix(end + 1);
    if (line == "d") {
      floor.tasks.finish(TaskId{floor.ids});
    } else if (line.size() == 1) {
      floor.move_to(10 * (line[0] - '0'));
    } else {
      floor.hear(line.starts_with(R"({"actions)") ? "instantActions" : "order", line);
    }
    const auto& ahead = floor.vehicle.route().ahead();
    assert(!floor.task().starts_with("drive") ||
           (ahead.at(0).released && ahead[0].instruction == floor.task() &&
            floor.limit.value_or(HUGE_VAL) <= ahead[0].edge.max_m_s.value_or(HUGE_VAL)));
    assert(floor.tasks.open().size() <= 1 && floor.state["paused"] == floor.paused);
  }
});

}  // namespace
}  // namespace leash::fuzz
