// Finds a robot whose frames take GPUs down, before it has taken many. See docs/blame.md.
//
// A call that hangs, or that loses its model, is a strike against each robot in it. Such a robot
// is a suspect, and gets one call at a time. That call is a test if it runs alone, on a GPU that
// has answered another robot since: no fault of the whole pool, and no neighbour, explains a strike
// there. A good answer clears the robot, and a failed test bars it.
//
// A bar is in doubt if the model had answered that task, or the robot has another task by now. Such
// a bar ends with one more test, once the pool has its GPUs back.
#pragma once

#include <cstdint>
#include <vector>

#include "units/units.h"
#include "wire/messages.pb.h"
#include "wire/network.h"

namespace leash::relay {

class Pool;
class ServerLink;
struct Job;

class Strikes {
 public:
  // Looks at the robot's calls that have yet to end. All that follows is as of the last review.
  void review(Instant now, Pool& pool);
  [[nodiscard]] bool is_barred() const { return is_barred_; }
  [[nodiscard]] bool is_in_doubt() const { return is_in_doubt_; }
  [[nodiscard]] bool is_suspect() const { return suspect_since_ != kNever; }
  // A suspect gets no call before then.
  [[nodiscard]] Instant tests_from() const { return tests_from_; }
  // A suspect's frames wait a while for a server at which they would be a test.
  [[nodiscard]] bool may_call(Instant now, const ServerLink& server, Pool& pool);

  // Marks the job and the request that are about to leave.
  void on_call(Instant now, ServerLink& server, Job& job, wire::Request& request, bool is_new_task);
  void on_answer(Instant now, ServerLink& server, const Job& job, const wire::Answer& answer,
                 Pool& pool);
  // It lifts the robot's first bar at once, and puts any other in doubt.
  void on_new_task();

  // The robot carries these to its next relay.
  void describe(Instant now, wire::Ticket& ticket) const;
  void take_over(Instant now, const wire::Ticket& ticket);

 private:
  struct Call {
    LinkId server{};
    std::uint64_t request = 0;
    Instant sent;
    Duration usual{};
    Instant long_at;
    Instant holds_until;       // No other call leaves before.
    Instant tests_from;        // Nor does any from `long_at` until then.
    bool is_new_task = false;  // The model has never answered it.
    bool of_suspect = false;
    bool is_test = false;
    bool has_struck = false;
  };

  [[nodiscard]] bool could_test(Instant now, const ServerLink& server) const;
  [[nodiscard]] bool has_waited(Instant now, const ServerLink& server) const;
  void strike(Instant now, ServerLink& server, Call& call, Pool& pool, bool has_hung);

  std::vector<Call> calls_;  // Since the last that was answered in time.
  int strikes_ = 0;          // Likewise.
  Instant strikes_end_ = Instant::min();
  Instant struck_ = Instant::min();
  Instant struck_by_ = Instant::min();  // When the latest call that struck was sent.
  Instant suspect_since_ = kNever;
  Instant tests_from_;
  Instant held_since_ = kNever;  // Its frames have found no server to be a test at.
  // Only some frames of its task hang. Its account holds such a robot to its share of the slots.
  Instant cleared_ = Instant::min();
  int bars_ = 0;
  Instant barred_until_ = Instant::min();
  int gpus_before_ = 0;          // Those that the pool had at work as the last test left.
  Instant doubt_ends_ = kNever;  // It is known once the pool has so many again.
  bool is_barred_ = false;
  bool is_in_doubt_ = false;
  bool is_only_robot_ = false;
};

}  // namespace leash::relay
