"""Resets the connection of the Python example's radio, which must report a lost link."""

import socket
import struct
from unittest.mock import Mock

from wallet import LINK, TcpRadio

with socket.create_server(("127.0.0.1", 0)) as listener:
    radio, wallet = TcpRadio(f"127.0.0.1:{listener.getsockname()[1]}"), Mock()
    with listener.accept()[0] as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
radio.read_frames(wallet)
wallet.report_link_down.assert_called_once_with(LINK)
radio.send_frame(LINK, b"frame")
radio.reset_links()
radio.write_frames(wallet)
