# After an outage on UDP, wheels that had stopped were told 1 m/s in one step

Area: bases. Status: fixed for long outages, and open for short ones.

**Found by** a model testing motor bases.

**Showed.** The link was out for 0.6 s. The controller braked to rest, and its next command was the top speed.

**Cause.** A write counted as an arrival, and silent odometry counted only after a second.

**Fix.** On a port that does not show its reader, the robot brakes while odometry is overdue, as the ROS bridge does for
a `Twist`.

**Test.** `Descriptor.OverdueOdometryIsTakenForACutLinkOnUdp`.

**Left.** Odometry is overdue only after 0.1 to 0.2 s, and the controller brakes from 40 ms. So, on paper, a link that
returns before the commands reach zero still brings a step of about 0.3 m/s with odometry at 50 Hz, and 0.7 at 10 Hz.
Only a controller that confirms commands or limits its own rise, as a keeper does, can close that. Until odometry is overdue, the sender has seen
just what it sees on a sound link, so it must send what it would send there. The script `bases/link-returns-in-mid-brake` shows 0.24 m/s.

Checked by a model that did not write it. The proof holds: some step is forced, for as long as a reading may be late on a sound link.
