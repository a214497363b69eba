"""A bit flips in a Delta file without checksums before braid first reads it. The job should fail. The control's file is sound.
"""
import deltalake
import pyarrow
from plain import plain
from sources import attachable_folder
from trial import verdict

AMOUNTS = [1, 7_000_000_123, 9_000_000_000]

with plain("a/1") as c:
    shared = attachable_folder(c)

    def total(table, flip):
        deltalake.write_deltalake(shared / table, pyarrow.table({"amount": AMOUNTS}), writer_properties=deltalake.WriterProperties(compression="UNCOMPRESSED"))
        [file] = (shared / table).glob("*.parquet")
        data = bytearray(file.read_bytes())
        data[data.index(AMOUNTS[1].to_bytes(8, "little"))] ^= flip
        file.write_bytes(data)
        c.must("attach", table, shared / table)
        return c.answer_or_wait(f"SELECT sum(amount) FROM {table}")

    assert str(sum(AMOUNTS)) in total("control", 0)[1]
    got = total("t", 0x40)
verdict(got[0] != 0 or str(sum(AMOUNTS)) in got[1], f"the sum was {sum(AMOUNTS)}, and the job gave {got}")
