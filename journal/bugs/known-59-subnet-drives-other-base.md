# With subnet discovery, a robot drove another's base

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** On domain 0 with no namespace, the other base was driven 3.9 m in 8 s.

**Cause.** The config allowed the whole subnet with nothing to tell robots apart.

**Fix.** `"subnet"` is refused without a stated `domain_id`, a `ROS_DOMAIN_ID` above 0, or a namespace that holds
the command topic.

**Test.** `SettingsTest.TheSubnetNeedsADomainOrANamespace`.

**Cost.** Such a config needs one more line. Two robots that are given the same domain and namespace still meet.
