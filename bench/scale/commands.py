"""Runs `splitplan` against the cluster that the SPLITPLAN_* environment variables name."""

import json
import os
import subprocess
from typing import Any

from harness.cluster import BINARY_PATH

MAX_ATTEMPT_COUNT = 10


def run_splitplan(*arguments: object) -> dict[str, Any]:
    """Repeats the command after a retryable error, and returns its JSON output."""
    for _ in range(MAX_ATTEMPT_COUNT):
        result = subprocess.run([BINARY_PATH, *map(str, arguments)], stdout=subprocess.PIPE, check=False)
        if result.returncode != os.EX_TEMPFAIL:
            break
    result.check_returncode()
    return dict(json.loads(result.stdout))
