"""A restore that finds another backup's claim after its copy must not block that backup's repetition (O10)."""

import contextlib
import json
import re
import signal
import socket
import subprocess
import threading

import pytest

from harness.backups import create_backup, make_backup_arguments, start_target
from harness.cluster import BINARY_PATH, wait_until
from harness.configuration import get_config_path
from harness.processes import get_process_state


@contextlib.contextmanager
def run_proxy(port, on_stored_claim):
    """Forwards to the loopback `port`, and calls `on_stored_claim` before it returns the response to a claim's PUT."""

    def forward_bytes(source, target, has_claim, is_request):
        with contextlib.suppress(OSError), source, target:
            while data := source.recv(65536):
                if is_request and re.match(rb"PUT \S*/restores/", data):
                    has_claim.set()
                elif not is_request and has_claim.is_set() and data.startswith(b"HTTP/1.1 200"):
                    on_stored_claim()
                target.sendall(data)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client, server, has_claim = (
                    listener.accept()[0],
                    socket.create_connection(("127.0.0.1", port)),
                    threading.Event(),
                )
                for arguments in ((client, server, has_claim, True), (server, client, has_claim, False)):
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield listener.getsockname()[1]


@pytest.mark.parametrize("is_interrupted", [True, pytest.param(False, id="control")])
def test_interrupted_restore_can_be_repeated(start_cluster, tmp_path, is_interrupted):
    for name in ("staging", "production"):
        create_backup(start_cluster, tmp_path / name, 1)
    cluster = start_target(start_cluster, tmp_path)
    arguments = make_backup_arguments(cluster, "restore", tmp_path / "production")
    config_text = get_config_path(cluster).read_text()
    (address,) = set(re.findall(r"127\.0\.0\.1:\d+", json.dumps(json.loads(config_text)["object_store"])))
    with run_proxy(int(address.split(":")[1]), lambda: is_interrupted and restore.kill()) as proxy_port:
        config_path = get_config_path(cluster).with_name("proxied.json")
        config_path.write_text(config_text.replace(address, f"127.0.0.1:{proxy_port}"))
        command = [BINARY_PATH, "backup", "restore", "--directory", tmp_path / "staging", "--config", config_path]
        environment = {**cluster.environment, "SPLITPLAN_PAUSE_AT": "backup.after_restored_objects"}
        with subprocess.Popen(command, env=environment) as restore:
            try:
                wait_until(lambda: get_process_state(restore.pid) == "T")  # Stands for a slow copy.
                crash_environment = {**cluster.environment, "SPLITPLAN_CRASH_AT": "backup.before_restored_horizon"}
                crash = subprocess.run([BINARY_PATH, *arguments], env=crash_environment, timeout=60, check=False)
                assert crash.returncode == -signal.SIGKILL
                restore.send_signal(signal.SIGCONT)
                assert restore.wait(timeout=60) != 0
            finally:
                restore.kill()
    result = cluster.run_command(*arguments, check=False, timeout=60)
    assert result.returncode == 0, result.stderr
