# A mirror stopped acknowledging when its owner restarted

**Found by** tracing the mirror in the benchmark of [a killed owner](fair-lanes.md#two-witnesses).

## Symptom

Soon after the owner's return, some streams committed nothing for 220 to 700 ms. Their log was durable on the mirror, which received more but acknowledged none.

## Cause

`GetSlotTable` was meant to report the owner's durable state, but had the slot positions from memory, which are saved only every 8 MiB or 500 ms. The mirror released the log below them. After a crash,
the owner reported the saved, lower positions. The mirror copied those, found that it lacked log which every slot needed, and withheld its acknowledgements until the replicas had reconnected. The owner
was still catching up, so nobody acknowledged. No log was lost, since the owner had it.

A PostgreSQL stream was affected only if a WAL segment ended between the two positions.

## Fix

The owner reports the saved positions, or the current ones after a save that is already running. A mirror therefore keeps up to 8 MiB more per stream. No format changes. Beside an owner of 0.3.0 the pause remains.

## Test

`MirrorTest.OwnerReportsNoSlotPositionThatACrashUndoes`, which fails without the fix.
