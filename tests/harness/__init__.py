"""Makes the checkout's `splitplan` package importable for every program that uses the harness."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
