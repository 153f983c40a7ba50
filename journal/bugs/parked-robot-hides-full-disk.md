# A parked robot's disk filled unseen

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** With 4 MB free, status said that 859 hours were left.

**Cause.** Free space was measured only after a write.

**Fix.** The log's thread also measures it every 5 s.

**Test.** `test_a_parked_robot_tells_of_a_disk_that_others_fill`.
