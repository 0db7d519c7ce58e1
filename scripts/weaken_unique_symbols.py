"""Makes the STB_GNU_UNIQUE symbols of the given x86-64 libraries weak.

The dynamic linker binds such a symbol to one definition in the whole process, whatever its library's soname. So a
bundled library would share state with another version that the host has loaded, such as pyarrow's protobuf.
"""

import struct
import sys
from pathlib import Path

SHT_DYNSYM = 11
STB_WEAK = 2
STB_GNU_UNIQUE = 10
SYMBOL_INFO_OFFSET = 4


def weaken_unique_symbols(path: Path) -> None:
    content = bytearray(path.read_bytes())
    table_offset, header_size, section_count = struct.unpack_from("<Q10xHH", content, 0x28)
    for header_offset in range(table_offset, table_offset + section_count * header_size, header_size):
        section_type, offset, size, symbol_size = struct.unpack_from("<4xI16xQQ16xQ", content, header_offset)
        if section_type == SHT_DYNSYM:
            for index in range(offset + SYMBOL_INFO_OFFSET, offset + size, symbol_size):
                if content[index] >> 4 == STB_GNU_UNIQUE:
                    content[index] = STB_WEAK << 4 | content[index] & 0xF
    path.write_bytes(content)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        weaken_unique_symbols(Path(argument))
