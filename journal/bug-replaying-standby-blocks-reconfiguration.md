# A standby that replayed its own WAL blocked every reconfiguration

An independent model-run test of the comparison with sealed standbys found it, as did a unit test. While one standby replayed local WAL, a dead
witness was not replaced and a switchover was refused with "primary has restarted", although it had not.

Two fixes met. One listed each replaying standby as uncompared in the *prediction* of a seal, so that no term is claimed in vain after a power loss.
The other refuses a seal in which a sealed standby is uncompared, and the prediction treats every standby as sealed.

The prediction no longer lists them. The search for a silent replica, which is the only rule that needs it, reads the probe itself.

Test: `SealRulesTest.ReplayingStandbyDoesNotBlockAPrimaryThatHasNotRestarted`.

**Cost.** None.
