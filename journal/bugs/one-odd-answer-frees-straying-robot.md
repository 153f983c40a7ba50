# One odd answer ended the check of a steered robot's curve

Area: models. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** A robot stood 0.15 m off too tight a circle. One answer led straight on, and the robot then strayed by 3.1 m.

**Cause.** That answer began the count anew. The circle's next path then passed for a new path beside the robot, and the check waits for 16 plans within reach after such a path. On that curve none comes.

**Fix.** A second count goes by the median of the last nine angles, and a path must pass both counts. So it drops every path that the first count dropped. Of 300 closed loops with one odd answer, 186 strayed over 35 cm, and now one does, by 38 cm. [A longer run of odd answers](run-of-odd-answers-frees-straying-robot.md) still frees the robot.

**Cost.** It stops more robots [on noisy paths](slower-noisy-curve-is-left.md).

**Test.** `Waypoints.AlsoIfAnAnswerOrTwoLeadElsewhereBeforeOrAfterItStands`.
