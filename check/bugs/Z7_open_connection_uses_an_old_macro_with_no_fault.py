"""A query sees every statement that had ended when it was submitted, at any site (promise 19b).

Three sites lie 300 ms apart, and nothing goes wrong. Each has a Postgres connection that stays open, as in a pool. A macro is replaced at each site in
turn, and once that has ended every connection asks for its value. The control asks again two seconds later.
"""

from trial import *

CLIENT = """
import psycopg, sys
with psycopg.connect(autocommit=True) as db:
    for _ in sys.stdin:
        print(db.execute("SELECT fuel_rate()").fetchone()[0], flush=True)
"""

with cluster(rtt_ms=300) as c:
    c.must("a", "sql", "CREATE MACRO fuel_rate() AS 0")
    clients = [subprocess.Popen([BRAID, "lab", "exec", site, "--", BRAID, "env", "--", sys.executable, "-c", CLIENT],
                                env=c.env, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for site in c.sites]

    def ask():
        for client in clients:
            print(file=client.stdin, flush=True)
        return [int(client.stdout.readline()) for client in clients]

    try:
        assert ask() == [0] * 3
        old = {}
        for rate, site in enumerate(c.sites * 2, 1):
            c.must(site, "sql", f"CREATE OR REPLACE MACRO fuel_rate() AS {rate}")
            if (seen := ask()) != [rate] * 3:
                old[rate] = seen
            eventually(lambda rate=rate: ask() == [rate] * 3, "every site had the new macro")
    finally:
        for client in clients:
            client.communicate()
verdict(not old, f"by the macro's new value, the answers at a, b and c that had an old one: {old}")
