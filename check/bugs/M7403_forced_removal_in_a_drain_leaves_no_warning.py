"""Site c is being drained to an heir, and is lost for good before its rows have moved. It is removed with --force.

Jobs then finish without c's rows, and with no warning. The manual says that after such a removal "jobs warn until you run `braid forgo TABLE`".
They do in the control, where the site is lost without a drain.
"""
from operating import await_up, write
from plain import plain
from trial import eventually, verdict


def play(drains):
    with plain("a/1", "b/1", "c/1", "d/1", "e/1") as c:
        for site, k in ("a", 1), ("c", 2):
            c.must("load", "t", write(c, f"{site}/day=2027-01-04/rows.csv", [k]).parent, site=site)
        if drains:
            c.stop("b/1")  # it stands for a move that takes days

            def waits_only_for_the_move():
                said = c.run("drain", "c", "--to", "b", limit=4)[2].splitlines()
                return said and "still to be moved" in said[-1] and "yet to report" not in said[-1]

            eventually(waits_only_for_the_move, "the drain had begun")
        c.stop("c/1")
        if drains:
            c.start("b/1")
        await_up(c)
        eventually(lambda: c.run("remove", "c", "--force")[0] == 0, "the site was removed")
        return c.answer_or_wait("SELECT 'keys:' || string_agg(k::VARCHAR, '+' ORDER BY k) || ';' FROM t WHERE day = '2027-01-04'")


code, out, warning = play(False)
assert code == 0 and "keys:1;" in out and "site c" in warning, (code, out, warning)
code, out, warning = play(True)
verdict(code != 0 or "keys:1+2;" in out or "site c" in warning, f"the job gave {out.split()[-1:]} with the warnings {warning!r}")
