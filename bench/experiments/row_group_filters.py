"""Compares Bloom filters per row group with the sorted key index, for lookups of a random key without a date.

It builds the filters of a few row groups, measures their false positives, and scales the reads of one cold lookup to
the slice 1/64 and to 60 TB. The sorted index won; see journal/key-index-views.md.
"""

import argparse
import time

import numpy as np
import numpy.typing as npt

ROW_GROUP_ROW_COUNT = 1 << 20
ROW_GROUP_COUNTS = {"slice": 8_300, "full": 1_740_000}
BLOCK_WORD_COUNT = 8
# Row groups whose filters share one object, interleaved by block, so that one range holds a key's block of each.
INTERLEAVED_COUNTS = (1, 8, 2048)

Words = npt.NDArray[np.uint64]


def locate_bits(hashes: Words, block_count: int) -> tuple[Words, Words]:
    """Returns the block of each key, and its bit in each word of the block, as in a split block Bloom filter."""
    mixed = hashes * np.uint64(0x9E3779B97F4A7C15)
    shifts = np.arange(16, 64, 6, dtype=np.uint64)
    return (hashes >> np.uint64(32)) % np.uint64(block_count), np.uint64(1) << (
        (mixed[:, None] >> shifts) & np.uint64(63)
    )


def build_filter(hashes: Words, bits_per_key: int) -> Words:
    blocks = np.zeros((len(hashes) * bits_per_key // (64 * BLOCK_WORD_COUNT), BLOCK_WORD_COUNT), np.uint64)
    np.bitwise_or.at(blocks, *locate_bits(hashes, len(blocks)))
    return blocks


def probe_filter(blocks: Words, hashes: Words) -> npt.NDArray[np.bool_]:
    block_indexes, masks = locate_bits(hashes, len(blocks))
    return np.asarray(((blocks[block_indexes] & masks) != 0).all(axis=1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--row-group-count", type=int, default=8, help="filters that are built for each size")
    parser.add_argument("--probe-count", type=int, default=4_000_000, help="absent keys that each filter tests")
    options = parser.parse_args()
    random = np.random.default_rng(1)
    for bits_per_key in (10, 16, 24, 32, 48):
        false_positive_count, build_seconds = 0, 0.0
        for _ in range(options.row_group_count):
            hashes = random.integers(0, 1 << 64, ROW_GROUP_ROW_COUNT, np.uint64)
            start_time = time.process_time()
            blocks = build_filter(hashes, bits_per_key)
            build_seconds += time.process_time() - start_time
            if not probe_filter(blocks, hashes).all():
                raise RuntimeError(f"a filter with bits_per_key={bits_per_key} lacks one of its keys")
            false_positive_count += int(
                probe_filter(blocks, random.integers(0, 1 << 64, options.probe_count, np.uint64)).sum()
            )
        rate = false_positive_count / (options.row_group_count * options.probe_count)
        figures = [f"{name}_false_row_groups={rate * count:.2f}" for name, count in ROW_GROUP_COUNTS.items()]
        build_ns = 1e9 * build_seconds / (options.row_group_count * ROW_GROUP_ROW_COUNT)
        print(
            f"bytes_per_row={bits_per_key / 8} false_positive_rate={rate:.1e} build_ns_per_row={build_ns:.0f}", *figures
        )
    for interleaved_count in INTERLEAVED_COUNTS:
        figures = [f"{name}_reads={-(-count // interleaved_count)}" for name, count in ROW_GROUP_COUNTS.items()]
        print(f"interleaved_count={interleaved_count} read_bytes={interleaved_count * 8 * BLOCK_WORD_COUNT}", *figures)


if __name__ == "__main__":
    main()
