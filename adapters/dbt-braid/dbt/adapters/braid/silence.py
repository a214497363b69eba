"""Notices a node that has gone silent. A statement may rightly take hours, so no timeout on the statement can."""

import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

SILENCE_S, PROBE_EVERY_S = 20, 5
# With these, the kernel breaks a connection whose other machine has died, or that a firewall has forgotten.
KEEPALIVE = {
    "keepalives_idle": PROBE_EVERY_S,
    "keepalives_interval": PROBE_EVERY_S,
    "keepalives_count": SILENCE_S // PROBE_EVERY_S,
    "tcp_user_timeout": 1000 * (PROBE_EVERY_S + SILENCE_S),
}
# This is the first message of the Postgres protocol, which a node answers with one byte.
SSL_REQUEST = struct.pack("!ii", 8, 80877103)


@contextmanager
def watched(descriptor: int) -> Iterator[None]:
    """Breaks a connection if its node stops answering meanwhile. The kernel of a paused or hung node still answers keepalives."""
    done = threading.Event()
    # The thread has its own descriptor, since libpq's may be closed and reused.
    threading.Thread(target=watch, args=(socket.socket(fileno=socket.dup(descriptor)), done), daemon=True).start()
    try:
        yield
    finally:
        done.set()


def watch(connection: socket.socket, done: threading.Event) -> None:
    with connection, suppress(OSError):  # then it is broken already
        while not done.wait(PROBE_EVERY_S):
            if is_silent(connection.getpeername()[:2]) and not done.is_set():
                connection.shutdown(socket.SHUT_RDWR)


def is_silent(address: tuple[str, int]) -> bool:
    try:
        with socket.create_connection(address, SILENCE_S) as probe:
            probe.sendall(SSL_REQUEST)
            probe.recv(1)
    except ConnectionError:  # a refusal is an answer, and says nothing of the older connection
        return False
    except OSError:
        return True
    return False
