"""Writes one text in every compression, with writers that share no code with braid. It needs pyarrow, cramjam and python-snappy."""

import bz2
import gzip
import io
import lzma
import struct
from pathlib import Path

import cramjam  # type: ignore
import pyarrow as pa  # type: ignore
import snappy  # type: ignore

TEXT = ("id,city\n" + "".join(f"{i},Köln {i % 7}\n" for i in range(300))).encode()


def hadoop_snappy() -> bytes:
    packed = io.BytesIO()
    snappy.snappy.hadoop_stream_compress(io.BytesIO(TEXT), packed, blocksize=1500)
    return packed.getvalue()


def hadoop_lz4() -> bytes:
    """One block of two chunks, as Hadoop frames a write that is larger than its buffer."""
    chunks = [pa.compress(part, "lz4_raw", asbytes=True) for part in (TEXT[:1500], TEXT[1500:])]
    return struct.pack(">I", len(TEXT)) + b"".join(struct.pack(">I", len(chunk)) + chunk for chunk in chunks)


for name, content in {
    "a.csv.gzip": gzip.compress(TEXT, mtime=0),
    "a.csv.zstd": pa.compress(TEXT, "zstd", asbytes=True),
    "a.csv.bz2": bz2.compress(TEXT),
    "a.csv.xz": lzma.compress(TEXT, preset=0),
    "a.csv.lz4": pa.compress(TEXT, "lz4", asbytes=True),
    "summed.csv.lz4": bytes(cramjam.lz4.compress(TEXT)),
    "a.csv.sz": bytes(cramjam.snappy.compress(TEXT)),
    "hadoop.csv.snappy": hadoop_snappy(),
    "hadoop.csv.lz4": hadoop_lz4(),
}.items():
    Path(__file__).with_name(name).write_bytes(content)
