//! A UDP socket that outlasts what phones do to it: iOS invalidates sockets in the background, and
//! Android routes local IPv4 addresses to the cellular network.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Instant;

use super::route::find_route_interface;

const REBIND_DELAY: Duration = Duration::from_millis(250);

/// The ports of the sockets that this process has dropped. A forked process may hold a copy of each.
static RELEASED_PORTS: Mutex<BTreeSet<u16>> = Mutex::new(BTreeSet::new());

/// An IPv4 network that an interface of this device is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subnet {
    pub address: Ipv4Addr,
    pub netmask: Ipv4Addr,
    pub interface_index: u32,
    /// Whether the routing table sends this network's datagrams through that interface.
    pub is_routed: bool,
}

impl Subnet {
    /// Describes the network of the own `address`.
    pub fn inspect_route(address: Ipv4Addr, netmask: Ipv4Addr, interface_index: u32) -> Self {
        // The adjacent address that is neither that of the network nor its broadcast address.
        let is_first_host = address.to_bits() & !netmask.to_bits() <= 1;
        let adjacent = address.to_bits().wrapping_add_signed(if is_first_host { 1 } else { -1 });
        let is_routed =
            find_route_interface(Ipv4Addr::from_bits(adjacent)) == Some(interface_index);
        Self { address, netmask, interface_index, is_routed }
    }
}

/// Whether `error` concerns the socket itself, and not one datagram or destination.
pub(super) fn is_socket_invalid(error: &io::Error) -> bool {
    use rustix::io::Errno;
    Errno::from_io_error(error).is_some_and(|errno| {
        [Errno::BADF, Errno::CONNABORTED, Errno::NOTCONN, Errno::NOTSOCK, Errno::PIPE]
            .contains(&errno)
    })
}

pub(crate) struct DatagramSocket {
    /// With the port that was bound first.
    address: SocketAddr,
    state: State,
    subnets: Vec<Subnet>,
}

enum State {
    /// Registered for reading only. With write interest, every send causes another wake-up.
    Bound {
        socket: AsyncFd<UdpSocket>,
        is_ipv6: bool,
    },
    Closed {
        rebind_at: Instant,
    },
    /// Keeps the port, but is not registered, so that no datagram wakes the process.
    Parked(UdpSocket),
}

/// The size that is requested for each buffer: a few datagrams for each of a kiosk's links.
const BUFFER_BYTES: usize = 2 << 20;
/// What the kernel charges to a buffer for a full datagram.
const DATAGRAM_CHARGE_BYTES: usize = 2304;

/// Returns a warning if a receive buffer of `size_bytes` cannot hold one datagram of each link.
fn describe_small_buffer(size_bytes: usize, link_count: usize) -> Option<String> {
    let datagram_count = size_bytes / DATAGRAM_CHARGE_BYTES;
    (size_bytes < BUFFER_BYTES && datagram_count < link_count).then(|| {
        format!(
            "The system limits the UDP receive buffer to {datagram_count} datagrams, but this node \
             has {link_count} links, so bursts are lost and payments are slower. On Linux, run \
             `sysctl net.core.rmem_max={BUFFER_BYTES}` and restart the node."
        )
    })
}

/// Binds `address`, also beside the copy of a dropped socket. No later socket can share it.
fn bind_socket(socket: Socket, address: SocketAddr) -> io::Result<UdpSocket> {
    socket.set_reuse_address(RELEASED_PORTS.lock().is_ok_and(|it| it.contains(&address.port())))?;
    socket.bind(&address.into())?;
    socket.set_reuse_address(false)?;
    Ok(socket.into())
}

fn register_socket(socket: UdpSocket) -> io::Result<State> {
    let is_ipv6 = socket.local_addr()?.is_ipv6();
    #[expect(deprecated, reason = "sound, since `UdpSocket` owns its file descriptor")]
    let socket = AsyncFd::with_interest(socket, Interest::READABLE)?;
    Ok(State::Bound { socket, is_ipv6 })
}

impl Drop for DatagramSocket {
    /// Closing the descriptor leaves the port with its copy in a forked process. So the socket admits a
    /// successor, and connects to itself to receive none of the successor's datagrams.
    fn drop(&mut self) {
        let socket = socket2::SockRef::from(match &self.state {
            State::Bound { socket, .. } => socket.get_ref(),
            State::Parked(socket) => socket,
            State::Closed { .. } => return,
        });
        if socket.local_addr().and_then(|address| socket.connect(&address)).is_ok()
            && socket.set_reuse_address(true).is_ok()
            && let Ok(mut ports) = RELEASED_PORTS.lock()
        {
            ports.insert(self.address.port());
        }
    }
}

