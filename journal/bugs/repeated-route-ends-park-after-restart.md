# A dispatcher's repeats ended a park after a restart

Area: orders. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** It repeated a route of two tasks. A person parked the robot, the bridge restarted, and it drove 3.3
m.

**Cause.** A task was dated by its run of equal messages, so two that alternated were each new.

**Fix.** Each publisher's last 32 tasks that name no earlier one keep their first date, and whether they were refused.
That is saved.

**Test.** `RulesTest.ARouteThatIsRepeatedEndsNoParkAfterARestart`.

**Cost.** After a restart, a task that came before a saved park needs a new id.
