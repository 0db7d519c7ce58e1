#!/usr/bin/env bash
# Runs clang-format and clang-tidy on the given C++ files, or every linter on the whole tree. Requires `make build`.
set -euo pipefail
cd "$(dirname "$0")/.."
environment=${SPLITPLAN_ENVIRONMENT:-$PWD/build/env}
PATH=$environment/bin:$PATH

if (($# > 0)); then
    cpp_files=("$@")
else
    mapfile -t cpp_files < <(find src tests bench -name '*.cpp' -o -name '*.hpp')
    mapfile -t python_sources < <(find . -name '*.py' -not -path './build/*' -not -path './tests/*')
    ruff check
    ruff format --check
    mypy "${python_sources[@]}"
fi

clang-format --dry-run --Werror "${cpp_files[@]}"

# A source of a unity build is checked through its translation unit, which parses the headers once for ten sources.
mapfile -t unity_files < <(grep -o '/[^" ]*/Unity/[^" ]*\.cxx"' build/compile_commands.json | tr -d '"' | sort -u)
for path in "${cpp_files[@]}"; do
    [[ $path != *.cpp ]] || grep --files-with-matches --fixed-strings "$path\"" "${unity_files[@]}" || echo "$path"
done | sort -u | xargs --no-run-if-empty -n 1 -P "${JOB_COUNT:-$(nproc)}" clang-tidy --quiet -p build
