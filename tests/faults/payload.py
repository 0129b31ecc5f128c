"""Self-identifying, incompressible file contents.

The byte that a write stores at a file offset depends only on the write's ID and that offset. In
each aligned 32-byte cell, the XOR of the first two 64-bit words is the ID. An append cannot know
its offset, so it repeats one cell, and its length is a multiple of the cell size.
"""

import functools
import hashlib
import struct
from array import array

CELL_SIZE = 32
BLOCK_SIZE = 4096
ZERO_ID = 0  # The ID of holes.
APPEND_ID_FLAG = 1 << 27


@functools.lru_cache(maxsize=4096)
def generate_block(write_id, block_index):
    if write_id == ZERO_ID:
        return bytes(BLOCK_SIZE)
    is_append = write_id & APPEND_ID_FLAG
    seed = struct.pack("<QQ", write_id, 0 if is_append else block_index)
    words = array("Q", hashlib.shake_128(seed).digest(BLOCK_SIZE))
    words[0::4] = array("Q", [word ^ write_id for word in words[1::4]])
    block = words.tobytes()
    return block[:CELL_SIZE] * (BLOCK_SIZE // CELL_SIZE) if is_append else block


def generate_payload(write_id, begin, end):
    """Returns the bytes of write `write_id` for the file offsets [begin, end)."""
    block_indexes = range(begin // BLOCK_SIZE, (end - 1) // BLOCK_SIZE + 1)
    blocks = b"".join(generate_block(write_id, index) for index in block_indexes)
    return blocks[begin % BLOCK_SIZE :][: end - begin]


def match_cells(data, position, offset):
    """Identifies the cells from data[position], at file `offset`, to at most the block's end.

    Returns the first cell's write ID and the length of the whole cells that equal its payload.
    """
    limit = min(len(data) - position, BLOCK_SIZE - offset % BLOCK_SIZE) // CELL_SIZE * CELL_SIZE
    if offset % CELL_SIZE or limit == 0:
        return ZERO_ID, 0
    first_word, second_word = struct.unpack_from("QQ", data, position)
    write_id = first_word ^ second_word
    expected = generate_payload(write_id, offset, offset + limit)
    actual = data[position : position + limit]
    if actual == expected:
        return write_id, limit
    difference = int.from_bytes(actual, "big") ^ int.from_bytes(expected, "big")
    equal_length = limit - (difference.bit_length() + 7) // 8
    return write_id, equal_length // CELL_SIZE * CELL_SIZE


def encode_runs(data, offset):
    """Encodes `data`, read at `offset`, losslessly as [length, write ID or hex string] pairs."""
    runs = []
    position = 0
    while position < len(data):
        content, length = match_cells(data, position, offset + position)
        if length == 0:
            length = min(CELL_SIZE - (offset + position) % CELL_SIZE, len(data) - position)
            content = data[position : position + length].hex()
        if runs and isinstance(content, str) and isinstance(runs[-1][1], str):
            runs[-1] = [runs[-1][0] + length, runs[-1][1] + content]
        elif runs and runs[-1][1] == content:
            runs[-1][0] += length
        else:
            runs.append([length, content])
        position += length
    return runs


def list_written_ranges(data, offset):
    """Yields (offset, length) for the runs in `data` that cannot contain a hole."""
    position = 0
    for length, content in encode_runs(data, offset):
        # A zero at either end can be a hole that equals the adjacent write's payload.
        suffix = data[position : position + length].lstrip(b"\0")
        position += length
        if suffix and isinstance(content, int):
            yield offset + position - len(suffix), len(suffix.rstrip(b"\0"))
