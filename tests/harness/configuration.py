"""Options, settings files and generated configuration files of local clusters."""

import json

ONE_WORKER_OPTIONS = ("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
TWO_WORKER_OPTIONS = ("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")


def get_config_path(cluster):
    return cluster.data_directory / "coordinator-0/config.json"


def write_json(path, value):
    path.write_text(json.dumps(value))
    return path


def get_bucket_config(cluster):
    return json.loads(get_config_path(cluster).read_text())["object_store"]


def write_settings(directory, **settings):
    path = directory / "settings.json"
    path.write_text(json.dumps(settings))
    return path


def start_small_cluster(start_cluster, *options):
    return start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB", *options)
