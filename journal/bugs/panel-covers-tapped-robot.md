# A tapped robot was covered by its own panel

Area: status. Status: fixed.

**Found by:** a model testing the live page.

**How it showed:** On a phone, a tap low on the floor opened the panel over the robot. The list of matches
stayed open after a tap elsewhere.

**Cause:** Only a pick by name scrolled the page.

**Fix:** Every pick does. A click outside the search box closes its list.

**Test:** `test_a_robot_that_is_tapped_low_on_the_floor_is_not_covered`, in a browser.

**Cost:** None.
