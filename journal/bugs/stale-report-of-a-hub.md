# A phone with six channels became unpayable in a quiet mesh

**Found by** a tester of the mesh, in the simulator.

**Symptom.** Eight phones stood in a row, with no kiosk. Long after one payment to an absent phone, a payment to the address of the phone with six channels failed with `timeout`. With five channels it was saved.

**Cause.** Six channels make a phone a landmark, whose reports spread only while replicas arrive. Afterwards the report aged although the path was up. With at most one kiosk, the mesh
took that age for distance and called the phone unreachable. So the payer sent nothing, and nothing corrected the age.

**Fix.** An old report counts only while reports are exchanged, whatever the number of kiosks. Otherwise the path is unknown, and the payer probes it.

**Tried.** Letting every payment probe when no path can arrive in time, as an interactive one does, did not save the payment.

**Test.** `phone_with_six_channels_stays_payable_in_a_quiet_mesh_without_a_kiosk` in `tests/sim.rs`.

**Cost.** In such a mesh, a payer now searches for a phone that has really left. Together with [the fix for stalls](host-route-after-a-stall.md) and other fixes, the on-time share went from 81.4% to 82.3% in a thin town of 630 nodes,
and stayed at 28.6% in the first ten minutes of a half-connected town whose hubs are phones (one run each).

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
