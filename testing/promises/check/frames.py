"""Finds frames among a disk's raw bytes, by docs/reference/chunk-format.md. It knows the frame header, and nothing of the log."""
import struct
import time
from collections.abc import Iterator
from typing import NamedTuple

HEADER = 48
STARTED = time.time()


def crc_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc


CRC_TABLE = [crc_of_byte(byte) for byte in range(256)]


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ CRC_TABLE[crc & 0xFF ^ byte]
    return crc ^ 0xFFFFFFFF


class Header(NamedTuple):
    raw: bytes
    writer: str
    seq: int
    length: int  # Of the whole frame.
    records: int
    codec: int

    def belongs_at(self, handle: str, position: int) -> bool:
        place = struct.pack("<Q3I", *map(int, handle.split("-")), position)
        return struct.pack("<I", crc32c(self.raw[:44] + place)) == self.raw[44:]


def headers(data: bytes, writers: set[str]) -> Iterator[tuple[int, Header]]:
    """Each header of these writers that has a stamp from this run, and where it lies. The search is for the stamp's high bytes."""
    moments = (STARTED, time.time())
    stamps = {struct.pack("<Q", int(t * 1e6))[5:] for t in moments} | {struct.pack("<I", int(t))[2:] for t in moments}
    for stamp in stamps:
        found = 39 - len(stamp)
        while (found := data.find(stamp, found + 1, len(data) - 8)) >= 0:
            at = found + len(stamp) - 40
            word, writer, seq = struct.unpack_from("<3Q", data, at)
            if (name := f"{writer:016x}") in writers:
                length, records = HEADER + (word >> 8 & 0x3FFFFF), 1 + (word >> 52 | (seq >> 56 & 63) << 12)
                yield at, Header(data[at:at + HEADER], name, seq % (1 << 56), length, records, word >> 2 & 7)
