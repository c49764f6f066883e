# The generator panicked on one day of `storm`

**Found by** a measurement of the storm's first day.

**Symptom.** `scenario generate storm --seed 301 --duration-s 54060` panicked.

**Cause.** A stall's channels went to the kiosks near its first site. A stall that opens after its closing time on the last day has no site.

**Fix.** A vendor keeps its first position apart from its opening hours.

**Test.** `stall_that_opens_after_its_closing_time_has_its_channels`.
