#!/usr/bin/env bash
# Builds a relocatable directory with all that a host needs to run the dense benchmark without a package registry.
# Usage: bench/scale/bundle.sh OUTPUT_DIRECTORY [NAME=CHECKOUT]...
# Each built CHECKOUT is packaged as OUTPUT_DIRECTORY/NAME, for --installation; the default is splitplan=this checkout.
# OUTPUT_DIRECTORY/benchmark takes the arguments of `python -m bench.scale`. Requires haproxy on PATH.
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "${1:?usage: bench/scale/bundle.sh OUTPUT_DIRECTORY [NAME=CHECKOUT]...}")
shift
repository=$(realpath "$(dirname "$0")/../..")
(($# > 0)) || set -- "splitplan=$repository"
haproxy=$(command -v haproxy) || { echo "haproxy must be on PATH" >&2 && exit 1; }
conda=$(command -v micromamba || command -v mamba || command -v conda)
PATH=${SPLITPLAN_ENVIRONMENT:-$repository/build/env}/bin:$PATH
runtime=$output_directory/runtime
mkdir -p "$output_directory"

for installation in "$@"; do
    "${installation#*=}/scripts/package.sh" "$output_directory/${installation%%=*}"
done

if [[ ! -e $runtime/.complete ]]; then
    rm -rf "$runtime"
    mapfile -t packages < <(sed -nE 's/^  - ((python|python-duckdb|psutil|pytz)(=.*)?)$/\1/p' "$repository/environment.yml")
    MAMBA_COMPILE_PYC=false "$conda" create --yes --quiet --prefix "$runtime" -c conda-forge "${packages[@]}" numpy
    rm -rf "$runtime"/{include,share/{doc,man,info,terminfo},conda-meta,lib/{terminfo,tcl*,tk*,python*/{test,idlelib,ensurepip}}}
    rm -rf "$runtime"/lib/python*/site-packages/{pip,setuptools,numpy/*/tests}
    find "$runtime" -name '*.a' -delete

    # glibc comes from the system. The other libraries get a directory of their own, apart from Python's OpenSSL.
    install -D -t "$runtime/haproxy" "$haproxy"
    ldd "$haproxy" | sed -n 's/.* => \(.*\) (0x.*/\1/p' | grep -vE '/lib(c|m|dl|rt|pthread)\.so' |
        xargs install -t "$runtime/haproxy"
    patchelf --force-rpath --set-rpath '$ORIGIN' "$runtime/haproxy/haproxy"
    touch "$runtime/.complete"
fi

rm -rf "$output_directory/source"
mkdir "$output_directory/source"
(cd "$repository" && find bench tests/harness python/splitplan \( -name '*.py' -o -name '*.sql' \) -print0 |
    xargs -0 cp --parents -t "$output_directory/source")
install /dev/stdin "$output_directory/benchmark" <<'END'
#!/usr/bin/env bash
bundle=$(realpath "$(dirname "$0")")
export PATH=$bundle/runtime/haproxy:$PATH PYTHONPATH=$bundle/source:$bundle/source/tests:$bundle/source/python
# Bytecode goes to the temporary directory, so the bundle stays unchanged and can be copied again.
export PYTHONSAFEPATH=1 PYTHONNOUSERSITE=1 PYTHONPYCACHEPREFIX=${TMPDIR:-/tmp}/splitplan-benchmark-$UID
export SPLITPLAN_BUILD_DIRECTORY=${SPLITPLAN_BUILD_DIRECTORY:-$bundle/splitplan}
ulimit -n "$(ulimit -Hn)"
exec "$bundle/runtime/bin/python" -m bench.scale "$@"
END
du -sh "$output_directory"
