# Five faults of UDP links

**Found by** testers of the released program, and the last by a code review.

| symptom | cause | fix |
| --- | --- | --- |
| No link at 2.4 s of delay | A set-up had the 4 s timeout of a link, which needs no round trip. | A set-up has 15 s, and its measured round trip extends the wait for the first frame. |
| A reload without DNS ended a link | The new resolver started without addresses. | It inherits them. A rotated answer also keeps those in use. |
| A peer behind a VPN was not reached | Every address in a local subnet was forced onto that interface, for Android's sake. | Only if the kernel routes the adjacent address elsewhere. |
| Absent peers delayed payments | Their beacons wait for ARP in the socket's send buffer. | Beacons use only half of it, in random order. |
| `rmem_max` capped the receive buffer silently | The granted size was never read. | `status` names the setting once the links exceed the buffer. |

**Failed first.** The route was read from the source address of a connected socket. An interface without an address borrows another's, so the test that imitates Android lost its link. Netlink names the interface itself.

**Rejected.** A second socket for beacons would not open the NAT mapping of the first. `SO_RCVBUFFORCE` needs a privilege that a node should not have.

**Tests.** `link_starts_and_stays_up_with_a_long_round_trip`, `endpoint_keeps_its_addresses_when_the_list_changes`, `specific_route_wins_over_the_subnet_of_another_interface`,
`beacons_to_absent_peers_leave_room_in_the_send_buffer`, `reduced_receive_buffer_is_reported_once_the_links_exceed_it`.
