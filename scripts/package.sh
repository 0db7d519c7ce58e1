#!/usr/bin/env bash
# Copies the built programs, the extension and the libraries that they load into a relocatable tree.
# Usage: scripts/package.sh OUTPUT_DIRECTORY. Requires `make build`.
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "${1:?usage: scripts/package.sh OUTPUT_DIRECTORY}")
cd "$(dirname "$0")/.."
environment=$(realpath "${SPLITPLAN_ENVIRONMENT:-build/env}")
PATH=$environment/bin:$PATH
extension=lib/splitplan.duckdb_extension
client_library=lib/libsplitplan-client.so
shell_extension=lib/splitplan_shell.duckdb_extension
extension_footer_bytes=512

# `install` replaces a file instead of overwriting it, so running processes keep their version.
install -D -t "$output_directory/bin" build/bin/splitplan
install -D -t "$output_directory/libexec" build/libexec/*
install -D -t "$output_directory/lib" "build/$shell_extension"
install "build/$extension" "$output_directory/$client_library"
install build/lib/libextension_loader.so "$output_directory/$extension"

# The environment's programs and libraries already locate each other through $ORIGIN. glibc comes from the system.
# Each library gets a private soname, because the process that loads the extension may have loaded an older version.
# libduckdb.so keeps its soname: DuckDB loads the extension only into the same version.
libraries=()
renames=()
for source in $(ldd build/libexec/splitplan-main "build/$extension" "$environment"/bin/{duckdb,garage} |
    sed -n 's/.* => \(.*\) (0x.*/\1/p' | xargs realpath --no-symlinks | sort -u); do
    [[ $(realpath "$source") == "$environment"/* ]] || continue
    soname=$(basename "$source")
    if [[ $soname != libduckdb.so ]]; then
        renames+=(--replace-needed "$soname" "${soname/.so/-splitplan.so}")
        soname=${renames[-1]}
    fi
    install "$source" "$output_directory/lib/$soname"
    libraries+=("$output_directory/lib/$soname")
done

built_files=("$output_directory"/{bin/splitplan,libexec/{splitplan-main,splitplan-sql,splitplan-gateway,garage_preload.so}})
built_files+=("$output_directory"/{"$client_library","$shell_extension"})
x86_64-conda-linux-gnu-strip --strip-debug "${built_files[@]}" "$output_directory/lib/libstdc++-splitplan.so.6"
for library in "${libraries[@]}" "$output_directory/$client_library"; do
    patchelf --set-soname "${library##*/}" "$library"
done
patchelf "${renames[@]}" "${libraries[@]}" "${built_files[@]}" "$output_directory"/libexec/{duckdb,garage}
# The host's C++ runtime comes first, and the bundled one supplies only the symbols that it lacks. An exception that
# passes through two copies of the unwinder aborts the process.
patchelf --add-needed libstdc++.so.6 --add-needed libgcc_s.so.1 "$output_directory/$client_library"
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "${built_files[@]}"
patchelf --remove-rpath "$output_directory/$extension"
# The two C++ runtimes must go on sharing their locale objects, and DuckDB its state with the host's DuckDB.
printf '%s\0' "${libraries[@]}" "$output_directory/$client_library" | grep -zvE '/lib(stdc\+\+|duckdb)[^/]*$' |
    xargs -0 python scripts/weaken_unique_symbols.py
# DuckDB reads an extension's metadata from the end of the file, which strip removes.
for path in "$extension" "$shell_extension"; do
    tail -c "$extension_footer_bytes" "build/$path" >>"$output_directory/$path"
done
