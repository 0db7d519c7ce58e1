"""The rows of a UTF-16 pipe must not depend on the sizes of its writes."""

import fcntl
import os
import struct
import termios
import threading
import time

import pytest

CONTENT = "city\nLyon\nPorto\n".encode("utf-16-le")


def write_two_parts(path, first_byte_count):
    with path.open("wb", buffering=0) as pipe:
        pipe.write(CONTENT[:first_byte_count])
        while struct.unpack("i", fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)))[0] > 0:
            time.sleep(0.01)
        pipe.write(CONTENT[first_byte_count:])


def check_rows(cluster, path, first_byte_count):
    os.mkfifo(path)
    threading.Thread(target=write_two_parts, args=(path, first_byte_count), daemon=True).start()
    options = "encoding = 'utf-16', header = true, auto_detect = false, columns = {city: 'VARCHAR'}"
    sql = f"FROM read_csv('{path}', {options})"
    assert cluster.connect().execute(sql).fetchall() == [("Lyon",), ("Porto",)]


@pytest.mark.parametrize("first_byte_count", [1, 13])
def test_write_of_odd_size(small_cluster, tmp_path, first_byte_count):
    check_rows(small_cluster, tmp_path / "input.csv", first_byte_count)


def test_write_of_even_size_control(small_cluster, tmp_path):
    check_rows(small_cluster, tmp_path / "input.csv", 14)
