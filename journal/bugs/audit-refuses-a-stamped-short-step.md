# The audit refused a rightly shortened brake step on a base that reads stamps

Area: lab. Status: fixed.

**Found by** search seed 3310804, as a broken P3: "it did not brake at the full rate".

**Cause.** A pause made a lease's last command leave 16 ms late. The first brake step was due at the lease's expiry, 6.9 ms later, so the guard took a
quarter step, as P4 demands. The audit took the time until the controller's next look after that expiry, and found room for a whole one. The robot
cannot know when the controller looks.

**Fix.** The audit counts the time until the lease's expiry. Taking the whole lag off the look had passed steps that were two quarters too short. The audit still times the whole stop against 300 ms.

Seed 3320029 froze a plan's first write for 24 ms. The base had begun to brake, and then jumped to that command. No stamp can prevent this, which is
why the promises assume the controller's own limiter. The audit at first excused that jump, though the lab's wheels did make it. Now a scenario can give
the base a limiter, and the search does. Without one, the jump breaks P4. [The outside check's note](../outside-check.md#rulings-on-changed-judges) has the reasons.
