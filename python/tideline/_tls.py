"""The TLS files of a client, and its check for revoked servers."""

import contextlib
import re
import ssl
from pathlib import Path
from typing import NamedTuple

import grpc

from ._connection import list_server_certificates
from ._options import TlsOptions


class RevokedServerError(Exception):
    pass


class Credentials(NamedTuple):
    channel_credentials: grpc.ChannelCredentials
    revoked_serials: frozenset[int]
    # Describes a malformed revocation, which could mean any server.
    revocation_error: str = ""


class TlsFiles:
    def __init__(self, tls: TlsOptions) -> None:
        self._paths = [Path(path).absolute() for path in (tls.ca_file, tls.key_file, tls.certificate_file)]
        self._contents: list[bytes] = []
        self._credentials: Credentials
        self._load_files()
        if self._credentials.revocation_error:
            raise ValueError(self._credentials.revocation_error)

    def reload_credentials(self) -> Credentials:
        """Return the previous credentials while the files are unusable, as in the middle of a renewal."""
        try:
            self._load_files()
        except (OSError, ValueError):
            with contextlib.suppress(OSError):
                self._add_revocations()
        return self._credentials

    def _add_revocations(self) -> None:
        serials, error = _parse_revocations(self._paths[0], self._paths[0].read_bytes())
        serials |= self._credentials.revoked_serials
        self._credentials = Credentials(self._credentials.channel_credentials, serials, error)
        self._contents = []

    def _load_files(self) -> None:
        contents = [path.read_bytes() for path in self._paths]
        if contents == self._contents:
            return
        ca_path, key_path, certificate_path = self._paths
        # Without root certificates, gRPC would trust those of the system.
        if not all(contents):
            raise ValueError(f"TLS file '{self._paths[contents.index(b'')]}' is empty")
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(certificate_path, key_path, password="")
        except ssl.SSLError:
            message = f"TLS files '{certificate_path}' and '{key_path}' are not a certificate and its key"
            raise ValueError(message) from None
        serials, error = _parse_revocations(ca_path, contents[0])
        self._credentials = Credentials(grpc.ssl_channel_credentials(*contents), serials, error)
        self._contents = contents


def _parse_revocations(ca_path: Path, content: bytes) -> tuple[frozenset[int], str]:
    """Return the revoked serial numbers, and the description of a malformed revocation or ""."""
    serials, error = set(), ""
    for line in re.findall(".*revoked_.*", content.decode("latin-1")):
        if match := re.fullmatch(r"revoked_serial=([0-9A-Fa-f]+)", "".join(line.split())):
            serials.add(int(match[1], 16))
        else:
            error = f"TLS file '{ca_path}' has {line!r}; expected revoked_serial=HEX"
    return frozenset(serials), error


def _split_der_element(data: bytes) -> tuple[bytes, bytes]:
    """Return the content of the first element in `data`, and what follows that element."""
    start = 2 + (data[1] & 0x7F if data[1] & 0x80 else 0)
    end = start + (int.from_bytes(data[2:start]) if data[1] & 0x80 else data[1])
    return data[start:end], data[end:]


def _parse_serial_number(certificate_text: str) -> int:
    certificate, _ = _split_der_element(ssl.PEM_cert_to_DER_cert(certificate_text))
    fields, _ = _split_der_element(certificate)
    # An optional version precedes the serial number (RFC 5280, section 4.1).
    if fields[0] == 0xA0:
        _, fields = _split_der_element(fields)
    return int.from_bytes(_split_der_element(fields)[0])


class Peer(NamedTuple):
    """The server at the other end of a channel."""

    # No other channel has it.
    target: str
    revoked_serials: frozenset[int] = frozenset()
    revocation_error: str = ""

    def find_certificate_error(self) -> str | None:
        """Call it after the server's first response."""
        if self.revocation_error:
            return self.revocation_error
        if not self.revoked_serials:
            return None
        serials = set(map(_parse_serial_number, list_server_certificates(self.target)))
        if matches := serials & self.revoked_serials:
            return f"the server's certificate {min(matches):X} is revoked"
        return None if serials else "the connection ended before its certificate was checked"

    def check_certificate(self) -> None:
        if message := self.find_certificate_error():
            raise RevokedServerError(message)
