"""Faults of the files in a data directory, by the layout of docs/internals/formats.md."""

import os
import shutil
import struct
from pathlib import Path

FRAME_HEADER = struct.Struct("<IIQQQ")
PAGE_SIZE = 4096


def find_last_frame(data_directory: Path) -> tuple[Path, int]:
    """Returns the last segment of the log, and the offset of its last frame that has a body."""
    segment_path = max(data_directory.glob("data/log/*.log"))
    segment = segment_path.read_bytes()
    first_salt = FRAME_HEADER.unpack_from(segment)[2]

    def has_body(offset: int) -> bool:
        _, body_size, salt, stored_offset, _ = FRAME_HEADER.unpack_from(segment, offset)
        return (salt, stored_offset) == (first_salt, offset) and body_size > 0

    return segment_path, max(filter(has_body, range(0, len(segment) - FRAME_HEADER.size, PAGE_SIZE)))


def flip_body_bit(segment_path: Path, frame_offset: int) -> None:
    segment = bytearray(segment_path.read_bytes())
    segment[frame_offset + FRAME_HEADER.size] ^= 1
    segment_path.write_bytes(segment)


def truncate_log(segment_path: Path, offset: int) -> None:
    os.truncate(segment_path, offset)
    for path in segment_path.parent.glob("*.log"):
        if path > segment_path:
            path.unlink()


def replace_entry(source: Path, destination: Path) -> None:
    """Replaces a file or a whole directory."""
    if source.is_dir():
        shutil.rmtree(destination)
        shutil.copytree(source, destination)
    else:
        shutil.copy(source, destination)
