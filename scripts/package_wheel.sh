#!/usr/bin/env bash
# Builds a wheel from python/ and a tree that scripts/package.sh wrote.
# Usage: scripts/package_wheel.sh PACKAGE_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
package_directory=$(realpath "${1:?missing PACKAGE_DIRECTORY}")
output_directory=$(realpath "${2:?missing OUTPUT_DIRECTORY}")
cd "$(dirname "$0")/.."
version=$("$package_directory/bin/splitplan" --version)
staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT
metadata_directory=$staging_directory/splitplan-$version.dist-info

install -D -m 644 -t "$staging_directory/splitplan" python/splitplan/{*.py,py.typed}
cp -r "$package_directory" "$staging_directory/splitplan/native"
mkdir "$metadata_directory"
cat >"$metadata_directory/METADATA" <<END
Metadata-Version: 2.1
Name: splitplan
Version: $version
Summary: Joins local files and data frames to the tables of a splitplan cluster
Requires-Python: >=3.11
Requires-Dist: duckdb==$(sed -n 's/.*python-duckdb=//p' environment.yml)
Requires-Dist: pytz
END
cat >"$metadata_directory/WHEEL" <<END
Wheel-Version: 1.0
Generator: splitplan
Root-Is-Purelib: false
Tag: py3-none-linux_x86_64
END
cat >"$metadata_directory/entry_points.txt" <<END
[console_scripts]
splitplan = splitplan.__main__:main
END
"${SPLITPLAN_ENVIRONMENT:-build/env}/bin/python" -m wheel pack --dest-dir "$output_directory" "$staging_directory"
