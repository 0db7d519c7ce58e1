"""Each directory that leads to an acknowledged block is durable, on a file system that orders nothing by itself."""

import subprocess
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT
from harness.cluster_faults import restart_with_environment
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import append_rows

TRACER_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int record_call(int result, const char* name, const char* path) {
    if (result == 0) {
        char* absolute_path = realpath(path, NULL);
        const int descriptor = open(getenv("TRACE_FILE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
        dprintf(descriptor, "%s %s\n", name, absolute_path);
        close(descriptor);
        free(absolute_path);
    }
    return result;
}

int mkdir(const char* path, mode_t mode) {
    return record_call(syscall(SYS_mkdirat, AT_FDCWD, path, mode), "mkdir", path);
}

int fsync(int descriptor) {
    char path[64];
    snprintf(path, sizeof(path), "/proc/self/fd/%d", descriptor);
    return record_call(syscall(SYS_fsync, descriptor), "fsync", path);
}
"""


def test_parents_of_new_block_directories_are_synced(start_cluster):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    library_path, trace_path = cluster.directory / "tracer.so", cluster.directory / "trace"
    compiler = next(REPOSITORY_ROOT.glob("build/env/bin/*-gcc"), "cc")
    command = [compiler, "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=TRACER_SOURCE, text=True, check=True)
    (name,) = (process["name"] for process in cluster.processes if process["role"] == "object_store")
    restart_with_environment(cluster, name, LD_PRELOAD=str(library_path), TRACE_FILE=str(trace_path))
    trace_path.write_text("")
    append_rows(cluster, "numbers", 0, 100_000)
    unsynced_directories, block_count = set(), 0
    for call, text in (line.split(" ", 1) for line in trace_path.read_text().splitlines()):
        path = Path(text)
        if call == "mkdir":
            unsynced_directories.add(path)
        elif path.is_dir():
            unsynced_directories = {directory for directory in unsynced_directories if directory.parent != path}
        else:
            block_count += 1
            assert unsynced_directories.isdisjoint(path.parents)
    assert block_count > 0
