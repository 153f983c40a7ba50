# The page could not list the robots that did not obey

Area: status. Status: fixed.

**Found by** a model using the live page in a browser.

**How it showed.** The finding named ten of 13, and the panels of the rest did not name the order.

**Cause.** The JSON had only a count.

**Fix.** It has the names. The page lists them, and a robot's panel names the order.

**Test.** `test_each_robot_that_does_not_obey_is_listed_and_its_panel_names_the_order`.
