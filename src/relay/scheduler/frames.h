// Which frames of a turn are due, and which slots they may take.
#pragma once

#include <cstdint>

#include "relay/robots/robot_link.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Finds the ripest frame, from the one captured at `first_s` on, for each tier that is booked for
// robots of its rank.
void plan_frames(Instant now, RobotLink& robot, const Pool& pool, double first_s);
// Does so for the frames to come, if a call has begun or ended since, or the plan is old and
// its frame is not on the way.
void replan_frames(Instant now, RobotLink& robot, const Pool& pool);

// Makes the held frame the one that was due, though a later one might add a little more. It may
// have been asked for `sooner_s` than it was due.
void take_as_ripe(RobotLink& robot, double sooner_s = 0);
// Call it as each frame of a turn arrives.
void count_frame(Instant now, RobotLink& robot, const Pool& pool);
// Between the calls that its turn has booked.
double stride_s(const RobotLink& robot);
// The first frame that it may send. After one late frame that is the next. After more, each waits
// twice as long, up to its stride, so lateness brings no more frames than were booked.
double soonest_frame_s(const RobotLink& robot);

// A turn on the site's own servers takes none of a full line, even for an idle slot.
bool stays_on_site(const RobotLink& robot, const Tier& tier, const Pool& pool);

// How strong a claim a waiting frame has on a slot.
enum class Claim : std::uint8_t {
  kNone,
  kSpare,   // If nobody else wants it.
  kShared,  // Robots of a higher rank go first.
  kBooked,
  kOverdue,  // Frame after frame of its turn has found no slot.
};

Claim claim_of(Instant now, const RobotLink& robot, const Tier& tier, const Pool& pool);

}  // namespace leash::relay
