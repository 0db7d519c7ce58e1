"""A blank line between CRLFs at the end of a read buffer must not alter the next value."""

import os
import threading

BUFFER_BYTES = 400
FIRST_VALUE = "a" * (BUFFER_BYTES - len("name,id\r\n,1\r\n"))
CONTENT = f"name,id\r\n{FIRST_VALUE},1\r\n\r\nb,2\r\n".encode()


def check_rows(cluster, path):
    sql = f"""FROM read_csv('{path}', columns = {{name: 'VARCHAR', id: 'BIGINT'}}, header = true, auto_detect = false,
                            buffer_size = {BUFFER_BYTES})"""
    assert cluster.connect().execute(sql).fetchall() == [(FIRST_VALUE, 1), ("b", 2)]


def test_file_keeps_value(small_cluster, tmp_path):
    (tmp_path / "input.csv").write_bytes(CONTENT)
    check_rows(small_cluster, tmp_path / "input.csv")


def test_pipe_keeps_value(small_cluster, tmp_path):
    path = tmp_path / "input.csv"
    os.mkfifo(path)
    threading.Thread(target=path.write_bytes, args=(CONTENT,), daemon=True).start()
    check_rows(small_cluster, path)
