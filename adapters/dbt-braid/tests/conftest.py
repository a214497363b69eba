"""Runs dbt's own adapter tests against the cluster that `braid env` names. TestDbtsOwnAdapterTests starts one."""

from contextlib import closing

import pytest
from dbt.adapters.braid import BraidAdapter, connections

pytest_plugins = ["dbt.tests.fixtures.project"]


@pytest.fixture(scope="class")
def dbt_profile_target():
    return {"type": "braid", "threads": 4}


@pytest.fixture
def others(monkeypatch):
    """Has another client send a statement just before each of dbt's that has some words. They are given with what it sends."""
    planned, send = {}, BraidAdapter.execute

    def execute(adapter, sql, *args, **kwargs):
        for words, statement in planned.items():
            if words in sql:
                with closing(connections.connect(adapter.config.credentials)) as other:
                    other.cursor().execute(statement)
        return send(adapter, sql, *args, **kwargs)

    monkeypatch.setattr(BraidAdapter, "execute", execute)
    return planned
