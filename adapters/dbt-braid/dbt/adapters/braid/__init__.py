"""dbt's adapter for braid, over the Postgres protocol.

dbt-postgres swaps a model in by two renames in a transaction. Braid has no transactions, but it can
replace a table in one statement, so this adapter does that, and never sends BEGIN itself.
"""

from dbt.adapters.base import AdapterPlugin
from dbt.adapters.braid.adapter import BraidAdapter
from dbt.adapters.braid.connections import BraidCredentials
from dbt.include import braid

Plugin = AdapterPlugin(adapter=BraidAdapter, credentials=BraidCredentials, include_path=braid.PACKAGE_PATH)
