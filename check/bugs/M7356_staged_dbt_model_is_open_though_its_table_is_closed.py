"""A user without a table's grant sees none of its rows (docs/security.md). It needs bin/tools/dbt.

An administrator has closed two dbt seeds with REVOKE. Each has a post-hook, so dbt builds it as NAME__dbt_staged. While the hook runs, eve reads that name.
The hook waits for a seal, so that nothing is raced. The control also has dbt's `grants`, and its staged table is closed.
"""
from client_sessions import *
from trial import eventually

HOOK = "select count(*) from public.scans"


def is_staged(name):
    return run(f"SELECT 1 FROM information_schema.tables WHERE table_name = '{name}__dbt_staged'")


def read_by_eve(name):
    code, rows, error = c.sql(f"FROM mart.{name}", site="eve")
    assert code in (0, 3), error
    return rows


with serving("a/1") as c:
    c.must("user", "add", "eve", "--roles", "submit", "--out", c.root / "eve.yaml")
    c.load("a", "scans", [1], "day=2026-01-01")
    dbt = Dbt(c.root / "p")
    for name in "control", "salaries":
        dbt.write(f"seeds/{name}.csv", "who,pay\nann,987654\n")
    dbt.write("seeds/seeds.yml", f"seeds:\n- {{name: salaries, config: {{post_hook: '{HOOK}'}}}}\n- {{name: control, config: {{post_hook: '{HOOK}', grants: {{select: []}}}}}}\n")
    run("CREATE SCHEMA mart", "REVOKE SELECT ON FUTURE TABLE mart.control FROM PUBLIC", "REVOKE SELECT ON FUTURE TABLE mart.salaries FROM PUBLIC")
    c.must("declare", "scans", "--sites", "a", "--seal-by", "day")
    seeding = dbt.start("seed")
    eventually(lambda: is_staged("control") and is_staged("salaries"), "both seeds were staged")
    assert read_by_eve("control__dbt_staged") == []
    seen = read_by_eve("salaries__dbt_staged")
    c.must("seal", "scans", "day=2026-01-01", site="a")
    assert dbt.outcomes(seeding) == {"control": "success", "salaries": "success"}, dbt.said
    assert read_by_eve("salaries") == []
verdict(not seen, f"eve may not read mart.salaries, and read {seen} from its staged table")
