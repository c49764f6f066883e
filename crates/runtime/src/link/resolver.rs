//! The neighbors that the configuration lists, and their current addresses.

use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::str::FromStr;

use meshpay_platform::resolver::{LOOKUP_INTERVAL, get_resolver};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::neighbors::ListedAddress;

/// The addresses that are used of one host name.
const MAX_HOST_ADDRESS_COUNT: usize = 4;

/// An IP address or a host name, and a port.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Endpoint(String);

impl Endpoint {
    /// The address, unless this names a host.
    pub fn to_address(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl From<Endpoint> for String {
    fn from(endpoint: Endpoint) -> Self {
        endpoint.0
    }
}

impl FromStr for Endpoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_host_name = |host: &str| {
            (1..=253).contains(&host.len())
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
                && host.bytes().any(|byte| byte.is_ascii_alphabetic())
        };
        let is_valid = match text.parse::<SocketAddr>() {
            Ok(address) => !address.ip().is_unspecified() && address.port() != 0,
            Err(_) => text.rsplit_once(':').is_some_and(|(host, port)| {
                is_host_name(host) && port.parse::<u16>().is_ok_and(|port| port != 0)
            }),
        };
        is_valid.then(|| Self(text.to_owned())).ok_or_else(|| {
            format!("{text:?}: expected the neighbor's IP address or host name and its port, such as 192.168.43.12:7500")
        })
    }
}

impl TryFrom<String> for Endpoint {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// An endpoint with the result of its last lookup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Resolution {
    pub endpoint: Endpoint,
    pub is_internet: bool,
    /// Those of the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    pub error: Option<String>,
}

impl Resolution {
    pub fn iter_addresses(&self) -> impl Iterator<Item = ListedAddress> {
        self.addresses
            .iter()
            .map(|&address| ListedAddress { address, is_internet: self.is_internet })
    }

    /// Returns whether `result` changed anything.
    fn apply_lookup(&mut self, result: io::Result<Vec<SocketAddr>>) -> bool {
        let previous = self.clone();
        match result {
            Ok(addresses) => {
                self.addresses = select_addresses(&self.addresses, addresses);
                self.error = None;
            }
            Err(error) => self.error = Some(error.to_string()),
        }
        *self != previous
    }
}

/// Selects the addresses to use among `found`. Those of `current` go first, since a name server may
/// rotate its answer, and a link ends when its address is no longer listed.
fn select_addresses(current: &[SocketAddr], mut found: Vec<SocketAddr>) -> Vec<SocketAddr> {
    found.sort_by_key(|address| !current.contains(address));
    found.truncate(MAX_HOST_ADDRESS_COUNT);
    found.sort();
    found
}

/// Keeps the addresses of the listed host names current until it is dropped.
pub(super) struct Resolver {
    pub resolutions: watch::Receiver<Vec<Resolution>>,
    _tasks: JoinSet<()>,
}

impl Resolver {
    /// `endpoints` are each paired with whether they are reached over the internet. One that is in
    /// `previous` keeps its addresses until a lookup succeeds.
    pub fn start(
        endpoints: impl Iterator<Item = (Endpoint, bool)>,
        previous: &[Resolution],
    ) -> Self {
        let resolutions = Vec::from_iter(endpoints.map(|(endpoint, is_internet)| {
            let addresses = match previous.iter().find(|it| it.endpoint == endpoint) {
                Some(resolution) => resolution.addresses.clone(),
                None => Vec::from_iter(endpoint.to_address()),
            };
            Resolution { endpoint, is_internet, addresses, error: None }
        }));
        let ((sender, receiver), mut tasks) = (watch::channel(resolutions.clone()), JoinSet::new());
        for (index, Resolution { endpoint, .. }) in resolutions.into_iter().enumerate() {
            if endpoint.to_address().is_some() {
                continue;
            }
            let sender = sender.clone();
            tasks.spawn(async move {
                loop {
                    let result = get_resolver().look_up_addresses(&endpoint.0).await;
                    sender.send_if_modified(|resolutions| resolutions[index].apply_lookup(result));
                    tokio::time::sleep(LOOKUP_INTERVAL).await;
                }
            });
        }
        Self { resolutions: receiver, _tasks: tasks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_addresses(numbers: &[u8]) -> Vec<SocketAddr> {
        numbers.iter().map(|&number| ([127, 0, 0, number], 7500).into()).collect()
    }

    #[tokio::test]
    async fn endpoint_keeps_its_addresses_when_the_list_changes() {
        // The C library rejects this name without a query.
        let endpoint: Endpoint = "empty..label:7500".parse().unwrap();
        let addresses = list_addresses(&[1]);
        let previous =
            [Resolution { endpoint: endpoint.clone(), is_internet: false, addresses, error: None }];
        let endpoints = [(endpoint, false), (list_addresses(&[2])[0].into(), false)];
        let resolver = Resolver::start(endpoints.into_iter(), &previous);
        let resolutions = resolver.resolutions.borrow();
        let listed = resolutions.iter().flat_map(Resolution::iter_addresses);
        assert_eq!(Vec::from_iter(listed.map(|it| it.address)), list_addresses(&[1, 2]));
    }

    #[test]
    fn rotated_answer_replaces_only_the_addresses_that_it_lacks() {
        let selected =
            select_addresses(&list_addresses(&[1, 2, 3, 4]), list_addresses(&[6, 5, 4, 3, 2]));
        assert_eq!(selected, list_addresses(&[2, 3, 4, 6]));
    }
}
