"""A statement's connection is broken if its node says nothing, and only then."""

import socket

import pytest
from dbt.adapters.braid import silence


@pytest.fixture
def ends(monkeypatch):
    monkeypatch.setattr(silence, "PROBE_EVERY_S", 0.01)
    with socket.create_server(("127.0.0.1", 0)) as node, socket.create_connection(node.getsockname(), 120) as client, node.accept()[0] as session:
        node.settimeout(120)
        yield node, client, session


def test_a_paused_node_loses_the_connection(ends, monkeypatch):
    monkeypatch.setattr(silence, "SILENCE_S", 0.1)
    _, client, _ = ends
    with silence.watched(client.fileno()):
        assert client.recv(1) == b""


def test_a_node_that_answers_may_take_its_time(ends):
    node, client, session = ends
    with silence.watched(client.fileno()):
        for _ in range(3):
            with node.accept()[0] as probe:
                assert probe.recv(8) == silence.SSL_REQUEST
                probe.sendall(b"S")
        session.sendall(b"Z")
        assert client.recv(1) == b"Z"
