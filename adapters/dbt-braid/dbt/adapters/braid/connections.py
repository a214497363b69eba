import itertools
import os
import selectors
import threading
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Optional
from urllib.parse import quote

import psycopg2
from dbt.adapters.contracts.connection import AdapterResponse, ConnectionState, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError

from dbt.adapters.braid import hooks
from dbt.adapters.braid.hooks import MUST_BE_STAGED, PUT_OFF, Model
from dbt.adapters.braid.silence import KEEPALIVE, SILENCE_S, watched

logger = AdapterLogger("braid")

# These make at least five minutes, in which a node can restart.
MOST_RESENDS, RESEND_PAUSE_S = 150, 2
# A node gives this code if it cannot reach the rest of the cluster.
UNAVAILABLE = "58000"
# This is the end of a job that a node has cancelled under braid.cancel_on_disconnect.
ABANDONED = "is cancelled: its client had gone"
NOTHING = "select 1"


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

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.cancelled = threading.Event()
        self.local = threading.local()

    @classmethod
    def open(cls, connection):
        if connection.state == ConnectionState.OPEN:
            return connection
        return cls.retry_connection(
            connection, connect=lambda: connect(connection.credentials), logger=logger, retry_limit=3, retryable_exceptions=[psycopg2.OperationalError]
        )

    @property
    def model(self) -> Model | None:
        """The model whose hooks this thread is running."""
        return getattr(self.local, "model", None)

    @contextmanager
    def running_hooks_of(self, model: Model | None) -> Iterator[None]:
        outer, self.local.model = self.model, model
        try:
            yield
        finally:
            self.local.model = outer

    def stage_if_hidden(self) -> None:
        if (model := self.model) and model.stage and model.state == "hidden":
            with self.running_hooks_of(None):
                model.stage()
            model.state = "staged"

    def add_query(self, sql, *args, **kwargs):
        if not (model := self.model) or model.state == "frozen":
            return self._send(sql, *args, **kwargs)
        # SET LOCAL ends with its message, so each later statement is sent with it, and with any SET that may override it.
        statements, carried = hooks.statements(sql) or [NOTHING], []
        for i, statement in enumerate(statements):
            code, is_alone = hooks.code_of(statement), not in_transaction(self.get_thread_connection().handle)
            self._publish_before(model, statements[i:] if hooks.BEGINS.match(code) else [statement])
            result = self._send_for(model, "\n;".join([*carried, statement]) if is_alone else statement, *args, **kwargs)
            if not is_alone or hooks.ENDS_SETTINGS.match(code):
                carried = []
            elif (hooks.SETS if carried else hooks.SETS_LOCALLY).match(code):
                carried.append(statement)
        self._publish_before(model, [])
        return result

    def _publish_before(self, model: Model, statements: list[str]) -> None:
        """Once a hook has changed a source, a retry could not compute the new rows again, so no failure may discard them.
        A transaction that an earlier hook has begun would hold the publication too, which therefore follows its end."""
        if not model.publish or model.state == "published":
            return
        model.is_due |= any(model.is_source(name) for statement in statements for name in hooks.targets(statement))
        if model.is_due and not in_transaction(self.get_thread_connection().handle):
            with self.running_hooks_of(None):
                model.publish()
                model.state = "published"
                while model.put_off:
                    self._send(model.put_off.pop(0))

    def _send_for(self, model: Model, sql: str, *args: Any, **kwargs: Any) -> Any:
        try:
            return self._send(sql, *args, **kwargs)
        except DbtDatabaseError as error:
            if PUT_OFF in error.msg:
                model.put_off.append(sql)
                return self._send(NOTHING)
            if MUST_BE_STAGED not in error.msg or model.state != "hidden" or not model.stage:
                raise
        self.stage_if_hidden()
        return self._send_for(model, sql, *args, **kwargs)

    def _send(self, sql: str, *args: Any, **kwargs: Any) -> Any:
        """Sends the SQL again if its answer is lost. A statement outlives its node, so a model that gave up would
        replace its table later all the same, and without its hooks. With the id, a repeat waits for the first try's job."""
        connection = self.get_thread_connection()
        resend_id, settings = str(uuid.uuid4()), connection.handle.settings
        # The statements that a hook's transaction holds go with its session, and this one alone would be a part of it.
        may_resend, model = not in_transaction(connection.handle), self.model.setting() if self.model else ""
        for attempt in range(MOST_RESENDS + 1):
            try:
                with self.exception_handler(sql):
                    if attempt or connection.handle.closed:
                        reconnect(connection, settings)
                    with watched(connection.handle.fileno()):
                        connection.handle.cursor().execute("set braid.resend_id = %s; set braid.model = %s", [resend_id, model])
                        result = super().add_query(f"{self.signature()} {sql}", *args, **kwargs)
                        # They are read now, since the node may be gone when the next statement needs them.
                        connection.handle.settings = settings_of(connection.handle)
                return result
            except DbtDatabaseError as error:
                if attempt and ABANDONED in error.msg:  # the first node took the lost connection for dbt's end
                    resend_id = str(uuid.uuid4())
                elif not connection.handle.closed and getattr(error.__cause__, "pgcode", None) != UNAVAILABLE:
                    raise
                if not attempt and may_resend:
                    logger.warning(f"{connection.name} has lost its node, and is trying again: {error.msg}")
                if attempt == MOST_RESENDS or not may_resend or self.cancelled.wait(RESEND_PAUSE_S):
                    raise DbtDatabaseError(
                        f"{error.msg}\nIt is not known whether the statement has taken effect, or will; look for it in `braid jobs`, and run the model again"
                    ) from error

    def signature(self) -> str:
        """A comment that names the model in the history of jobs."""
        return f"/* dbt {quote(str(self.get_thread_connection().name), safe='')} */"

    def end_session(self):
        """Gives the next statement a new session, with the profile's settings."""
        handle = self.get_thread_connection().handle
        handle.close()
        handle.settings = frozenset()

    @contextmanager
    def exception_handler(self, sql):
        try:
            yield
        except psycopg2.Error as error:
            raise DbtDatabaseError(str(error).strip()) from error

    def cancel(self, connection):
        if not connection.handle.closed:
            connection.handle.cancel()

    def cancel_open(self):
        self.cancelled.set()
        return super().cancel_open()

    @classmethod
    def get_response(cls, cursor):
        return AdapterResponse(_message=cursor.statusmessage or "", rows_affected=cursor.rowcount)

    @classmethod
    def data_type_code_to_name(cls, type_code):
        known = psycopg2.extensions.string_types.get(type_code)
        return known.name if known else str(type_code)

    def begin(self):
        """Each statement takes effect by itself."""

    def commit(self):
        """Ends a transaction that a hook or a header has begun. The node holds its statements until then."""
        connection = self.get_thread_connection()
        if connection.state == ConnectionState.OPEN and in_transaction(connection.handle):
            self._send("commit")


