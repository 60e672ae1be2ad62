"""Makes a cluster's certificate authority, and the one certificate that its members share."""

import datetime
import ipaddress
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tessel.net.tls import AUTHORITY, CERTIFICATE, KEY
from tessel.system.durable import write_durably

# Valid at any date: a wrong clock or an expiry must not stop a cluster.
_VALID_FROM, _VALID_UNTIL = datetime.datetime(2000, 1, 1), datetime.datetime(9999, 12, 31)
_AUTHORITY_NAME = "Tessel cluster authority"


def make_certificates(folder: Path, hosts: list[str]) -> None:
    """Fill `folder`. `hosts` are those of the heads, since etcd insists on checking names.

    The authority's key is not kept, so nothing more can ever be signed with it.
    """
    authority_key, member_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    authority = _draft(_AUTHORITY_NAME, authority_key).add_extension(
        x509.BasicConstraints(ca=True, path_length=0), critical=True
    )
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    member = (
        _draft("Tessel member", member_key)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        .add_extension(x509.SubjectAlternativeName(map(_host_name, set(hosts))), critical=False)
    )
    folder.mkdir(mode=0o700, exist_ok=True)
    for name, draft in (AUTHORITY, authority), (CERTIFICATE, member):
        signed = draft.sign(authority_key, hashes.SHA256())
        write_durably(folder / name, signed.public_bytes(Encoding.PEM))
    write_durably(folder / KEY, _secret(member_key))


def make_lone_certificate(holder: str) -> str:
    """Return a certificate that is its own authority, and its key. No member or etcd accepts it."""
    key, name = ec.generate_private_key(ec.SECP256R1()), f"Tessel account {holder}"
    signed = _draft(name, key, issuer=name).sign(key, hashes.SHA256())
    return (signed.public_bytes(Encoding.PEM) + _secret(key)).decode()


def _secret(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def _draft(
    subject: str, key: ec.EllipticCurvePrivateKey, issuer: str = _AUTHORITY_NAME
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=_name(issuer),
        subject_name=_name(subject),
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=_VALID_FROM,
        not_valid_after=_VALID_UNTIL,
    )


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
