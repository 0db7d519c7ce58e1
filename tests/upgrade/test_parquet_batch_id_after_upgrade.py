"""A batch that the previous release committed is recognized when it is repeated after the upgrade."""

from harness.old_release import run_old_command, write_rows


def repeat_load_after_upgrade(cluster, directory_name):
    arguments = (
        "load",
        "shipments",
        write_rows(cluster.directory / directory_name),
        "--create",
        "--batch-id",
        "batch-1",
    )
    first_result = run_old_command(cluster, *arguments)
    cluster.stop_processes()
    cluster.start_processes()
    assert cluster.run_command(*arguments).stdout == first_result


def test_batch_of_parquet_file_in_hive_directory_is_recognized(old_cluster):
    repeat_load_after_upgrade(old_cluster, "region=north")


def test_batch_of_parquet_file_is_recognized_control(old_cluster):
    repeat_load_after_upgrade(old_cluster, "north")
