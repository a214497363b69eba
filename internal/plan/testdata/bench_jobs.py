"""Prints the benchmarks' tables and jobs as JSON, at a tiny scale, for TestBenchmarkJobsAreSplit."""
import json
import sys
import types

sys.dont_write_bytecode = True
sys.modules["yaml"] = types.ModuleType("yaml")  # only writing a scenario needs it
sys.path.insert(0, "../../bench")
import make
import strangers

SCALE = 1e-4


def describe(name, scenario, build):
    build(scenario)
    selects = {}
    for path, select in scenario.files:
        selects.setdefault(path.split("/")[2], []).append(f"({select})")
    script = scenario.macros + "".join(f"CREATE TABLE {t} AS {' UNION ALL '.join(parts)};" for t, parts in selects.items())
    # A night has many jobs of each kind, which differ only in their constants.
    return {"Name": name, "Script": script, "Jobs": {job.rstrip("-0123456789"): query for job, query, *_ in scenario.jobs}}


def shop(s):
    strangers.tables_and_jobs(s)
    s.files.append(("data/shop0/returns/", f"SELECT {strangers.RETURNS}, DATE '2027-01-01' + (range % 3)::INT AS day FROM range(100)"))


json.dump([describe("night", make.Scenario(1, SCALE, 1), make.night), describe("skew", make.Scenario(1, SCALE, 1), make.skew),
           describe("strangers", strangers.Strangers(1, SCALE * 10, 1), shop)], sys.stdout)
