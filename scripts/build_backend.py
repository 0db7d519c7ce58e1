"""The PEP 517 backend through which `pip install` builds a checkout. It runs `make wheel`."""

import os
import shutil
import subprocess
from pathlib import Path


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: str | None = None) -> str:
    # pip's PYTHONPATH would hide the packages of the build environment's interpreter.
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    subprocess.run(["make", "wheel"], env=environment, check=True)
    (wheel_path,) = Path("build/package").glob("*.whl")
    shutil.copy(wheel_path, wheel_directory)
    return wheel_path.name
