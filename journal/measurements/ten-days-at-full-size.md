# The storm's ten days at full size

## The question

Does a town of 6,300 devices keep every promise over ten days, what share is on time on each day, and what grows or slows down on the later days?
A run takes hours on 32 cores that do nothing else, so it needs a machine of its own. Smaller towns do not answer it: a kiosk's map, and with it the length of its computations, grows with the town.
