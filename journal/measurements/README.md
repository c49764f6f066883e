# Measurements

- [What congested links carry, on slow radios and in a burst](congested-links.md)
- [What the first fixes after 0.5 cost](cost-of-the-fixes-after-0-5.md)
- [What the fixes after 0.3 cost in three towns](cost-of-the-fixes.md)
- [What the redesign after 0.4 cost in eight towns](cost-of-the-redesign.md)
- [Figures of the commits before release 0.5](figures-before-0-5.md)
- [The record of the final build](final-record.md)
- [The first working commit is a97a1bb](first-working-commit.md)
- [Five towns against 0.4, and what slow connected towns lose](five-towns-and-slow-splits.md)
- [Hubs and idle phones in seven short towns](hubs-in-short-towns.md)
- [The independent check](independent-check.md)
- [Making the comparison with LDK fair](ldk-benchmark.md)
- [What reach costs, and what a wallet's plan can win](limits-of-reach.md)
- [What three changes of the mesh cost](mesh-fixes.md)
- [The nodes' computation in a simulated town](node-computation.md)
- [Payments per second through one relay](node-throughput.md)
- [Computing the bound](omniscient-bound.md)
- [What else fills the links in a burst](overload-traffic.md)
- [One payer with a thousand payments](payer-bursts.md)
- [Real processes against the simulator, with a worker's power loss](processes-against-simulator.md)
- [Radio bytes per payment, and the town's capacity](radio-capacity.md)
- [Release 0.5 against 0.4 and the first working commit](release-0-5.md)
- [Measurements of release 0.3.0](release-measurements.md)
- [1,000 reservations at once](reservation-bursts.md)
- [The simulator's speed](simulator-speed.md)
- [The storm's ten days at full size](ten-days-at-full-size.md)
- [Release 0.5 against the work on speed, town by town](towns-after-the-speed-work.md)
- [The simulator's speed, and twelve short towns after uplinks and refills](uplinks-and-refills-in-short-towns.md)
- [Where the time of a counter payment goes](where-the-time-goes.md)
