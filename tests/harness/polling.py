"""Waits for a condition without raising."""

import time


def poll_until(predicate, timeout_seconds, interval_seconds=0.5):
    """Returns False if predicate is still false after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True
