# Background traffic: what a town sends while no customer waits

At 6,300 nodes, an hour without a payment cost 783,000 transmissions for the kiosk map alone. A kiosk now reports short outages of its links only while counter payments pass it.
