// The radios and lines of a scenario, under `leash sim` and `leash run` alike. They can be divided
// into parts, one for each thread or process, which hand bursts to each other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <queue>
#include <tuple>
#include <vector>

#include "lab/media/air.h"
#include "lab/media/burst.h"
#include "lab/media/line.h"
#include "lab/records/writer.h"

namespace leash::lab {

// Whether a radio or a line lies between two nodes.
bool has_media_between(const Scenario& scenario, NodeIndex one, NodeIndex other);
// The first leg that the burst has, of its `leg` and those after it.
Leg next_leg(const Scenario& scenario, const Waybill& burst);
// Media are numbered: the radios as in the scenario, and then each place's line. This is for a
// burst that has not arrived, as is the next.
std::size_t medium_of(const Scenario& scenario, const Waybill& burst);
// The burst's end that is at that medium.
inline NodeIndex near_end_of(const Waybill& burst) {
  return burst.leg <= Leg::kLineOut ? burst.from : burst.to;
}
inline std::size_t media_in(const Scenario& scenario) {
  return scenario.radios.size() + scenario.places.size();
}

// A robot has driven, and may roam.
struct Drive {
  std::uint32_t radio = 0;
  NodeIndex robot = 0;
  double metres = 0;
};

// What a robot's first radio tells it, each time that it asks its driver.
struct Joined {
  static constexpr Duration kAskedEvery = 200ms;

  NodeIndex robot = 0;
  std::int32_t cell = -1;
  float mbit_s = 0;

  // Passes it on to a host::Control.
  void tell(const Scenario& scenario, auto& control) const {
    if (cell < 0) return;
    const Radio& radio = scenario.radios[scenario.robot_group(robot).radios.front()];
    control.set_radio(radio.name + ':' + std::to_string(cell), mbit_s);
  }
};

// One part. It reads no clock, and `now` never falls.
class Media {
 public:
  // `outlet` gets each burst, ahead of its time, with the leg that it is to take next. It may call
  // take().
  Media(const Scenario& scenario, const std::function<bool(std::size_t medium)>& is_of_this_part,
        const Outlet& outlet);

  // Give them in the order of their sending. A burst's time may be to come; one that is past is
  // now. Returns how much later that has made it.
  Duration take(Burst burst);
  void take(Duration now, Drive drive);
  // Lets everything up to and including `now` happen.
  void advance(Duration now);
  // Duration::max() if there is none.
  [[nodiscard]] Duration next_event() const;

  // What one of this part's radios would tell the robot, as of the last advance().
  [[nodiscard]] std::optional<Association> association(std::size_t radio, NodeIndex robot) const;
  // The same for each robot whose first radio is of this part, unless it has no cell.
  [[nodiscard]] std::vector<Joined> joined() const;
  // Call it once the measured time is over.
  void write_use(records::Writer& records) const;

 private:
  struct Event {
    // At one instant they happen in this order, so that bursts that come together may share a
    // transmission.
    enum class Kind : std::uint8_t { kFault, kBurst, kTransmit };

    Duration at;
    std::uint64_t number = 0;
    std::uint32_t medium = 0;
    std::uint32_t item = 0;  // An index into `bursts_`, or a cell.
    Kind kind = Kind::kFault;

    bool operator>(const Event& other) const {
      return std::tie(at, kind, number) > std::tie(other.at, other.kind, other.number);
    }
  };
  struct Lines {
    Line outward;
    Line inward;
  };

  void expect(Duration at, Event::Kind kind, std::size_t medium, std::size_t item = 0);
  void enter(std::size_t medium, Burst burst);

  const Scenario& scenario_;
  std::vector<std::unique_ptr<Air>> radios_;   // Null if of another part.
  std::vector<std::unique_ptr<Lines>> lines_;  // Likewise.
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::uint64_t events_added_ = 0;
  Duration now_{};
  std::vector<Burst> bursts_;  // On their way to a medium.
  std::vector<std::uint32_t> vacant_;
};

}  // namespace leash::lab
