// Books each radio cell's air as slots are booked, and staggers the frames within it.
//
// Robots that name no cell are taken to share one, which limits nothing until their frames queue.
// A customer's line that is thinner than its radios is the one cell of all its robots. The line
// from the relay's own site to shared servers is booked in the same way.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/fading_mean.h"
#include "base/hysteresis.h"
#include "relay/robots/fleet.h"
#include "relay/scheduler/fairness/shares.h"
#include "relay/scheduler/media/calendar.h"
#include "relay/scheduler/media/customer.h"

namespace leash::relay {

// How far a resource falls short of what robots want of it.
struct Lack {
  void update(double wanted, double room);

  FadingMean<> share;
  Hysteresis full{0.1, 0.03};
};

// What one of a robot's frames takes of a resource.
struct Crossing {
  Resource* resource = nullptr;
  double cost = 0;
};
using Crossings = boost::container::static_vector<Crossing, 3>;
// Its radio cell, the line, and its site's slots while those are limited.
Crossings crossings_of(const RobotLink& robot);

struct RadioCell {
  std::string name;
  std::pair<std::uint64_t, std::uint32_t> hash;  // As in Census::Air: its site's, and its name's.
  Resource air;
  Calendar calendar;
  double next_trial_s = -HUGE_VAL;
  // As of the last sweep.
  Instant jammed = Instant::min();  // When it last was.
  double beat_s = 0;                // The air of one heartbeat from each robot.
  Duration least_beat{};
  int robots = 0;
  int robots_wanting = 0;
  double standing = 0;     // The air that no turn books: heartbeats, and pictures for people.
  double every_frame = 0;  // The air that all of their cameras would take.
  double wanted = 0;       // The air that they would use, with the slots that they could have.
  std::map<std::string, std::pair<Instant, double>> wanted_elsewhere;  // By relay, and when.
  Lack lack;
};

class Airtime {
 public:
  void on_heartbeat(Instant now, RobotLink& robot);
  static void on_frame(Instant now, RobotLink& robot, bool in_a_rush = false);
  // A person's pictures come before all turns. The desk is taken to be beyond the line.
  static void on_picture(Instant now, RobotLink& robot, std::size_t bytes, bool is_shown);
  void on_offer(const ServerLink& server);
  // While the line has a limit, calls and probes leave at its pace.
  static bool must_wait(Instant now, const RobotLink& robot, const ServerLink& server);
  static void on_request(Instant now, const RobotLink& robot, const ServerLink& server);
  void on_answer(const RobotLink& robot, const Job& job);
  // Corrects each cell's capacity, and divides it among its robots by weight.
  void sweep(Instant now, Fleet& fleet, const Shares& shares);
  // Relays divide a cell by what their robots want of it.
  void describe(Instant now, wire::Census& census) const;
  void share_with(Instant now, const std::map<std::string_view, const wire::Census*>& others);
  void describe(const RobotLink& robot, RobotView& view) const;

  // What the line carries for this relay, while that holds robots back.
  [[nodiscard]] std::optional<double> line_mbit_s() const;

  // Otherwise frames that nobody asked for would jam a cell, and with it their robots' other radio.
  [[nodiscard]] bool has_room_for_every_frame() const { return has_room_for_every_frame_; }

  // Starts the count of turns anew.
  void reset();
  // Of the robot's turn at its sparest, as in Resource.
  static bool admits(const RobotLink& robot);
  static bool keeps(const RobotLink& robot);
  static void book(const RobotLink& robot);
  // Sets the densest stride that each of these turns has the air for. Once the pool has chosen
  // among those, book_strides() books them.
  static void allow_strides(std::span<RobotLink* const> robots);
  static void book_strides(std::span<RobotLink* const> robots);

  // Whether a frame that is overdue may be followed by another at once.
  static bool has_room_for_retries(const RobotLink& robot);
  // Moves the frame that the robot is to be asked for to a time when its cell is free. One with no
  // turn may be asked for none.
  static void stagger(Instant now, RobotLink& robot);

 private:
  void forecast_line(Instant now);

  // By customer's site, whether it is that site's line, and name.
  std::map<std::tuple<std::string, bool, std::string>, std::shared_ptr<RadioCell>> cells_;
  std::map<std::string, std::shared_ptr<CustomerSite>> sites_;
  Resource line_;                                 // In Mbit/s.
  boost::circular_buffer<double> line_rates_{9};  // By the spread of requests' packets.
  Instant line_timed_ = Instant::min();
  double timed_mbit_s_ = INFINITY;  // Their median, if it is known.
  Lack line_lack_;
  double pictures_mbit_s_ = 0;
  bool has_room_for_every_frame_ = true;
  Instant swept_;
  double call_s_ = 0;  // Of some robot that can be served.
  double far_frame_mbit_ = 0;
  FadingMean<> far_share_;  // Of the calls.
};

}  // namespace leash::relay
