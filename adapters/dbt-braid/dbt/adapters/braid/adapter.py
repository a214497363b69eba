from dbt.adapters.base import available
from dbt.adapters.braid.connections import BraidConnectionManager, logger
from dbt.adapters.sql import SQLAdapter
from dbt_common.exceptions import DbtRuntimeError


class BraidAdapter(SQLAdapter):
    ConnectionManager = BraidConnectionManager

    @classmethod
    def date_function(cls):
        return "now()"

    @classmethod
    def convert_integer_type(cls, agate_table, col_idx):
        return "bigint"

    @available
    def undo_on_failure(self, statements, caller):
        """Runs the body of a call block, and the statements if that fails. Jinja cannot catch an error."""
        try:
            return caller()
        except Exception:
            self._undo(list(statements))
            raise

    def _undo(self, statements):
        try:
            # The failure may have been the connection's, or its node's.
            connection = self.connections.get_thread_connection()
            self.connections.open(self.connections.close(connection))
            while statements:
                self.execute(statements[0])
                del statements[0]
        except DbtRuntimeError as error:
            logger.error(f"a failed model could not be put back ({error}); run it again, or undo it with: {'; '.join(map(str.strip, statements))}")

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
