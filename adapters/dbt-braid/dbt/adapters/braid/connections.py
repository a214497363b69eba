import os
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Optional

import psycopg2
from dbt.adapters.contracts.connection import AdapterResponse, ConnectionState, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError

logger = AdapterLogger("braid")


@dataclass
class BraidCredentials(Credentials):
    """What is not set here comes from libpq's variables, which `braid env` sets."""

    database: str = "braid"
    schema: str = "public"
    host: Optional[str] = None
    port: Optional[int] = None
    password: Optional[str] = None
    sslmode: Optional[str] = None
    sslrootcert: Optional[str] = None
    time_zone: str = "UTC"
    # This builds models without waiting for late sites. It is off because they may then lack those sites' rows, so
    # turn it on only where that is better than a delay. The gain was not measured. See journal/late-sites.md.
    allow_partial: bool = False

    @property
    def type(self):
        return "braid"

    @property
    def unique_field(self):
        return self.host or os.environ.get("PGHOST", "")

    def _connection_keys(self):
        return ("host", "port", "database", "schema", "time_zone", "allow_partial")


class BraidConnectionManager(SQLConnectionManager):
    TYPE = "braid"

    @classmethod
    def open(cls, connection):
        if connection.state == ConnectionState.OPEN:
            return connection
        c = connection.credentials

        def connect():
            handle = psycopg2.connect(
                dbname=c.database, user="dbt", host=c.host, port=c.port, password=c.password, sslmode=c.sslmode, sslrootcert=c.sslrootcert,
                options=f"-c TimeZone={c.time_zone} -c braid.allow_partial={c.allow_partial}",
            )
            handle.autocommit = True
            handle.notices = Warnings()
            return handle

        return cls.retry_connection(
            connection, connect=connect, logger=logger, retry_limit=3, retryable_exceptions=[psycopg2.OperationalError]
        )

    @contextmanager
    def exception_handler(self, sql):
        try:
            yield
        except psycopg2.Error as error:
            raise DbtDatabaseError(str(error).strip()) from error

    def cancel(self, connection):
        connection.handle.cancel()

    @classmethod
    def get_response(cls, cursor):
        return AdapterResponse(_message=cursor.statusmessage or "", rows_affected=cursor.rowcount)

    @classmethod
    def data_type_code_to_name(cls, type_code):
        known = psycopg2.extensions.string_types.get(type_code)
        return known.name if known else str(type_code)

    # Each statement takes effect by itself.

    def begin(self):
        pass

    def commit(self):
        pass


class Warnings:
    """Stands in for psycopg2's list of notices, so that dbt's user hears of late sites and partial tables."""

    def append(self, notice):
        logger.warning(notice.strip())
