// In Python a time is seconds on CLOCK_BOOTTIME, and a task's id is an int.
#pragma once

#include <pybind11/pybind11.h>

#include <cmath>

#include "leash/robot.h"

namespace pybind11::detail {

template <>
struct type_caster<leash::RobotClock::time_point> {
  PYBIND11_TYPE_CASTER(leash::RobotClock::time_point, const_name("float"));

  bool load(handle source, bool convert) {
    make_caster<double> seconds;
    if (!seconds.load(source, convert)) return false;
    const double us = std::floor(cast_op<double>(seconds) * 1e6);
    if (!(std::abs(us) < 1e18)) throw value_error("a time must be in seconds, as leash.now() is");
    value += leash::RobotClock::duration(static_cast<std::int64_t>(us));
    return true;
  }

  static handle cast(leash::RobotClock::time_point time, return_value_policy /*policy*/,
                     handle /*parent*/) {
    return PyFloat_FromDouble(std::chrono::duration<double>(time.time_since_epoch()).count());
  }
};

template <>
struct type_caster<leash::TaskId> {
  PYBIND11_TYPE_CASTER(leash::TaskId, const_name("int"));

  bool load(handle source, bool convert) {
    make_caster<std::uint64_t> number;
    if (!number.load(source, convert)) return false;
    value = leash::TaskId{cast_op<std::uint64_t>(number)};
    return true;
  }

  static handle cast(leash::TaskId id, return_value_policy /*policy*/, handle /*parent*/) {
    return PyLong_FromUnsignedLongLong(static_cast<std::uint64_t>(id));
  }
};

}  // namespace pybind11::detail
