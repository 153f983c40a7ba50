// Something that frames must cross one at a time: a radio cell, or a place's line.
//
// Turns book it as they book slots. Its capacity starts as a forecast, or as no limit at all, and
// follows the time for which frames really queue. A frame's cost is in the caller's own unit, such
// as seconds of air or Mbit. Loads and capacities are in that unit each second.
#pragma once

#include <array>
#include <cmath>
#include <vector>

#include "units/units.h"

namespace leash::relay {

class Resource {
 public:
  explicit Resource(double forecast = INFINITY);

  // This relay's part of it.
  void set_share(double share) { share_ = share; }
  [[nodiscard]] double share() const { return share_; }
  // Only one robot wants it. Its load cannot be cut, so no cut could show that a delay is no queue.
  void set_alone(bool alone) { alone_ = alone; }
  // With less booked than this, it may be chance that far less crosses.
  void set_telling_load(double load) { telling_load_ = load; }
  // Starts the count anew, with the load that no turn causes.
  void reset(double standing);
  // A turn always fits alone. Once one has been refused, no later one takes the room it waits for.
  [[nodiscard]] bool admits(double need);
  // Whether a turn that is under way may go on.
  [[nodiscard]] bool keeps(double need) const;
  void book(double need) {
    booked_ += need;
    lacked_ |= left() < 0;
  }

  // For one whose queue is short, and drops what does not fit. Frames wait here for their turn.
  void on_sent(Instant now, double cost);
  [[nodiscard]] bool backed_up(Instant now) const;

  void on_carried(double cost);
  // Something of that cost took so long to cross, queue and all.
  void on_timed(double cost, double took_s);
  // Something has crossed that could bear to queue for `bearable_s`. `queued_s` is negative if it
  // took less time than its cost foretold.
  void on_delay(double queued_s, double bearable_s);
  void correct(Instant now);

  [[nodiscard]] double forecast() const { return forecast_; }
  [[nodiscard]] bool has_forecast() const { return forecast_ < INFINITY; }
  [[nodiscard]] bool limits() const { return capacity_ < INFINITY; }
  [[nodiscard]] double capacity() const { return capacity_; }
  [[nodiscard]] double booked() const { return booked_; }
  // What has really crossed, lately.
  [[nodiscard]] double load() const { return lately_; }
  // For this relay's turns, and what they have left of it.
  [[nodiscard]] double room() const;
  [[nodiscard]] double left() const { return room() - booked_; }
  // What could be added with no frame the later for it.
  [[nodiscard]] double at_leisure() const;
  [[nodiscard]] bool full() const { return full_; }
  [[nodiscard]] bool jammed() const { return jams_ > 0; }

 private:
  [[nodiscard]] double worth_a_try() const;
  [[nodiscard]] bool is_in_dip() const;
  void move_ceiling(bool quicker_than_forecast, double span_s);
  void judge(double used, double queued_s, double bearable_s, double span_s);

  double forecast_;
  double capacity_;
  double ceiling_;  // That the capacity grows to.
  double share_ = 1;
  bool alone_ = false;
  double telling_load_ = 0;
  double standing_ = 0;
  double booked_ = 0;
  bool full_ = false;
  double lately_ = 0;  // The real load, in a fading mean.
  Instant clear_at_ = Instant::min();
  Instant corrected_ = Instant::min();

  // Since `since_`.
  Instant since_ = kNever;
  std::vector<double> queues_s_;
  double carried_ = 0;
  double bearable_s_ = 0;
  bool lacked_ = false;

  double queued_s_ = 0;
  double floor_s_ = 0;             // The part of the delay that less load has not shortened.
  double leisure_ = 0;             // Times what is booked.
  double eased_ = 0;               // The load that has crossed with no queue, in a fading mean.
  double dipped_s_ = 0;            // For which the capacity has been far under that.
  std::array<double, 2> rates_{};  // At which the last two crossed.
  bool rate_tried_ = false;        // And the room has lacked ever since.
  bool rate_misled_ = false;       // Frames have queued since then, too.
  int jams_ = 0;                   // Spans in a row in which frames queued far too long,
  int slow_ = 0;                   // and too long at all.
  double slow_used_ = 0;           // Near the start of those.
  double slow_queued_s_ = 0;
  double slow_capacity_ = 0;
  double last_limit_ = 0;
  double jam_used_ = 0;
};

}  // namespace leash::relay
