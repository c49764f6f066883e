# A vendor that refused customers was 20% full

**Found by:** a tester of the page.

**Symptom:** Of 100.00 of room, 80.00 were reserved and 19.50 sold. Customers without a reservation were refused, and `town status` flagged nothing.

**Cause:** The level counted reserved money as room.

**Fix:** `town status` gets the vendor's share of the unreserved money. Counting reserved money as full lost: it would flag every vendor with prepared customers before its first sale. `town check` keeps the share of all money, since it bounds the takings from all customers.

**Cost:** None.

**Tests:** `vendor_is_full_once_sales_have_taken_the_room_beside_its_reservations`.
