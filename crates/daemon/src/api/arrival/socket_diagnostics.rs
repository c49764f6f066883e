//! Reads a connection's `tcp_info` through `sock_diag(7)`. `getsockopt` would need unsafe code.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use meshpay_runtime::clock::get_system_time;
use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, send, socket,
};
use tokio::net::{TcpListener, TcpStream};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_INFO: u16 = 2;
/// The size of `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_SIZE: u32 = 16 + 56;
/// The size of `nlmsghdr` and `inet_diag_msg`.
const ATTRIBUTES_OFFSET: usize = 16 + 72;
/// The offsets of `tcpi_last_data_sent` and `tcpi_last_data_recv` in `tcp_info`.
const SENT_AGE_OFFSET: usize = 44;
const RECEIVED_AGE_OFFSET: usize = 52;

/// Returns when `stream` last received data, in milliseconds since the Unix epoch. The result is
/// late by the time that the system has spent in suspend since.
pub(super) fn query_last_data_time(stream: &TcpStream) -> Option<u64> {
    let ends = [stream.local_addr().ok()?, stream.peer_addr().ok()?];
    let age = query_age(ends, RECEIVED_AGE_OFFSET)?;
    Some(get_system_time().checked_sub(age)?.as_millis() as u64)
}

/// Returns how long ago the connection of `stream`, on which nothing was sent yet, was made. The
/// result omits time in suspend.
pub(super) fn query_connection_age(stream: &TcpStream) -> Option<Duration> {
    query_age([stream.local_addr().ok()?, stream.peer_addr().ok()?], SENT_AGE_OFFSET)
}

/// Whether the system answers these queries for the connections of `listener`.
pub(super) fn is_supported(listener: &TcpListener) -> bool {
    listener.local_addr().is_ok_and(|address| {
        let any_ip = match address {
            SocketAddr::V4(_) => IpAddr::from([0; 4]),
            SocketAddr::V6(_) => IpAddr::from([0; 16]),
        };
        query_age([address, (any_ip, 0).into()], SENT_AGE_OFFSET).is_some()
    })
}

/// Returns the time at `field_offset` in the `tcp_info` of the socket with the local and remote `ends`.
fn query_age(ends: [SocketAddr; 2], field_offset: usize) -> Option<Duration> {
    let request = encode_request(ends);
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let netlink =
        socket(AddressFamily::Netlink, SockType::Raw, flags, SockProtocol::NetlinkSockDiag).ok()?;
    // The kernel queues its reply before `send` returns.
    send(netlink.as_raw_fd(), &request, MsgFlags::empty()).ok()?;
    let mut reply = [0; 2048];
    let reply_size = recv(netlink.as_raw_fd(), &mut reply, MsgFlags::empty()).ok()?;
    Some(Duration::from_millis(decode_field(&reply[..reply_size], field_offset)?.into()))
}

/// Encodes the query for the connection with the local and the remote address in `ends`.
fn encode_request(ends: [SocketAddr; 2]) -> Vec<u8> {
    let family = if ends[0].is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let mut request = Vec::from(REQUEST_SIZE.to_ne_bytes());
    request.extend(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request.extend((libc::NLM_F_REQUEST as u16).to_ne_bytes());
    request.extend([0; 8]); // nlmsg_seq, nlmsg_pid
    request.extend([family as u8, libc::IPPROTO_TCP as u8, 1 << (INET_DIAG_INFO - 1), 0]);
    request.extend([u8::MAX; 4]); // idiag_states
    request.extend(ends.iter().flat_map(|end| end.port().to_be_bytes()));
    for end in ends {
        match end.ip() {
            IpAddr::V4(ip) => request.extend(ip.octets().into_iter().chain([0; 12])),
            IpAddr::V6(ip) => request.extend(ip.octets()),
        }
    }
    request.extend([0; 4]); // idiag_if
    request.extend([u8::MAX; 8]); // INET_DIAG_NOCOOKIE
    request
}

/// Returns the field at `field_offset` of the `tcp_info` in `reply`, or `None` for an error reply.
fn decode_field(reply: &[u8], field_offset: usize) -> Option<u32> {
    let read_u16 = |offset: usize| Some(u16::from_ne_bytes(*reply.get(offset..)?.first_chunk()?));
    if read_u16(4)? != SOCK_DIAG_BY_FAMILY {
        return None;
    }
    // Each attribute starts with its size and its type.
    let mut offset = ATTRIBUTES_OFFSET;
    while read_u16(offset + 2)? != INET_DIAG_INFO {
        offset += usize::from(read_u16(offset)?).max(4).next_multiple_of(4);
    }
    Some(u32::from_ne_bytes(*reply.get(offset + 4 + field_offset..)?.first_chunk()?))
}
