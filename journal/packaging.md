# Loading the extension into any Python

**Problem.** The dynamic loader keeps one library per soname. After `import ssl`, Debian 12's Python holds OpenSSL 3.0 as
`libssl.so.3`, and the packaged gRPC, which needs newer symbol versions, failed to load. `libstdc++.so.6` has the same
problem next to a DuckDB that was built against the system's: our libraries need six symbols that GCC 12's lacks.

| Option | Outcome |
|---|---|
| Link statically | The build environment has no static gRPC, Protobuf, Abseil or OpenSSL. Not built. |
| Load our libraries first, in `import splitplan` | Depends on the import order. Not built. |
| Private sonames for every library, as auditwheel does | Loads, but the process aborted in a run that raised a remote error: the exception passed through two copies of libgcc's unwinder. |
| The same, with the host's libgcc first | Works in that run, but two copies of libstdc++ each count exceptions in flight. I expected DuckDB to skip its final checkpoint because of that, and could not reproduce it. |
| The same, with the host's libgcc and libstdc++ first (chosen) | One runtime throws and catches. The bundled copies supply only the newer symbols. |

`libduckdb.so` keeps its soname, so a host that links it shares its copy. DuckDB has already checked the version.

PyPI could not be reached from the development or CI machines, so its wheels are untested. The closest host that could be
tested is the system's Python calling DuckDB's own build of `libduckdb.so`, from its npm package, through the C API. It
runs once under its own soname and once under another, because the Python module also holds a separate copy of DuckDB.
The wheel also ran the main job in a virtual environment of the system's Python, with conda-forge's DuckDB module copied in.

Private sonames do not help against a host that exports its own OpenSSL symbols globally. That case is untested.

conda-forge's pyarrow needs gRPC 1.82, which conflicts with the build environment. The wheel's test therefore creates a
second environment, which takes about 30 s with the packaging.
