# Hubs confirmed a revocation that no disk had

Area: keys. Status: fixed.

**Found by** a model testing hubs from outside.

**How it showed.** `leash keys revoke` exited with 0, the hubs restarted before their disks had the list, and the stolen robot drove on.

**Cause.** A hub sent its receipt at once, and wrote the note in the background.

**Fix.** The receipt waits until the note is on disk. The key is still refused at once.

Two hubs that were restored from before a revocation also let that key list later orders, which a robot had brought them. A hub that has not caught up now shows no order, and no robot's name.

**Test.** `test_a_revocation_is_confirmed_only_once_a_hub_has_saved_it`, and `EstateOrders.AHubThatHasNotCaughtUpShowsNoOrderAndNoRobot`.
