"""A valid CSV file of which DuckDB's parallel reader loses rows."""

RANGE_BYTES = 8_000_000
TAIL_ROW_COUNT = 100_000


def write_shipments(path, row_offset):
    """Writes CRLF rows, of which the one at byte row_offset has an LF in a quoted cell. Returns the row count."""
    lines = ["consignee,shipment_id,city\r\n", '"Firm, Ltd",1,Berlin\r\n']
    byte_count = sum(map(len, lines))
    while byte_count < row_offset - 100:
        lines.append(f"Firm {len(lines)},{len(lines)},Berlin\r\n")
        byte_count += len(lines[-1])
    lines.append(f"Firm,{len(lines)},".ljust(row_offset - byte_count - 2, "z") + "\r\n")
    lines.append(f'"Acme\nDock 4",{len(lines)},Lyon\r\n')
    for _ in range(TAIL_ROW_COUNT):
        lines.append(f"Firm {len(lines)},{len(lines)},Porto\r\n")
    path.write_bytes("".join(lines).encode())
    return len(lines) - 1
