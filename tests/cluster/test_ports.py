"""Ports that are chosen for heads some time before the heads listen on them."""

import socket

import pytest

from tessel.launch import network
from tessel.net.cluster import LOOPBACK
from tessel.system.errors import ClusterError


def test_a_chosen_port_is_not_chosen_again_though_a_server_can_take_it(monkeypatch):
    [port] = network.lasting_ports(1, LOOPBACK)
    monkeypatch.setattr(network, "_LASTING_PORTS", [port] * 1000)
    with pytest.raises(ClusterError, match="no free ports"):
        network.lasting_ports(1, LOOPBACK)
    socket.create_server((LOOPBACK, port)).close()
