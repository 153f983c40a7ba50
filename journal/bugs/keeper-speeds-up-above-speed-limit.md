# A renewal sped up a keeper's wheels that had to go on braking

Area: bases. Status: fixed.

**Found by** a model checking the core's promises on real processes.

**Showed.** Under a limit of 0.1 m/s, braking wheels rose from 0.500 to 0.527 m/s. For a plan of zeros they rose from
0.888 to 0.906.

**Cause.** A renewal repeats the last command, and a braking keeper's wheels are below that.

**Fix.** A braking keeper gets no renewal if it is over the limit, or if the plan begins with a full step of the brake
on either axis. That first command is sent as one for which no axis speeds up.

**Test.** `Gap.APlanThatGoesOnBrakingSpeedsNoWheelUp`.
