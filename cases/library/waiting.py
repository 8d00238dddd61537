"""Waiting for a condition."""

import time


def soon(holds, seconds=60):
    end = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


def seconds_until(condition, limit):
    """None if it never came true."""
    began = time.monotonic()
    while not condition():
        if time.monotonic() - began > limit:
            return None
        time.sleep(0.5)
    return round(time.monotonic() - began)


def wait_until(holds, what):
    deadline = time.monotonic() + 180
    while not holds():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.05)


def comes_true(condition, limit=90):
    end = time.monotonic() + limit
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return result


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return holds


def eventually(condition, limit=60):
    until = time.monotonic() + limit
    while not (met := condition()) and time.monotonic() < until:
        time.sleep(0.2)
    return met
