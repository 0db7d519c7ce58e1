"""One table's partition value does not add to the cost of the commits of other tables."""

from harness.commands import create_token, run_as_user

MAX_MANIFEST_BYTES = 4 << 20


def check_manifest_size(start_cluster, value_length):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    path = cluster.create_table("other", "SELECT 'x' AS note")
    token = create_token(cluster, "writer", "writer", "own")
    result = run_as_user(
        cluster, token, "load", "own", path, "--create", "--partition-by", f"repeat(note, {value_length})"
    )
    assert result.returncode == 0 or "LIMIT_EXCEEDED" in result.stderr
    # An incremental backup adds the objects that the commit wrote.
    backup_directory = cluster.directory / "backups"
    config_path = cluster.data_directory / "coordinator-0/config.json"

    def create_backup():
        cluster.run_command("backup", "create", "--directory", backup_directory, "--config", config_path)
        return sum(file.stat().st_size for file in backup_directory.rglob("*") if file.is_file())

    initial_bytes = create_backup()
    cluster.run_command("load", "other", path)
    assert create_backup() - initial_bytes <= MAX_MANIFEST_BYTES


def test_long_partition_value_enlarges_no_other_commit(start_cluster):
    check_manifest_size(start_cluster, 60_000_000)


def test_short_partition_value_control(start_cluster):
    check_manifest_size(start_cluster, 60)


def test_partition_value_limit(small_cluster):
    path = small_cluster.create_table("source", "SELECT 'x' AS note")
    small_cluster.run_command("load", "longest", path, "--create", "--partition-by", "repeat(note, 4096)")
    result = small_cluster.run_command(
        "load", "longer", path, "--create", "--partition-by", "repeat(note, 4097)", check=False
    )
    assert "LIMIT_EXCEEDED" in result.stderr
