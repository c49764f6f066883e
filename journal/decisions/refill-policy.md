# Which channels a kiosk refills

Measurements follow.
