# `leash capacity` gave the answer for 1,500 ms under the heading 500 ms

Area: lab. Status: fixed.

**Found by** a model testing status, metrics and capacity.

**Showed.** With the expiry in a group's own `limits`, it said that 4 servers would do where 42 are needed.

**Cause.** It set the expiry only under `[limits]`, which a group overrides. The sample's size and the largest pool also
read only the fleet's limits.

**Fix.** Each answer gives its expiry to every group, each group's own expiry is answered, and a remark says when groups
differ.

**Test.** `Sample.HasTheAskedExpiryInEveryGroup` and `Capacity.AnswersForEachGroupsExpiryAndSaysWhatItLeftOut`.

**Cost.** None.
