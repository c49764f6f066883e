# A kiosk took a former neighbor kiosk for a phone that had left

**Found by** a tester of the mesh.

**Symptom.** After a 4 s contact with a distant kiosk, a kiosk could not pay through it for up to an hour, although the backbone connected them.

**Cause.** Every neighbor was recorded as located at the nearest kiosk, which for a kiosk is itself. `has_lost_visitor` then answered `Unreachable` before the map was asked.

**Fix.** A kiosk is recorded as located at itself, and a kiosk to which the map has a path is never a lost visitor. The first also keeps packets from being addressed to the wrong kiosk.

**Rejected.** Preferring the map in `resolve_endpoint`: a kiosk id has 32 bits, so a kiosk with a matching key could attract a phone's packets.

**Test.** `former_neighbor_kiosk_is_reached_over_the_backbone` in the mesh. The fix sends nothing more.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
