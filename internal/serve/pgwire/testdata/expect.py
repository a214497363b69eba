"""What the clients' scripts share. The tables are those of clients_test.go."""
import contextlib, datetime as dt, decimal, os, subprocess, time, uuid

UTC = dt.timezone.utc
EVERY_TYPE = (True, 7, -2**41, decimal.Decimal("-1.25"), 0.1, "it's", b"\x00\xff", dt.date(2027, 1, 4), dt.time(3, 4, 5),
              dt.datetime(2027, 1, 4, 3, 4, 5, 6), dt.datetime(2027, 1, 4, 20, tzinfo=UTC), uuid.UUID(int=5), [1, None], {"a": "b"})
COLUMNS = "yes small big price ratio note raw day clock seen instant id sizes detail".split()
ALL_ROWS = "SELECT * FROM every_type ORDER BY yes"
ROLLUP = "SELECT port, sum(kg)::BIGINT AS kg FROM public.crates GROUP BY 1 ORDER BY 1"
URI = "postgresql://braid:{PGPASSWORD}@{PGHOST}:{PGPORT}/braid?sslmode=require".format(**os.environ)


def same(got, want):
    assert got == want, f"\ngot  {got!r}\nwant {want!r}"


@contextlib.contextmanager
def raises(kind, text=""):
    try:
        yield
    except kind as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"no {kind.__name__}")


def wait_for_job(alias, state):
    while f'{alias}","stale_input":"","state":"{state}"' not in subprocess.check_output(["braid", "jobs", "--json"], text=True):
        time.sleep(0.1)