class Session(psycopg2.extensions.connection):
    # These are the settings that its last statement left.
    settings = frozenset()
    is_ready = False


def in_transaction(handle: Session) -> bool:
    return not handle.closed and handle.get_transaction_status() != psycopg2.extensions.TRANSACTION_STATUS_IDLE


def wait(handle: Session) -> None:
    """Waits for the node in libpq's place. psycopg2 then passes each notice on as it comes, so a model says why it waits while it does."""
    limit = None if getattr(handle, "is_ready", True) else float(os.environ.get("PGCONNECT_TIMEOUT", SILENCE_S)) or None
    while (state := handle.poll()) != psycopg2.extensions.POLL_OK:
        with selectors.DefaultSelector() as selector:
            selector.register(handle.fileno(), selectors.EVENT_READ if state == psycopg2.extensions.POLL_READ else selectors.EVENT_WRITE)
            if not selector.select(limit):
                raise psycopg2.OperationalError(f"the node did not answer within {limit} s")


psycopg2.extensions.set_wait_callback(wait)


def connect(c):
    """Tries each node in turn, since libpq gives up on a silent one only if it does the waiting."""
    hosts = (c.host or os.environ.get("PGHOST", "")).split(",")
    ports = str(c.port or os.environ.get("PGPORT", "")).split(",")
    failures = []
    for host, port in zip(hosts, itertools.cycle(ports)):
        try:
            handle = psycopg2.connect(
                dbname=c.database, user="dbt", host=host, port=port, password=c.password, sslmode=c.sslmode, sslrootcert=c.sslrootcert,
                options=f"-c TimeZone={c.time_zone} -c braid.allow_partial={c.allow_partial} -c braid.cancel_on_disconnect=on",
                connection_factory=Session, **KEEPALIVE,
            )
        except psycopg2.OperationalError as error:
            failures.append(f"{host}:{port}: {str(error).strip()}")
            continue
        handle.autocommit, handle.notices, handle.is_ready = True, Warnings(), True
        return handle
    raise psycopg2.OperationalError("\n".join(failures))


def reconnect(connection, settings):
    """Gives a connection a new session with the old one's settings, which a hook may have changed."""
    connection.handle.close()
    handle = connect(connection.credentials)
    with watched(handle.fileno()), handle.cursor() as cursor:
        for name, value in settings - settings_of(handle):
            cursor.execute(f"set {name} = %s", [value])
    connection.handle, handle.settings = handle, settings


def settings_of(handle):
    with handle.cursor() as cursor:
        cursor.execute("show all")
        return set(cursor.fetchall())


class Warnings:
    """Stands in for psycopg2's list of notices, so that dbt's user hears of late sites and partial tables."""

    def append(self, notice):
        logger.warning(notice.strip())
