"""The `splitplan` command of the wheel."""

import os
import sys

from splitplan.installation import BINARY_PATH


def main() -> None:
    os.execv(BINARY_PATH, [str(BINARY_PATH), *sys.argv[1:]])


if __name__ == "__main__":
    main()
