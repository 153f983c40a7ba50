# A site's page did not name its site

Area: status. Status: fixed.

**Found by** a model using the live page in a browser.

**How it showed.** Two sites had pages with the same title. `york/robot-1`, as commands print it, was "No such robot".

**Cause.** The page was written for one cluster.

**Fix.** The header and title name the site, and lead to the region. The search takes `SITE/NAME`, and `/sites/NAME` redirects.

**Test.** `test_a_sites_page_names_its_site_and_finds_a_robot_by_its_printed_name`.
