"""Runs `splitplan` against the cluster that the SPLITPLAN_* environment variables name."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Sequence
from typing import Any

from harness.cluster import BINARY_PATH

MAX_ATTEMPT_COUNT = 10
RETRY_DELAY_SECONDS = 1


def run_splitplan(*arguments: object, endpoints: Sequence[str] = ()) -> dict[str, Any]:
    """Returns the command's JSON output, with its `attempt_count`.

    Repeats the command after a retryable error or a fatal signal. Each attempt uses the next of `endpoints`, if any.
    """
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        time.sleep(RETRY_DELAY_SECONDS * bool(attempt_index))
        endpoint = {"SPLITPLAN_ENDPOINT": endpoints[attempt_index % len(endpoints)]} if endpoints else {}
        command = list(map(str, (BINARY_PATH, *arguments)))
        result = subprocess.run(command, capture_output=True, text=True, env=os.environ | endpoint, check=False)
        sys.stderr.write(result.stderr)
        if result.returncode != os.EX_TEMPFAIL and result.returncode >= 0:
            break
    result.check_returncode()
    return dict(json.loads(result.stdout), attempt_count=attempt_index + 1)


def run_unparsed(*arguments: object) -> str:
    """Runs the command once, and returns its output."""
    return subprocess.run([BINARY_PATH, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True).stdout
