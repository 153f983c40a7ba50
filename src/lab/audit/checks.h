// The checks that compare one witness with another. Each lives in a file of its name.
#pragma once

#include "lab/audit/evidence.h"
#include "lab/audit/verdict.h"

namespace leash::audit {

// P4: the loop ran on every tick of every life of the robot.
void check_ticks(const Evidence& evidence, Verdict& verdict);

// P5: the log and the motors agree, and each command follows from the answer that the log credits.
void check_credit(const Evidence& evidence, Verdict& verdict);

}  // namespace leash::audit
