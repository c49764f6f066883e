//! Sends and receives beacons on every local network, by multicast over IPv4 and link-local IPv6.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use meshpay_base::Instant;
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;

use super::socket::{Subnet, is_socket_invalid};

const PORT: u16 = 7499;
const GROUP_V4: Ipv4Addr = Ipv4Addr::new(239, 255, 77, 80);
const GROUP_V6: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 0x4d50);
/// The first beacons after a change of the interfaces, and their interval. A newcomer's beacon draws a
/// hello from every node, so the later ones only repair losses.
const FIRST_BEACON_COUNT: u32 = 10;
const FIRST_BEACON_INTERVAL: Duration = Duration::from_millis(500);
/// The interval of the later ones while the node has no link, and while it has one.
const BEACON_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];
/// More than a beacon.
pub(super) const BUFFER_BYTES: usize = 128;

/// An address of a network interface.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Interface {
    name: String,
    index: u32,
    address: IpAddr,
    /// Only for IPv4.
    subnet: Option<Subnet>,
}

impl Interface {
    fn from_listed(listed: if_addrs::Interface) -> Option<Self> {
        let index = listed.index?;
        let subnet = match &listed.addr {
            if_addrs::IfAddr::V4(it) => Some(Subnet::inspect_route(it.ip, it.netmask, index)),
            if_addrs::IfAddr::V6(_) => None,
        };
        Some(Self { index, address: listed.ip(), subnet, name: listed.name })
    }
}

pub(super) struct Discovery {
    /// The address of the links. Unless it is unspecified, only its interface is used.
    listen_address: IpAddr,
    interfaces: BTreeSet<Interface>,
    /// For IPv4 and IPv6. They are opened again when one is invalid or the interfaces change.
    sockets: [Option<UdpSocket>; 2],
    /// When the last beacon was due, or else when the first one is.
    beacon_at: Instant,
    /// The beacons since the interfaces changed.
    beacon_count: u32,
    /// Why the last beacon was not sent.
    error: Option<io::Error>,
}

impl Discovery {
    pub fn new(listen_address: IpAddr, now: Instant) -> Self {
        let (interfaces, sockets) = Default::default();
        Self { listen_address, interfaces, sockets, beacon_at: now, beacon_count: 0, error: None }
    }

    pub fn get_next_deadline(&self, has_link: bool) -> Instant {
        match self.beacon_count {
            0 => self.beacon_at,
            1..FIRST_BEACON_COUNT => self.beacon_at + FIRST_BEACON_INTERVAL,
            _ => self.beacon_at + BEACON_INTERVALS[usize::from(has_link)],
        }
    }

