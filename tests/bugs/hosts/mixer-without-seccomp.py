#!/usr/bin/env python3
"""A mixer starts where seccomp cannot be had, so `status` must stop an upgrade. CONTROL=1: it has seccomp."""
import ctypes, errno
from rig import CONTROL, main, need, wait
from rig.node import launch

ALLOW, FAIL_WITH, PR_SET_SECCOMP, EQUALS = 0x7FFF0000, 0x50000, 22, 4


class Condition(ctypes.Structure):
    _fields_ = [("argument", ctypes.c_uint), ("test", ctypes.c_int), ("value", ctypes.c_uint64 * 2)]


def take_seccomp_away():
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(library.seccomp_init(ALLOW))
    first_is_seccomp = ctypes.byref(Condition(0, EQUALS, (PR_SET_SECCOMP, 0)))
    for call, error, conditions in (b"seccomp", errno.ENOSYS, 0), (b"prctl", errno.EINVAL, 1):
        number = library.seccomp_syscall_resolve_name(call)
        assert library.seccomp_rule_add_array(rules, FAIL_WITH | error, number, conditions, first_is_seccomp) == 0
    assert library.seccomp_load(rules) == 0


def case(fleet):
    fleet.plan(size=1)
    fleet.up()
    mixer = fleet.nodes["mixer0"]
    mixer.stop()
    words = [fleet.program, "node", mixer.name, "--fleet", fleet.file, "--data", mixer.data]
    mixer.process = launch(words, mixer.log, preexec_fn=None if CONTROL else take_seccomp_away)
    need(lambda: mixer.said().count("running as mixer") == 2, "the mixer runs")

    def is_true():
        status = fleet.status()
        return status.returncode == 0 if CONTROL else status.returncode == 1 and "seccomp" in status.stdout

    return wait(is_true, 10), f"status exits {fleet.status().returncode}"


main(case)
