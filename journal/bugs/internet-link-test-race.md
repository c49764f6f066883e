# A test of internet links could see a radio link

**Found by** a developer's test run on a loaded machine: the first link in `channel_peers_pay_and_learn_routes_over_internet_links` was no internet link. Eight reruns passed.

**Cause,** read from the test. It reconfigured its nodes one by one, so the second could form a radio link to the restarted first before its own restart.

**Fix.** All nodes stop before the first starts. No limit or assertion changed.
