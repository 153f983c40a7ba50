# A task that was sent again ended its own dispatcher's later park

Area: orders. Status: fixed.

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** Both were given while the bridge was down, and repeated. The park's repeat came first, and the robot
drove.

**Cause.** Only other publishers' parks stood against a task that followed a loss.

**Fix.** Its own does too, if the task may have been first sent before that was heard.

**Test.** `RulesTest.ATaskThatMayBeSentAgainEndsNoParkOfItsOwnPublisher`.

**Cost.** For 3 s after a loss, a dispatcher that has parked the robot can only queue tasks after that park.
