"""Runs each module's GoogleTest executable, from the release build or from those of SPLITPLAN_SANITIZERS."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BUILD_DIRECTORY

MODULE_NAMES = sorted({path.parent.name for path in Path(__file__).parent.glob("*/*_test.cpp")})
SUPPRESSIONS_PATH = Path(__file__).with_name("thread_sanitizer_suppressions.txt")


@pytest.mark.parametrize("sanitizer", os.environ.get("SPLITPLAN_SANITIZERS", "").split(" "))
@pytest.mark.parametrize("module_name", MODULE_NAMES)
def test_module(module_name, sanitizer):
    environment = {**os.environ, "TSAN_OPTIONS": f"suppressions={SUPPRESSIONS_PATH}"}
    executable = BUILD_DIRECTORY / sanitizer / "tests" / f"{module_name}_test"
    assert subprocess.run([executable], env=environment, timeout=1800).returncode == 0
