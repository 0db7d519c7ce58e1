"""Loading the extension must not depend on the global names of the user's script, or call its functions."""

import subprocess
import sys

import pytest

from harness.cluster import EXTENSION_PATH

PROGRAM = """import concurrent.futures, duckdb
connection = duckdb.connect(config={{"allow_unsigned_extensions": True}})
{definition}
connection.load_extension("{extension_path}")
print(connection.execute("SELECT 1").fetchone()[0])"""
DEFINITIONS = {
    "function": "def {}(sql): return connection.execute(sql).fetchall()",
    "executor": "{} = concurrent.futures.ThreadPoolExecutor()",
}


@pytest.mark.parametrize("name", ["exec", pytest.param("run", id="control")])
@pytest.mark.parametrize("definition", DEFINITIONS.values(), ids=DEFINITIONS)
def test_extension_loads(definition, name):
    program = PROGRAM.format(definition=definition.format(name), extension_path=EXTENSION_PATH)
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=120, check=False)
    assert result.stdout == "1\n", result.stderr
