"""A model's contract, priority and deadline, and what it says while it waits."""

import json
import os
import socket
import subprocess
import threading
import time

import pytest
from dbt.adapters.braid import connections
from dbt.adapters.factory import get_adapter_by_type
from dbt.tests.util import run_dbt

CONTRACT = """
models:
  - name: {name}
    config: {{materialized: {kind}, on_schema_change: fail, contract: {{enforced: true}}}}
    constraints: [{{type: check, expression: "kg < 100 or port = 'kiel'"}}]
    columns:
      - {{name: port, data_type: string, constraints: [{{type: primary_key, warn_unenforced: false}}]}}
      - {{name: kg, data_type: int}}
"""


class TestContracts:
    @pytest.fixture(scope="class")
    def models(self):
        kinds = {"whole": "table", "growing": "incremental"}
        return {name + ".sql": "select {{ var('row') }}" for name in kinds} | {name + ".yml": CONTRACT.format(name=name, kind=kind) for name, kind in kinds.items()}

    def test_no_row_that_breaks_one_is_published(self, project):
        run_dbt(["run", "--vars", json.dumps({"row": "null::int as KG, 'riga' as port"})])
        for row, complaint in {
            "1.5 as kg, 'riga' as port": "kg is DECIMAL(2,1) in the query, and INTEGER in the contract",
            "1 as kg, 'riga' as town": "port is missing from the query; town is missing from the contract",
            "1 as kg, null::text as port": 'breaks the constraint "port" is not null',
            "100 as kg, 'riga' as port": "breaks the constraint kg < 100",
        }.items():
            failures = run_dbt(["run", "--vars", json.dumps({"row": row})], expect_pass=False)
            assert [complaint in failure.message for failure in failures] == [True, True], [failure.message for failure in failures]
        for name in "whole", "growing":
            assert project.run_sql(f"from {project.test_schema}.{name}", fetch="all") == [("riga", None)]


def braid(*words):
    return subprocess.check_output([os.environ["BRAID"], *words], text=True)


class TestAWaitingModel:
    @pytest.fixture(scope="class")
    def models(self):
        return {"urgent.sql": "{{ config(materialized='table', priority=7, deadline='3h') }} select sum(kg) as kg from public.awaited"}

    def test_it_says_why_while_it_waits(self, project, monkeypatch, tmp_path):
        (tmp_path / "day=2027-01-04").mkdir()
        (tmp_path / "day=2027-01-04/0.csv").write_text("kg\n1\n")
        braid("load", "awaited", str(tmp_path))
        braid("declare", "awaited", "--sites", "a", "--seal-by", "day")
        told = threading.Event()

        def seal_when_told(_, notice):
            if "has not sealed day=2027-01-04" in notice and not told.is_set():
                told.set()
                braid("seal", "awaited", "day=2027-01-04")

        monkeypatch.setattr(connections.Warnings, "append", seal_when_told)
        run_dbt(["run"])
        (job,) = [job for job in map(json.loads, braid("jobs", "--json").splitlines()) if job["table"].endswith(".urgent")]
        assert told.is_set() and job["priority"] == 7 and job["deadline"]


class TestAModelThatWaitsForItsNode:
    @pytest.fixture(scope="class")
    def models(self):
        return {"late.sql": "{{ config(materialized='table') }} select sum(kg) as kg from public.unsealed"}

    def test_sends_its_statement_anew_if_the_node_took_it_for_gone(self, project, monkeypatch, tmp_path):
        (tmp_path / "day=2027-01-04").mkdir()
        (tmp_path / "day=2027-01-04/0.csv").write_text("kg\n1\n")
        braid("load", "unsealed", str(tmp_path))
        braid("declare", "unsealed", "--sites", "a", "--seal-by", "day")

        def states():
            return [job["state"] for job in map(json.loads, braid("jobs", "--json").splitlines()) if job["table"].endswith(".late")]

        def hang_up_and_seal(_, notice):
            if "has not sealed" in notice and states() == ["waiting"]:
                handle = get_adapter_by_type("braid").connections.get_thread_connection().handle
                with socket.socket(fileno=socket.dup(handle.fileno())) as wire:
                    wire.shutdown(socket.SHUT_RDWR)
                deadline = time.monotonic() + 120
                while states() != ["cancelled"] and time.monotonic() < deadline:
                    time.sleep(0.1)
                braid("seal", "unsealed", "day=2027-01-04")

        monkeypatch.setattr(connections.Warnings, "append", hang_up_and_seal)
        run_dbt(["run"])
        assert sorted(states()) == ["cancelled", "finished"]
