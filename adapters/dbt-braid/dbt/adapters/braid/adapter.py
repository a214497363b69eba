from dbt.adapters.base import available
from dbt.adapters.braid.connections import BraidConnectionManager
from dbt.adapters.sql import SQLAdapter


class BraidAdapter(SQLAdapter):
    ConnectionManager = BraidConnectionManager

    @classmethod
    def date_function(cls):
        return "now()"

    @classmethod
    def convert_integer_type(cls, agate_table, col_idx):
        return "bigint"

    @available
    def seed_query(self, seed, column_types):
        """Gives a query for a seed's rows, since braid has no INSERT."""
        names = [self.quote(name.replace('"', '""')) for name in seed.column_names]
        types = [column_types.get(name) or self.convert_type(seed, i) for i, name in enumerate(seed.column_names)]
        columns = ", ".join(f"cast({name} as {type_}) as {name}" for name, type_ in zip(names, types))
        rows = ",\n".join("(" + ", ".join(map(literal, row)) + ")" for row in seed.rows or [[None] * len(names)])
        return f"select {columns} from (values\n{rows}\n) as seed({', '.join(names)})" + ("" if seed.rows else " where false")


def literal(value):
    """Every value is written as text, so that only the column's cast decides how it is read."""
    return "null" if value is None else "'" + str(value).replace("'", "''") + "'"
