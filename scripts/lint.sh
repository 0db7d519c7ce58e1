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

printf '%s\n' "${cpp_files[@]}" | sed -n '/\.cpp$/p' |
    xargs --no-run-if-empty -n 1 -P "${JOB_COUNT:-$(nproc)}" clang-tidy --quiet -p build
