"""Mutual TLS, with the files that `tessel.net.certificates` makes.

The members' are in a folder. An admitted account has one file, which is all three of them.
"""

import ssl
from pathlib import Path

AUTHORITY, CERTIFICATE, KEY = "authority.pem", "member.pem", "member.key"


def client_context(folder: Path) -> ssl.SSLContext:
    return _context(ssl.PROTOCOL_TLS_CLIENT, folder)


def server_context(folder: Path) -> ssl.SSLContext:
    return _context(ssl.PROTOCOL_TLS_SERVER, folder)


def _context(protocol: "ssl._SSLMethod", folder: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    # The cluster's own authority signs for members alone, so the host name would add nothing,
    # and nodes can join from machines that were unknown when the keys were made.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    authority, certificate, key = (
        folder if folder.is_file() else folder / name for name in (AUTHORITY, CERTIFICATE, KEY)
    )
    context.load_verify_locations(authority)
    context.load_cert_chain(certificate, key)
    return context
