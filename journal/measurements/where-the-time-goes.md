# Where the time of a counter payment goes

The question for more than one machine: do 6,300 real processes at the peak of `storm` spend their time as the simulator says?
The simulator gives computation no time, so only real processes can show whether processors or disks matter.
