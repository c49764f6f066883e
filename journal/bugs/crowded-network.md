# A phone got no link on a network with 65 others

**Found by** a tester of the clients.

**Symptom.** On a Wi-Fi network with 65 phones and no kiosk, a later phone had no link, and every payment failed with `no_route`.

**Cause.** The 65 formed a complete graph, so each was at its limit of 64 links and ignored every further set-up.

**Fix.** A node with fewer than 64 links sends a `LinkRequest` to phones that have ignored its hello for a second, chosen at random, and holds at most four such links.
A phone admits those up to 96 links, which leaves 32 for kiosks and listed neighbors. The newcomer reaches the other phones through them.

**Rejected.** Evicting an idle link: the evicted phone asks again, so links would never settle, and any new key could end a link. A higher limit: the complete graph only grows to it.

**Tests** of the neighbor table: `phones_join_a_network_whose_phones_are_at_their_limit` and `link_requests_leave_links_for_kiosks`.

**Cost.** A newcomer's first links take one or two seconds longer, and its channel peer may be two links away.
