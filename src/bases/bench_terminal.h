// The bench test, with a person at the terminal.
#pragma once

#include "bases/bench_test.h"
#include "host/robot/robot_config.h"
#include "io/loop.h"

namespace leash::bases {

// It refuses unless standard input is a terminal, and while `robot` runs or is restrained. It
// runs `loop` on a thread of its own, and a signal to end only ends the test, with a brake.
Result<std::string> run_bench_test_at_terminal(io::Loop& loop, host::MotorBase& base,
                                               const BenchOdometry& odometry,
                                               const BenchClaims& claims, int trials,
                                               const host::RobotConfig& robot);

}  // namespace leash::bases
