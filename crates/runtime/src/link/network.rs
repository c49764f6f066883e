//! The link driver for IP networks: discovered and listed neighbors on one UDP socket.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use meshpay_base::LinkId;
use meshpay_protocol::Identity;

use super::discovery::Discovery;
use super::neighbors::NeighborTable;
use super::resolver::{Resolution, Resolver};
use super::udp::{DatagramProtocol, UdpDriver};
use super::{Certification, LinkDescription, LinkDriver, LinkEvent};
use crate::Config;
use crate::clock::{Clock, Timer};

pub(crate) struct NetworkDriver {
    udp: UdpDriver<NeighborTable>,
    /// With the port that was bound.
    listen_address: SocketAddr,
    /// Whether the configuration asks for discovery, on an address that allows it.
    is_discovering: bool,
    /// Absent while the radio is stopped.
    discovery: Option<Discovery>,
    resolver: Resolver,
    /// The last results of the resolver while the radio is stopped, which ends its lookups.
    parked_resolutions: Option<Vec<Resolution>>,
    timer: Timer,
}

impl NetworkDriver {
    pub fn bind(address: SocketAddr, identity: Identity, config: &Config) -> io::Result<Self> {
        let clock = Clock::start();
        let (timer, table) =
            (clock.create_timer()?, NeighborTable::new(identity, config.kind, clock.get_instant()));
        let udp = UdpDriver::bind(address, clock, table)?;
        let listen_address = udp.socket.get_address();
        let resolver = Resolver::start(std::iter::empty(), &[]);
        let mut driver = Self {
            udp,
            listen_address,
            is_discovering: false,
            discovery: None,
            resolver,
            parked_resolutions: None,
            timer,
        };
        driver.reload_config(config);
        Ok(driver)
    }

    fn update_listed_addresses(&mut self) {
        let resolutions = self.resolver.resolutions.borrow_and_update();
        let listed = resolutions.iter().flat_map(Resolution::iter_addresses).collect();
        self.udp.protocol.set_listed_addresses(self.udp.clock.get_instant(), listed);
    }

    fn update_discovery(&mut self) {
        let (address, now) = (self.listen_address.ip(), self.udp.clock.get_instant());
        let discovery = self.discovery.take().unwrap_or_else(|| Discovery::new(address, now));
        let is_running = self.is_discovering && self.parked_resolutions.is_none();
        self.discovery = is_running.then_some(discovery);
        self.udp.socket.set_subnets(self.discovery.iter().flat_map(Discovery::iter_subnets));
    }

    fn explain_missing_discovery(&self) -> String {
        match self.listen_address {
            address if address.ip().is_loopback() => format!(
                "This node listens on {address}, so it finds no other device. To find the nodes on \
                 your network, set udp_listen = \"0.0.0.0:7500\" in config.toml."
            ),
            _ => "Discovery is off in config.toml, so only listed neighbors get a link.".to_owned(),
        }
    }
}

impl LinkDriver for NetworkDriver {
    async fn wait_for_activity(&mut self) {
        if self.parked_resolutions.is_some() {
            return std::future::pending().await;
        }
        let Self { udp, discovery, resolver, timer, listen_address, .. } = self;
        let has_link = udp.protocol.has_link();
        let receive_beacon = async {
            match &*discovery {
                Some(discovery) => discovery.receive_beacon().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = udp.wait_for_activity() => {}
            (source, beacon) = receive_beacon => udp.protocol.handle_datagram(udp.clock.get_instant(), source, &beacon),
            Ok(()) = resolver.resolutions.changed() => return self.update_listed_addresses(),
            () = timer.sleep_until(discovery.as_ref().map(|it| it.get_next_deadline(has_link))) => {}
        }
        if let Some(discovery) = discovery {
            let (now, table) = (udp.clock.get_instant(), &udp.protocol);
            discovery.handle_timeout(now, table.has_link(), || {
                table.make_multicast_beacon(listen_address.port())
            });
            udp.socket.set_subnets(discovery.iter_subnets());
        }
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        self.udp.poll_event()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize) {
        self.udp.send_frame(link, bytes, payment_byte_count);
    }

    fn flush(&mut self) {
        self.udp.flush();
    }

    fn reset_links(&mut self) {
        self.udp.reset_links();
    }

    fn stop_radio(&mut self, _check_in_delay: Duration) {
        self.udp.protocol.end_all_links(self.udp.clock.get_instant());
        self.udp.flush();
        self.udp.socket.park();
        let resolver =
            std::mem::replace(&mut self.resolver, Resolver::start(std::iter::empty(), &[]));
        self.parked_resolutions.get_or_insert_with(|| resolver.resolutions.borrow().clone());
        self.update_discovery();
    }

    fn start_radio(&mut self) {
        let Some(resolutions) = self.parked_resolutions.take() else { return };
        self.udp.socket.resume();
        let endpoints = resolutions.iter().map(|it| (it.endpoint.clone(), it.is_internet));
        self.resolver = Resolver::start(endpoints, &resolutions);
        self.update_listed_addresses();
        self.update_discovery();
    }

    fn reload_config(&mut self, config: &Config) {
        let is_stopped = self.parked_resolutions.is_some();
        self.start_radio();
        let local = config.neighbors.iter().map(|endpoint| (endpoint.clone(), false));
        let remote = config.internet_peers.iter().map(|endpoint| (endpoint.clone(), true));
        let endpoints = local.chain(remote);
        let current = self.resolver.resolutions.borrow().clone();
        if !current.iter().map(|it| (it.endpoint.clone(), it.is_internet)).eq(endpoints.clone()) {
            self.resolver = Resolver::start(endpoints, &current);
            self.update_listed_addresses();
        }
        self.is_discovering = config.discovery && !self.listen_address.ip().is_loopback();
        self.update_discovery();
        if is_stopped {
            self.stop_radio(Duration::ZERO);
        }
    }

    fn set_certification(&mut self, certification: Certification) {
        self.udp.protocol.set_certification(certification);
    }

    fn list_links(&self) -> Vec<LinkDescription> {
        self.udp.list_links()
    }

    fn list_warnings(&self) -> Vec<String> {
        let (table, resolutions) = (&self.udp.protocol, self.resolver.resolutions.borrow());
        let mut warnings = table.list_warnings();
        warnings.extend(self.udp.socket.check_receive_buffer(table.count_links()));
        if table.has_link() || self.parked_resolutions.is_some() {
            return warnings;
        }
        warnings.extend(resolutions.iter().map(|Resolution { endpoint, error, .. }| match error {
            Some(error) => {
                format!("The host name of the neighbor {endpoint} cannot be resolved: {error}.")
            }
            None => format!("The neighbor {endpoint} does not answer."),
        }));
        match &self.discovery {
            Some(discovery) => warnings.push(discovery.explain_silence()),
            None if resolutions.is_empty() => warnings.push(self.explain_missing_discovery()),
            None => {}
        }
        warnings
    }
}
