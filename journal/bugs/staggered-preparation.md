# The cluster's wallets prepared differently from the simulator's

**Found by** a comparison of 3,150 processes with the simulator, while a worker was off.