impl DatagramSocket {
    /// As [`bind`](Self::bind), but waits for the port of a node that has just stopped: a process that
    /// its app is starting holds a copy of every socket until `exec`.
    pub fn bind_when_free(address: SocketAddr) -> io::Result<Self> {
        const RETRY_COUNT: usize = 200;
        const RETRY_INTERVAL: Duration = Duration::from_millis(10);
        for _ in 0..RETRY_COUNT {
            match Self::bind(address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {
                    std::thread::sleep(RETRY_INTERVAL)
                }
                result => return result,
            }
        }
        Self::bind(address)
    }

    /// Binds `address`. An unspecified one takes both IP versions where the system has both, since
    /// discovery also uses link-local IPv6.
    pub fn bind(mut address: SocketAddr) -> io::Result<Self> {
        let dual_stack =
            address.ip().is_unspecified().then(|| Socket::new(Domain::IPV6, Type::DGRAM, None));
        let socket = if let Some(Ok(socket)) = dual_stack {
            socket.set_only_v6(false)?;
            bind_socket(socket, (Ipv6Addr::UNSPECIFIED, address.port()).into())?
        } else {
            bind_socket(Socket::new(Domain::for_address(address), Type::DGRAM, None)?, address)?
        };
        socket.set_nonblocking(true)?;
        // A system may refuse or silently reduce the sizes; see `check_receive_buffer`.
        socket2::SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES).ok();
        socket2::SockRef::from(&socket).set_send_buffer_size(BUFFER_BYTES).ok();
        address.set_port(socket.local_addr()?.port());
        Ok(Self { address, state: register_socket(socket)?, subnets: Vec::new() })
    }

    /// Stops receiving and sending until [`resume`](Self::resume).
    pub(super) fn park(&mut self) {
        let closed = State::Closed { rebind_at: Instant::now() };
        self.state = match std::mem::replace(&mut self.state, closed) {
            State::Bound { socket, .. } => State::Parked(socket.into_inner()),
            state => state,
        };
    }

    /// Discards the datagrams that have arrived since [`park`](Self::park), and receives again.
    pub(super) fn resume(&mut self) {
        let closed = || State::Closed { rebind_at: Instant::now() };
        self.state = match std::mem::replace(&mut self.state, closed()) {
            State::Parked(socket) => {
                // The kernel charges more than 256 bytes for each datagram in the doubled buffer.
                let stale = std::iter::from_fn(|| socket.recv_from(&mut []).ok());
                stale.take(2 * BUFFER_BYTES / 256).for_each(drop);
                register_socket(socket).unwrap_or_else(|_| closed())
            }
            state => state,
        };
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns a warning if the receive buffer that the system granted is too small for `link_count`.
    pub(super) fn check_receive_buffer(&self, link_count: usize) -> Option<String> {
        let State::Bound { socket, .. } = &self.state else { return None };
        let size_bytes = socket2::SockRef::from(socket.get_ref()).recv_buffer_size().ok()?;
        describe_small_buffer(size_bytes, link_count)
    }

    /// Returns whether the socket is writable, which on Linux means that half its send buffer is free.
    pub(super) fn has_spare_send_buffer(&self) -> bool {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        let State::Bound { socket, .. } = &self.state else { return false };
        let descriptors = &mut [PollFd::new(socket.get_ref(), PollFlags::OUT)];
        poll(descriptors, Some(&Timespec::default())) != Ok(0)
    }

    pub(super) fn set_subnets(&mut self, subnets: impl Iterator<Item = Subnet>) {
        self.subnets.clear();
        self.subnets.extend(subnets);
    }

    /// Completes when a datagram may be readable. Cancel-safe.
    pub async fn wait_until_readable(&mut self) {
        let result = match &self.state {
            State::Bound { socket, .. } => match socket.readable().await {
                Ok(guard) if guard.ready().is_read_closed() => Err(ErrorKind::BrokenPipe.into()),
                result => result.map(drop),
            },
            State::Parked(_) => std::future::pending().await,
            State::Closed { rebind_at } => {
                tokio::time::sleep_until(*rebind_at).await;
                Self::bind(self.address)
                    .map(|mut bound| std::mem::swap(&mut self.state, &mut bound.state))
            }
        };
        result.unwrap_or_else(|cause| self.close(&cause));
    }

    fn close(&mut self, cause: &io::Error) {
        if matches!(self.state, State::Bound { .. }) {
            tracing::warn!(%cause, address = %self.address, "the UDP socket is invalid; binding a new one");
        }
        self.state = State::Closed { rebind_at: Instant::now() + REBIND_DELAY };
    }

    fn handle_error(&mut self, cause: io::Error) {
        if is_socket_invalid(&cause) {
            self.close(&cause);
        } else if cause.kind() != ErrorKind::WouldBlock {
            tracing::debug!(%cause, "lost a datagram");
        }
    }

    /// Returns the length and the source of the next datagram.
    pub fn receive_datagram(&mut self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        let State::Bound { socket, .. } = &self.state else { return None };
        let result = socket.try_io(Interest::READABLE, |it| it.recv_from(buffer));
        let (length, mut source) = result.map_err(|cause| self.handle_error(cause)).ok()?;
        source.set_ip(source.ip().to_canonical());
        Some((length, source))
    }

    /// A failed send is a lost datagram, which the layers above retransmit.
    pub fn send_datagram(&mut self, mut destination: SocketAddr, datagram: &[u8]) {
        let State::Bound { socket, is_ipv6 } = &self.state else { return };
        let mut interface_index = None;
        if let IpAddr::V4(ip) = destination.ip() {
            let mut matches =
                self.subnets.iter().filter(|it| ip & it.netmask == it.address & it.netmask);
            // The routing table chooses among overlapping networks, and within one that it knows,
            // where it may hold a more specific route.
            let subnet = matches.next().filter(|it| !it.is_routed && matches.next().is_none());
            interface_index = subnet.map(|it| it.interface_index);
            if *is_ipv6 {
                destination.set_ip(ip.to_ipv6_mapped().into());
            }
        }
        let result = match interface_index {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            Some(index) => send_on_interface(socket.get_ref(), index, destination, datagram),
            _ => socket.get_ref().send_to(datagram, destination),
        };
        result.map(drop).unwrap_or_else(|cause| self.handle_error(cause));
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn send_on_interface(
    socket: &UdpSocket,
    interface_index: u32,
    destination: SocketAddr,
    datagram: &[u8],
) -> io::Result<usize> {
    use std::os::fd::AsRawFd;

    use nix::libc::{in_addr, in_pktinfo};
    use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

    let any = in_addr { s_addr: 0 };
    let info =
        in_pktinfo { ipi_ifindex: interface_index.cast_signed(), ipi_spec_dst: any, ipi_addr: any };
    let (payload, control) =
        ([io::IoSlice::new(datagram)], [ControlMessage::Ipv4PacketInfo(&info)]);
    let address = SockaddrStorage::from(destination);
    Ok(sendmsg(socket.as_raw_fd(), &payload, &control, MsgFlags::empty(), Some(&address))?)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn copy_of_a_dropped_socket_neither_holds_its_port_nor_takes_datagrams() {
        for address in ["127.77.80.2:0", "0.0.0.0:0"] {
            let old = DatagramSocket::bind(address.parse().unwrap()).unwrap();
            let State::Bound { socket: bound, .. } = &old.state else { panic!("not bound") };
            let (address, _copy) = (old.get_address(), bound.get_ref().try_clone().unwrap());
            drop(old);
            let mut socket = DatagramSocket::bind(address).unwrap();
            assert!(DatagramSocket::bind(address).is_err(), "two live sockets share {address}");
            let sender = UdpSocket::bind("127.77.80.3:0").unwrap();
            sender.send_to(b"hello", ("127.77.80.2", address.port())).unwrap();
            let readable = socket.wait_until_readable();
            tokio::time::timeout(Duration::from_secs(90), readable).await.unwrap();
            let expected = Some((5, sender.local_addr().unwrap()));
            assert_eq!(socket.receive_datagram(&mut [0; 8]), expected);
        }
    }

    #[tokio::test]
    async fn reduced_receive_buffer_is_reported_once_the_links_exceed_it() {
        let socket = DatagramSocket::bind("127.77.80.4:0".parse().unwrap()).unwrap();
        let State::Bound { socket: bound, .. } = &socket.state else { panic!("not bound") };
        // Linux doubles the size, which gives 86 datagrams.
        socket2::SockRef::from(bound.get_ref()).set_recv_buffer_size(100_000).unwrap();
        assert_eq!(socket.check_receive_buffer(86), None);
        let warning = socket.check_receive_buffer(87).unwrap();
        assert!(warning.contains("to 86 datagrams") && warning.contains("rmem_max"), "{warning}");
    }

    #[tokio::test]
    async fn invalid_socket_is_replaced_on_its_port() {
        let mut socket = DatagramSocket::bind("127.77.80.1:0".parse().unwrap()).unwrap();
        let address = socket.get_address();
        for is_noticed_by_send in [false, true] {
            let State::Bound { socket: bound, .. } = &socket.state else { panic!("not bound") };
            // It takes effect although an unconnected socket reports an error.
            socket2::SockRef::from(bound.get_ref()).shutdown(std::net::Shutdown::Both).ok();
            if is_noticed_by_send {
                socket.send_datagram(address, b"lost");
            } else {
                socket.wait_until_readable().await;
            }
            socket.wait_until_readable().await;
            socket.send_datagram(address, b"hello");
            socket.wait_until_readable().await;
            assert_eq!(socket.receive_datagram(&mut [0; 8]), Some((5, address)));
        }
    }
}