    /// Lists the interfaces and sends a beacon on each, if that is due.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        has_link: bool,
        make_beacon: impl FnOnce() -> Vec<u8>,
    ) {
        if now < self.get_next_deadline(has_link) {
            return;
        }
        let result = self.follow_interfaces();
        (self.beacon_at, self.beacon_count) = (now, self.beacon_count.saturating_add(1));
        if let Err(error) = result {
            self.error = Some(error);
        } else {
            let beacon = make_beacon();
            let results =
                self.interfaces.iter().map(|interface| self.send_beacon(interface, &beacon));
            let results = Vec::from_iter(results);
            if results.iter().any(|result| result.as_ref().is_err_and(is_socket_invalid)) {
                self.sockets = [None, None];
            }
            self.error = results.into_iter().reduce(Result::or).and_then(Result::err);
        }
    }

    pub fn iter_subnets(&self) -> impl Iterator<Item = Subnet> {
        self.interfaces.iter().filter_map(|interface| interface.subnet)
    }

    /// Completes with the next beacon and its source. Cancel-safe.
    pub async fn receive_beacon(&self) -> (SocketAddr, Vec<u8>) {
        let [v4, v6] = self.sockets.each_ref().map(|socket| async move {
            let Some(socket) = socket else { return std::future::pending().await };
            let mut buffer = [0; BUFFER_BYTES];
            match socket.recv_from(&mut buffer).await {
                Ok((length, source)) => (source, buffer[..length].to_vec()),
                // The next beacon tries again.
                Err(_) => std::future::pending().await,
            }
        });
        tokio::select! {
            beacon = v4 => beacon,
            beacon = v6 => beacon,
        }
    }

    /// Why no other node was found.
    pub fn explain_silence(&self) -> String {
        let names = BTreeSet::from_iter(self.interfaces.iter().map(|interface| &*interface.name));
        let names = Vec::from_iter(names).join(", ");
        match &self.error {
            Some(error) => format!("Discovery cannot use the network: {error}."),
            None if names.is_empty() => "This device is on no network. Join a hotspot.".to_owned(),
            None => format!(
                "No other node answers on {names}. Some hotspots keep their clients apart, and a \
                 firewall must admit UDP port {PORT} and that of udp_listen."
            ),
        }
    }

    fn follow_interfaces(&mut self) -> io::Result<()> {
        let usable = if_addrs::get_if_addrs()?.into_iter().filter(|interface| {
            let is_selected = match interface.ip() {
                IpAddr::V6(address) => {
                    address.is_unicast_link_local() && self.listen_address.is_unspecified()
                }
                address => self.listen_address.is_unspecified() || address == self.listen_address,
            };
            is_selected && interface.is_oper_up() && !interface.is_loopback() && !interface.is_p2p()
        });
        let interfaces: BTreeSet<_> = usable.filter_map(Interface::from_listed).collect();
        if interfaces != self.interfaces
            || self.sockets.iter().all(Option::is_none) && !interfaces.is_empty()
        {
            (self.interfaces, self.sockets, self.beacon_count) = (interfaces, [None, None], 0);
            let [v4, v6] = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()]
                .map(|it| self.open_socket(it));
            self.sockets = match (v4, v6) {
                (Err(error), Err(_) | Ok(None)) | (Ok(None), Err(error)) => return Err(error),
                (v4, v6) => [v4, v6].map(|socket| socket.ok().flatten()),
            };
        }
        Ok(())
    }

    /// Joins the group on each interface of the IP version of `unspecified`, if there is any.
    fn open_socket(&self, unspecified: IpAddr) -> io::Result<Option<UdpSocket>> {
        let interfaces =
            self.interfaces.iter().filter(|it| it.address.is_ipv4() == unspecified.is_ipv4());
        let interfaces = Vec::from_iter(interfaces);
        if interfaces.is_empty() {
            return Ok(None);
        }
        let address = SocketAddr::new(unspecified, PORT);
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        // Every node on this device receives each beacon.
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(true)?;
        if unspecified.is_ipv6() {
            socket.set_only_v6(true)?;
        }
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        let results = interfaces.iter().map(|interface| match interface.address {
            IpAddr::V4(address) => socket.join_multicast_v4(&GROUP_V4, &address),
            IpAddr::V6(_) => socket.join_multicast_v6(&GROUP_V6, interface.index),
        });
        results.reduce(Result::or).transpose()?;
        UdpSocket::from_std(socket.into()).map(Some)
    }

    fn send_beacon(&self, interface: &Interface, beacon: &[u8]) -> io::Result<()> {
        let socket = self.sockets[usize::from(interface.address.is_ipv6())].as_ref();
        let socket = socket2::SockRef::from(socket.ok_or(io::ErrorKind::NotConnected)?);
        let group: SocketAddr = match interface.address {
            IpAddr::V4(address) => {
                socket.set_multicast_if_v4(&address)?;
                (GROUP_V4, PORT).into()
            }
            IpAddr::V6(_) => SocketAddrV6::new(GROUP_V6, PORT, 0, interface.index).into(),
        };
        socket.send_to(beacon, &group.into()).map(drop)
    }
}
