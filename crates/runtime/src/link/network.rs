//! The link driver for IP networks: discovered and listed neighbors on one UDP socket.

use std::io;
use std::net::SocketAddr;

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
    discovery: Option<Discovery>,
    resolver: Resolver,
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
        let mut driver = Self { udp, listen_address, discovery: None, resolver, timer };
        driver.reload_config(config);
        Ok(driver)
    }

    fn update_listed_addresses(&mut self) {
        let resolutions = self.resolver.resolutions.borrow_and_update();
        let listed = resolutions.iter().flat_map(Resolution::iter_addresses).collect();
        self.udp.protocol.set_listed_addresses(self.udp.clock.get_instant(), listed);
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
        let Self { udp, discovery, resolver, timer, listen_address } = self;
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
            () = timer.sleep_until(discovery.as_ref().map(Discovery::get_next_deadline)) => {}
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

    fn reload_config(&mut self, config: &Config) {
        let local = config.neighbors.iter().map(|endpoint| (endpoint.clone(), false));
        let remote = config.internet_peers.iter().map(|endpoint| (endpoint.clone(), true));
        let endpoints = local.chain(remote);
        let current = self.resolver.resolutions.borrow().clone();
        if !current.iter().map(|it| (it.endpoint.clone(), it.is_internet)).eq(endpoints.clone()) {
            self.resolver = Resolver::start(endpoints, &current);
            self.update_listed_addresses();
        }
        let (address, now) = (self.listen_address.ip(), self.udp.clock.get_instant());
        let is_discovering = config.discovery && !address.is_loopback();
        let discovery = self.discovery.take().unwrap_or_else(|| Discovery::new(address, now));
        self.discovery = is_discovering.then_some(discovery);
        self.udp.socket.set_subnets(self.discovery.iter().flat_map(Discovery::iter_subnets));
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
        if table.has_link() {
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
