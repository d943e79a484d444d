# A standby followed the primary after an abandoned handover, and showed dropped commits

**Found by** the simulator: PostgreSQL seed 110590 on bfd5da7.

**Symptom.** A standby answered reads with rows that a later promotion dropped.

**Cause.** A candidate ignored reloads, as with an error in its configuration, so the handover's `primary_conninfo` reached only its
file. After the attempt, the controller saw the witness in the value in effect, wrote nothing, and cleared `unverified_log`. The next
reload pointed the standby at the primary, without that marker.

**Fix.** While the marker is set, in effect or in the file, pointing a standby at its witness writes both settings.

**Test.** `AbandonedHandoverDoesNotTakeEffectWithALaterReload`, on the model of the server.

**Cost.** Two more `ALTER SYSTEM` statements and a reload for each request to a marked standby.
