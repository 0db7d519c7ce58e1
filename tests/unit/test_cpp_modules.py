"""Runs each module's GoogleTest executable, from the release build or from those of SPLITPLAN_SANITIZERS."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BUILD_DIRECTORY

MODULE_NAMES = sorted({path.parent.name for path in Path(__file__).parent.glob("*/*_test.cpp")})


@pytest.mark.parametrize("sanitizer", os.environ.get("SPLITPLAN_SANITIZERS", "").split(" "))
@pytest.mark.parametrize("module_name", MODULE_NAMES)
def test_module(module_name, sanitizer):
    assert subprocess.run([BUILD_DIRECTORY / sanitizer / "tests" / f"{module_name}_test"], timeout=1800).returncode == 0
