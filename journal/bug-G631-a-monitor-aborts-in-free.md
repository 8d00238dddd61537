# G631. A late answer from Ceph's manager crashes the monitors

State: mended

**How it showed.** At full size a monitor aborted with `free(): invalid pointer`, 13 s after a silent rack had come back ([315](315-the-final-run-at-full-size.md)). Later, 40 s without Ceph's manager killed all three.

**Found by.** That run. A tester, which is a model, by `store/a-silent-ceph-manager-crashes-the-monitors.py`. found the cause.

**Cause.** When `rados_mgr_command` times out, it leaves the command registered, with pointers into the caller's stack. The late reply is written through them.

**Mend.** Every command now goes to Ceph's monitors, which pass on those that are for the manager. A monitor's command that times out is taken off librados's list (`MonClient::_cancel_mon_command`). The bindings of `rados_mgr_command` and `rados_osd_command` are deleted. Reads and writes have no timeout.

**Weighed.** A second connection with no timeout would wait for ever after a change of keys.

**Test.** The case of G631 pauses the manager for 40 s. On `938540b6` all three monitors died in it.

**Cost.** The list of placement groups passes through one of Ceph's monitors.
