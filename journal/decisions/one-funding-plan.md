# One plan of routes and closes
