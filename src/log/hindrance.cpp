#include "log/hindrance.h"

namespace leash::log {

std::string_view describe(Hindrance::Reason reason) {
  switch (reason) {
    case Hindrance::NONE:
      return "nothing keeps plans away";
    case Hindrance::LOCAL_STOP:
      return "the local stop is on";
    case Hindrance::CAMERA_SILENT:
      return "the camera gives no fresh frames";
    case Hindrance::LOG_FAILED:
      return "the log's disk fails or is full";
    case Hindrance::LOG_STALLED:
      return "the log's disk has stalled";
    case Hindrance::NO_RELAY:
      return "no relay answers";
    case Hindrance::NO_SERVERS:
      return "the relay has no server for this robot";
    case Hindrance::NO_TURN:
      return "it is not this robot's turn";
    case Hindrance::BASE_NOT_AT_REST:
      return "the base does not report that it is at rest";
    case Hindrance::COMMANDS_LATE:
      return "the motor loop is late on every tick";
    case Hindrance::ZERO_SPEED_LIMIT:
      return "the speed limit is zero";
    case Hindrance::TOO_LATE:
      return "no server can answer this robot's frames in time";
    case Hindrance::OVER_LIMITS:
      return "the model's answers are outside this robot's limits, or malformed";
    case Hindrance::MODEL_FAILS:
      return "the model fails on this robot's frames";
    case Hindrance::STOP_SOURCE_LOST:
      return "a source of stops has gone";
    case Hindrance::STOP_SOURCE_UNWATCHED:
      return "a source of stops could die unnoticed, so have it repeat its word at 10 Hz";
    case Hindrance::BASE_OVERRAN:
      return "the base ran faster than it was told, so check its own limiter and brakes, or "
             "whether a joystick drove it";
    case Hindrance::BASE_ASTRAY:
      return "the wheels do not follow their commands: they are blocked or pushed, or a joystick "
             "or collision monitor overrides them";
    case Hindrance::NO_PLANS:
      return "the relay sends no plans, and gives no cause";
    case Hindrance::HELD:
      return "its own software holds it in traffic";
    default:
      return "a hindrance that this release does not know";
  }
}

}  // namespace leash::log
