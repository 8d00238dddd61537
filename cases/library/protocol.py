"""A client that speaks the protocol by hand."""

import os
import select
import socket
import ssl
import struct

from library.users import STRANGER


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def listed(items):
    return varint(len(items)) + b"".join(items)


class Raw:
    """One connection that speaks the protocol by hand. The numbers are places in the enums of `proto`."""

    TO_RANK, TO_CLIENT = b"\0", b"\1"
    HELLO, READY, QUERY, CHANGE, RENEW, HOLDING = b"\0", b"\3", b"\4", b"\5", b"\6", b"\x09"
    WELCOME, ANSWER, REPLY, CENSUS, TOKENS = b"\0", b"\3", b"\4", b"\x08", b"\x0b"
    LIST, EXTENTS, MAKE, WRITE, NAMES = b"\4", b"\x09", b"\0", b"\7", b"\x09"
    CALLER = varint(STRANGER) * 2 + b"\0\0\0"

    def __init__(self, cluster, credential, address):
        host, port = address.rsplit(":", 1)
        with socket.create_connection((host, port), 5) as probe:
            probe.sendall(b"rankfs\0\0\0")
            version = probe.recv(9)[6:8]
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols([f"rankfs/{version[0] - 10}"])
        context.load_cert_chain(
            cluster.folder / credential / "credentials/client.pem", cluster.folder / credential / "key.pem"
        )
        self.socket, self.came, self.goes, self.plain = (
            socket.create_connection((host, port), 5),
            ssl.MemoryBIO(),
            ssl.MemoryBIO(),
            b"",
        )
        self.tls = context.wrap_bio(self.came, self.goes)
        self.socket.sendall(b"rankfs" + version + b"\0")
        preamble = 9
        while True:
            try:
                self.tls.do_handshake()
                self.socket.sendall(self.goes.read())
                return
            except ssl.SSLWantReadError:
                self.socket.sendall(self.goes.read())
                came = self.read()
                self.came.write(came[preamble:])
                preamble = max(0, preamble - len(came))

    def read(self):
        if came := self.socket.recv(1 << 16):
            return came
        raise ConnectionResetError

    def send(self, *parts):
        message = b"".join(parts)
        self.tls.write(struct.pack("<I", len(message)) + message)
        self.socket.sendall(self.goes.read())

    def receive(self, patience):
        """None if nothing comes in time."""
        while len(self.plain) < 4 or len(self.plain) < 4 + struct.unpack_from("<I", self.plain)[0]:
            try:
                self.plain += self.tls.read(1 << 16) or self.read()
            except ssl.SSLWantReadError:
                if not select.select([self.socket], [], [], patience)[0]:
                    return None
                self.came.write(self.read())
        end = 4 + struct.unpack_from("<I", self.plain)[0]
        message, self.plain = self.plain[4:end], self.plain[end:]
        return message

    def hello(self, rank, epoch, resumes=None):
        self.name = (
            resumes.name if resumes else varint(int.from_bytes(os.urandom(16))) + varint(int.from_bytes(os.urandom(8)))
        )
        self.send(
            Raw.TO_RANK,
            Raw.HELLO,
            varint(rank),
            varint(epoch),
            self.name,
            b"\3raw",
            varint(epoch),
            bytes([not resumes]),
            varint(0),
        )

    def until(self, kind, patience=5):
        while (message := self.receive(patience)) and not message.startswith(Raw.TO_CLIENT + kind):
            pass
        return message and message[2:]

    @staticmethod
    def session(cluster, credential, rank=0, resumes=None):
        info = cluster.status()["ranks"][rank]
        raw = Raw(cluster, credential, info["address"])
        raw.hello(rank, info["epoch"], resumes)
        raw.send(Raw.TO_RANK, Raw.READY)
        assert raw.until(Raw.WELCOME) is not None, "no welcome"
        return raw

    def change(self, number, *change):
        self.send(Raw.TO_RANK, Raw.CHANGE, varint(number), b"\0\0", Raw.CALLER, *change, b"\0\0\0")

    def make(self, number, directory, name, is_directory=False):
        self.change(
            number,
            Raw.MAKE,
            varint(directory),
            b"\0",
            varint(len(name)),
            name,
            bytes([is_directory]),
            varint(0o755),
            b"\0\0",
        )

    def query(self, *query, token=None):
        """Returns the answer, and the tokens that came with it."""
        self.send(Raw.TO_RANK, Raw.QUERY, b"\0", Raw.CALLER[:-1], b"\1" + token if token else b"\0", *query, b"\0")
        tokens = b""
        while not (message := self.receive(5)).startswith(Raw.TO_CLIENT + Raw.ANSWER):
            tokens = message[3:] if message.startswith(Raw.TO_CLIENT + Raw.TOKENS) else tokens
        return message, tokens

    def write(self, number, ino, extents, superseded=()):
        """Places the extents in a file on rank 0."""
        room = varint(512) + varint(128 << 10)
        self.change(
            number,
            Raw.WRITE,
            varint(ino),
            b"\0",
            b"\0",
            listed(extents),
            b"\0\0\0\0\0",
            listed(superseded),
            b"\0\0\0\0",
            room,
        )

    def renew(self):
        self.send(Raw.TO_RANK, Raw.RENEW, b"\0\0\0")
