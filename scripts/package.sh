#!/usr/bin/env bash
# Copies the built programs, the extension and the libraries that they load into a relocatable tree.
# Usage: scripts/package.sh OUTPUT_DIRECTORY. Requires `make build`.
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "${1:?usage: scripts/package.sh OUTPUT_DIRECTORY}")
cd "$(dirname "$0")/.."
environment=$(realpath "${SPLITPLAN_ENVIRONMENT:-build/env}")
PATH=$environment/bin:$PATH
extension=lib/splitplan.duckdb_extension
extension_footer_bytes=512

# `install` replaces a file instead of overwriting it, so running processes keep their version.
install -D -t "$output_directory/bin" build/bin/splitplan
install -D -t "$output_directory/libexec" build/libexec/*
install -D -t "$output_directory/lib" "build/$extension"

# The environment's programs and libraries already locate each other through $ORIGIN. glibc comes from the system.
ldd build/bin/splitplan "build/$extension" "$environment"/bin/{duckdb,garage} |
    sed -n 's/.* => \(.*\) (0x.*/\1/p' | sort -u |
    while read -r library; do
        if [[ $(realpath "$library") == "$environment"/* ]]; then
            install --compare -t "$output_directory/lib" "$library"
        fi
    done

x86_64-conda-linux-gnu-strip --strip-debug "$output_directory"/{bin/splitplan,"$extension"}
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$output_directory/bin/splitplan"
# The second entry applies when DuckDB loads the extension through the symbolic link that `make install` creates.
patchelf --force-rpath --set-rpath '$ORIGIN:$ORIGIN/splitplan/lib' "$output_directory/$extension"
# DuckDB reads an extension's metadata from the end of the file, which strip removes.
tail -c "$extension_footer_bytes" "build/$extension" >>"$output_directory/$extension"
