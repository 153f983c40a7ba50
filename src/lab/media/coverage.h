// Which cell of one radio each robot is in, at what rate, and when it can be heard.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/random.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

// All that a robot's radio would tell it.
struct Association {
  int cell = 0;
  double mbit_s = 0;

  bool operator==(const Association&) const = default;
};

// The robots that have the radio are its stations, numbered from 0. `now` never falls.
class Coverage {
 public:
  using Station = std::uint32_t;
  // Called before a station leaves its cell, even if it then comes back to the same.
  using OnLeaving = std::function<void(Duration now, Station station, int cell)>;

  Coverage(const Scenario& scenario, std::size_t radio, OnLeaving on_leaving);

  [[nodiscard]] std::size_t stations() const { return members_.size(); }
  [[nodiscard]] Station station_of(NodeIndex robot) const;
  // The one that it has, or is about to have.
  [[nodiscard]] Association link(Station station) const { return members_[station].link; }
  // Nothing while it roams or rejoins, or while no access point is up.
  [[nodiscard]] std::optional<Association> association(Duration now, Station station) const;
  bool is_fading(Duration now, Station station);

  void drive(Duration now, Station station, double metres);
  // Call it at each moment at which a `radio_down` fault is made or undone.
  void follow_faults(Duration now);
  // For which each robot has been in the cell in the measured time, summed, once that is over.
  [[nodiscard]] Duration robot_time(int cell) const { return cells_[cell].robot_time; }

 private:
  struct Member {
    NodeIndex robot = 0;
    Random random;
    Random fades;
    Association link;
    double roams_in_m = 0;
    Duration away_until{};
    Duration fades_from{};
    Duration fades_until{};
  };
  struct Cell {
    std::size_t robots = 0;
    bool down = false;
    Duration robot_time{};  // If they all stay to the end.
  };

  // `share` is from 0 to 1, over the cells' weights.
  [[nodiscard]] int cell_at(double share) const;
  [[nodiscard]] bool has_room(int cell) const;
  [[nodiscard]] std::vector<int> refuges() const;
  [[nodiscard]] Duration measured_after(Duration time) const;
  void join(Duration now, Member& member, int cell);
  void move(Duration now, Station station, int cell, Duration gap);

  const Scenario& scenario_;
  std::size_t index_;
  const Radio& radio_;
  double weights_;  // Of all cells.
  OnLeaving on_leaving_;
  std::vector<Member> members_;
  std::vector<Cell> cells_;
};

}  // namespace leash::lab
