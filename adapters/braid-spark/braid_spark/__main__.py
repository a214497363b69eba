"""The command braid-spark."""

import argparse
import functools
import json
import subprocess
import sys

from . import Untranslatable, translate


@functools.cache
def ask_cluster(table: str) -> dict[str, str]:
    """Explaining a query runs no job."""
    answer = subprocess.run(["braid", "explain", "--json", f"SELECT * FROM {table}"], text=True, capture_output=True, check=False)
    if answer.returncode:
        raise Untranslatable(f"the columns of {table} are not known: {answer.stderr.strip()}")
    return {column["name"]: column["type"] for column in json.loads(answer.stdout)["columns"]}


def main() -> None:
    parser = argparse.ArgumentParser("braid-spark", description="Print Spark SQL in braid's dialect. The command braid must be on the PATH, to give the tables' types.")
    parser.add_argument("file", nargs="?", help="the Spark SQL; standard input by default")
    path = parser.parse_args().file
    try:
        with open(path or sys.stdin.fileno(), encoding="utf-8-sig") as file:
            print(translate(file.read(), ask_cluster))
    except (Untranslatable, OSError, UnicodeDecodeError) as error:
        sys.exit(f"braid-spark: {error}")


if __name__ == "__main__":
    main()
