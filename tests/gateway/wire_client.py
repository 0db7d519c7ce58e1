"""A client that sends arbitrary messages of PostgreSQL's protocol."""

import socket
import struct

SYNC = b"S\0\0\0\4"


def encode_message(message_type, *fields):
    """A str becomes a NUL-terminated string."""
    body = b"".join(field.encode() + b"\0" if isinstance(field, str) else field for field in fields)
    return message_type + struct.pack("!i", len(body) + 4) + body


def encode_startup(version=3 << 16, **parameters):
    fields = [text for item in {"user": "analyst", **parameters}.items() for text in item]
    return encode_message(b"", struct.pack("!i", version), *fields, "")


def encode_parse(sql, name="", oids=()):
    return encode_message(b"P", name, sql, struct.pack(f"!H{len(oids)}I", len(oids), *oids))


def encode_bind(values=(), portal="", statement="", parameter_format=0):
    fields = [struct.pack("!i", len(value)) + value for value in values]
    return encode_message(
        b"B", portal, statement, struct.pack("!HHH", 1, parameter_format, len(values)), *fields, b"\0\0"
    )


def encode_execute(portal="", max_row_count=0):
    return encode_message(b"E", portal, struct.pack("!i", max_row_count))


def get_error_code(body):
    return next(field[1:].decode() for field in body.split(b"\0") if field.startswith(b"C"))


class WireClient:
    def __init__(self, gateway, logs_in=True):
        self.socket = socket.create_connection(("127.0.0.1", gateway.port), timeout=120)
        self.input = self.socket.makefile("rb")
        if logs_in:
            self.greeting = dict(self.exchange(encode_startup(), encode_message(b"p", gateway.token)))

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.input.close()
        self.socket.close()

    def exchange(self, *messages):
        """Returns the (type, body) of each answer up to ReadyForQuery or the end of the connection."""
        self.socket.sendall(b"".join(messages))
        answers = []
        while header := self.input.read(5):
            answers.append((chr(header[0]), self.input.read(struct.unpack("!i", header[1:])[0] - 4)))
            if answers[-1][0] == "Z" or answers[-1][1].startswith(b"SFATAL"):
                break
        return answers

    def summarize_exchange(self, *messages):
        """Returns the types of the answers, with the code of an error and the tag of a CommandComplete."""
        formats = {"E": lambda body: get_error_code(body), "C": lambda body: body[:-1].decode()}
        return [formats[kind](body) if kind in formats else kind for kind, body in self.exchange(*messages)]
