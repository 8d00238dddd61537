# G11. The leading monitor's credential can be revoked

State: mended

**How it showed.** Revoking a follower's credential was refused and the leader's accepted. With one monitor down already, takeovers then stopped.

**Cause.** A monitor protected the credentials of the monitors that were connected to it, and did not know its own.

**Mend.** It is told its own.

**Test.** `administration::no_running_monitors_credential_can_be_revoked_whichever_is_asked` in `monitor`, and the case `leader_can_be_revoked`.

**Cost.** None.
