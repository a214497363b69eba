"""Runs dbt's own adapter tests against the cluster that `braid env` names. TestDbtsOwnAdapterTests starts one."""

import pytest

pytest_plugins = ["dbt.tests.fixtures.project"]


@pytest.fixture(scope="class")
def dbt_profile_target():
    return {"type": "braid", "threads": 4}
