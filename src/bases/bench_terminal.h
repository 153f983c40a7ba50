// The bench test, with a person at the terminal.
#pragma once

#include <filesystem>

#include "bases/bench_test.h"
#include "io/loop.h"

namespace leash::bases {

// It refuses unless standard input is a terminal, and while a robot has `log_folder`. Meanwhile it
// runs `loop` on a thread of its own, and a signal to end only ends the test, with a brake.
Result<std::string> run_bench_test_at_terminal(io::Loop& loop, host::MotorBase& base,
                                               const BenchOdometry& odometry,
                                               const BenchClaims& claims, int trials,
                                               const std::filesystem::path& log_folder);

}  // namespace leash::bases
