#include "log/hindrance.h"

#include <bit>
#include <boost/algorithm/string/case_conv.hpp>

namespace leash::log {
namespace {

constexpr std::pair<Hindrance::Reason, std::string_view> kWords[] = {
    {Hindrance::NONE, "nothing keeps plans away"},
    {Hindrance::LOCAL_STOP, "the local stop is on"},
    {Hindrance::CAMERA_SILENT, "the camera gives no fresh frames"},
    {Hindrance::LOG_FAILED, "the log's disk fails or is full"},
    {Hindrance::LOG_STALLED, "the log's disk has stalled"},
    {Hindrance::NO_RELAY, "no relay answers"},
    {Hindrance::NO_SERVERS, "the relay has no server for this robot, or is catching up on orders"},
    {Hindrance::NO_TURN, "it is not this robot's turn"},
    {Hindrance::BASE_NOT_AT_REST, "the base does not report that it is at rest"},
    {Hindrance::COMMANDS_LATE, "the motor loop is late on every tick"},
    {Hindrance::ZERO_SPEED_LIMIT, "the speed limit is zero"},
    {Hindrance::TOO_LATE, "no server can answer this robot's frames in time"},
    {Hindrance::OVER_LIMITS,
     "the model's answers are outside this robot's limits, too short, or malformed"},
    {Hindrance::MODEL_FAILS, "the model fails on this robot's frames"},
    {Hindrance::STOP_SOURCE_LOST, "a source of stops has gone"},
    {Hindrance::STOP_SOURCE_UNWATCHED,
     "a source of stops could die unnoticed, so have it repeat its word at 10 Hz"},
    {Hindrance::BASE_OVERRAN,
     "the base ran faster than it was told, so check its own limiter and brakes, or "
     "whether a joystick drove it"},
    {Hindrance::BASE_STOPS_SLOWLY,
     "the base takes over 300 ms to stop, so lighten its load, check its brakes, or limit "
     "its speed; if only its odometry is that slow, raise [odometry] lag_ms; `leash log show` "
     "has each stop's time"},
    {Hindrance::BASE_ASTRAY,
     "the wheels do not follow their commands: they are blocked or pushed, or a joystick "
     "or collision monitor overrides them"},
    {Hindrance::BASE_UNWATCHED,
     "the odometry has ceased or cannot be judged, so check that its speeds are numbers in SI "
     "units, that its stamps advance on the robot's clock, and that it comes ten times a second"},
    {Hindrance::KEEPER_UNHEARD, "the motor controller's keeper does not answer"},
    {Hindrance::KEEPER_LINK_POOR,
     "the link to the motor controller's keeper is too slow, or loses commands"},
    {Hindrance::KEEPER_REFUSED,
     "the motor controller's keeper has other limits, another version or a wrong clock, or "
     "obeys another program; the robot's console says which"},
    {Hindrance::NO_PLANS, "the relay sends no plans, and gives no cause"},
    {Hindrance::FRAMES_LOST, "the path to the relay loses this robot's frames"},
    {Hindrance::STOP_SOURCE_REMOTE, "a stop node is on another computer, so run it on the robot"},
    {Hindrance::RESTRAINT_UNSAVED,
     "a limit, hold or stop cannot be saved, so a restart would lift it; mend the log's disk"},
    {Hindrance::HELD, "it is held"},
    {Hindrance::FRAMES_TOO_LARGE,
     "its frames are too large, with their goal image and state; the robot's console has the size"},
    {Hindrance::AWAITS_NODES,
     "it waits to hear its ROS nodes, as after a start, a pause or a change of address"},
    {Hindrance::BLOCKED,
     "its wheels have jammed three times in one place, so it has stopped pushing; drive it out, or "
     "give it a task anew"},
};
static_assert(std::size(kWords) <= 8 * sizeof(Reasons));

}  // namespace

bool is_an_order(Hindrance::Reason reason) {
  return reason == Hindrance::LOCAL_STOP || reason == Hindrance::ZERO_SPEED_LIMIT ||
         reason >= Hindrance::STOP_SOURCE_LOST;
}

bool is_base_fault(int reason) {
  return reason == Hindrance::BASE_OVERRAN || reason == Hindrance::BASE_STOPS_SLOWLY;
}

std::string code_of(Hindrance::Reason reason) {
  if (!Hindrance::Reason_IsValid(reason)) return "unknown";
  return boost::to_lower_copy(Hindrance::Reason_Name(reason), std::locale::classic());
}

std::string_view describe(Hindrance::Reason reason) {
  for (const auto& [known, words] : kWords) {
    if (known == reason) return words;
  }
  return "a hindrance that this release does not know";
}

Reasons as_set(Hindrance::Reason reason) {
  for (std::size_t bit = 1; bit < std::size(kWords); ++bit) {
    if (kWords[bit].first == reason) return Reasons{1} << bit;
  }
  return 0;
}

std::vector<Hindrance::Reason> members_of(Reasons set) {
  std::vector<Hindrance::Reason> members;
  for (; set != 0; set &= set - 1) members.push_back(kWords[std::countr_zero(set)].first);
  return members;
}

std::vector<Hindrance::Reason> led_by(Hindrance::Reason first, Reasons set) {
  if (first == Hindrance::NONE) return {};
  std::vector<Hindrance::Reason> all = members_of(set & ~as_set(first));
  all.insert(all.begin(), first);
  return all;
}

}  // namespace leash::log
