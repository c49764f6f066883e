//! The only place that looks host names up.
//!
//! `getaddrinfo` blocks for tens of seconds when a name server is silent, and cannot be cancelled. So each
//! lookup has a detached thread, which neither a commit nor a stop waits for, and one name has at most one.
//! A name keeps its last addresses until another lookup succeeds.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// The interval between the lookups of a name whose addresses must stay current.
pub const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
/// The most attempts of one [`Resolver::try_addresses`] at a time, each of which holds a descriptor.
const MAX_ATTEMPT_COUNT: usize = 8;

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Entry {
    /// The result of the last lookup that succeeded. The address that answered last is first.
    addresses: Vec<SocketAddr>,
    is_looking_up: bool,
    /// The error of the last lookup, if it failed.
    error: Option<Arc<io::Error>>,
    ended_at: Option<Instant>,
}

/// A cache of the addresses of endpoints. An endpoint is `HOST:PORT`, with a name or an IP address.
#[derive(Clone)]
pub struct Resolver {
    entries: watch::Sender<BTreeMap<String, Entry>>,
    look_up: Arc<LookupFunction>,
    /// How long a lookup's result answers further requests, so that retries do not flood the name server.
    min_lookup_interval: Duration,
}

/// The timing of [`Resolver::try_addresses`].
#[derive(Clone, Copy, Debug)]
pub struct Failover {
    /// How long an attempt may be silent before the next one starts beside it.
    pub delay: Duration,
    /// How long to wait for a lookup.
    pub lookup_timeout: Duration,
}

/// Why one address or one endpoint gave no result.
#[derive(Debug)]
pub enum AttemptError<'a, E> {
    /// `endpoint` has no known address.
    Lookup { endpoint: &'a str, cause: io::Error },
    /// The attempt at one address failed.
    Address(E),
}

/// Returns the resolver of this process, which asks the operating system.
pub fn get_resolver() -> &'static Resolver {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| Resolver {
        entries: watch::Sender::default(),
        look_up: Arc::new(|endpoint| Ok(endpoint.to_socket_addrs()?.collect())),
        min_lookup_interval: Duration::from_secs(1),
    });
    &RESOLVER
}

impl Resolver {
    /// Returns the last known addresses of `endpoint`, without a lookup.
    pub fn get_addresses(&self, endpoint: &str) -> Vec<SocketAddr> {
        match (endpoint.parse(), self.entries.borrow().get(endpoint)) {
            (Ok(address), _) => vec![address],
            (_, Some(entry)) => entry.addresses.clone(),
            (_, None) => Vec::new(),
        }
    }

    /// Starts a lookup of `endpoint`, unless one is running or has ended within `max_age`.
    pub fn start_lookup(&self, endpoint: &str, max_age: Duration) {
        if endpoint.parse::<SocketAddr>().is_ok() {
            return;
        }
        let is_due = self.entries.send_if_modified(|entries| {
            let entry = entries.entry(endpoint.to_owned()).or_default();
            let is_recent = entry.ended_at.is_some_and(|ended_at| ended_at.elapsed() < max_age);
            !is_recent && !std::mem::replace(&mut entry.is_looking_up, true)
        });
        if is_due {
            let (resolver, name) = (self.clone(), endpoint.to_owned());
            let run_lookup = move || resolver.store_result(&name, (resolver.look_up)(&name));
            if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(run_lookup)
            {
                self.store_result(endpoint, Err(error));
            }
        }
    }

    fn store_result(&self, endpoint: &str, result: io::Result<Vec<SocketAddr>>) {
        self.entries.send_modify(|entries| {
            let entry = entries.get_mut(endpoint).expect("a lookup has an entry");
            entry.error = match result {
                Ok(addresses) if addresses.is_empty() => {
                    Some(Arc::new(io::Error::other("the host name has no address")))
                }
                Ok(mut addresses) => {
                    addresses.sort_by_key(|address| Some(address) != entry.addresses.first());
                    entry.addresses = addresses;
                    None
                }
                Err(error) => Some(Arc::new(error)),
            };
            entry.is_looking_up = false;
            entry.ended_at = Some(Instant::now());
        });
    }

    /// Returns the result of a current lookup of `endpoint`. The lookup outlives a caller that is dropped.
    pub async fn look_up_addresses(&self, endpoint: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = endpoint.parse() {
            return Ok(vec![address]);
        }
        self.start_lookup(endpoint, self.min_lookup_interval);
        let mut receiver = self.entries.subscribe();
        let entries = receiver.wait_for(|entries| !entries[endpoint].is_looking_up).await;
        let entry = &entries.expect("`self` holds a sender")[endpoint];
        match &entry.error {
            Some(error) => Err(io::Error::new(error.kind(), error.clone())),
            None => Ok(entry.addresses.clone()),
        }
    }

    /// Waits for at most `lookup_timeout` until `endpoint` has an address. A call with a short timeout
    /// does this first, so that a slow name server does not use that timeout up.
    pub async fn wait_for_address(
        &self,
        endpoint: &str,
        lookup_timeout: Duration,
    ) -> io::Result<()> {
        if self.get_addresses(endpoint).is_empty() {
            self.look_up_within(endpoint, lookup_timeout).await?;
        }
        Ok(())
    }

    async fn look_up_within(&self, endpoint: &str, limit: Duration) -> io::Result<Vec<SocketAddr>> {
        timeout(limit, self.look_up_addresses(endpoint)).await.unwrap_or_else(|_| {
            let message = format!("the name server did not answer within {limit:?}");
            Err(io::Error::new(io::ErrorKind::TimedOut, message))
        })
    }

    /// Calls `attempt` for each address of `endpoints` until one succeeds, and returns its value with the
    /// endpoint. The known addresses go first, in order. Those of a new lookup follow as it ends.
    pub async fn try_addresses<'a, T, E, F: Future<Output = Result<T, E>>>(
        &self,
        endpoints: &[&'a str],
        failover: Failover,
        attempt: impl Fn(&'a str, SocketAddr) -> F,
    ) -> Result<(&'a str, T), Vec<AttemptError<'a, E>>> {
        let (mut candidates, mut lookups) = (Candidates::default(), FuturesUnordered::new());
        for &endpoint in endpoints {
            let addresses = self.get_addresses(endpoint);
            let has_known_address = !addresses.is_empty();
            candidates.add_addresses(endpoint, addresses);
            self.start_lookup(endpoint, self.min_lookup_interval);
            lookups.push(async move {
                let result = self.look_up_within(endpoint, failover.lookup_timeout).await;
                (endpoint, has_known_address, result)
            });
        }
        let (mut attempts, mut errors) = (FuturesUnordered::new(), Vec::new());
        // Holds a timer while the newest attempt has its head start.
        let mut timer = FuturesUnordered::new();
        loop {
            if timer.is_empty()
                && attempts.len() < MAX_ATTEMPT_COUNT
                && let Some((endpoint, address)) = candidates.untried.pop_front()
            {
                let result = attempt(endpoint, address);
                attempts.push(async move { (endpoint, address, result.await) });
                timer.push(sleep(failover.delay));
            }
            tokio::select! {
                Some((endpoint, address, result)) = attempts.next() => match result {
                    Ok(value) => {
                        self.prefer_address(endpoint, address);
                        return Ok((endpoint, value));
                    }
                    Err(error) => {
                        errors.push(AttemptError::Address(error));
                        timer.clear();
                    }
                },
                Some((endpoint, has_known_address, result)) = lookups.next() => match result {
                    Ok(addresses) => candidates.add_addresses(endpoint, addresses),
                    Err(_) if has_known_address => {}
                    Err(cause) => errors.push(AttemptError::Lookup { endpoint, cause }),
                },
                Some(()) = timer.next() => {}
                else => return Err(errors),
            }
        }
    }

    fn prefer_address(&self, endpoint: &str, preferred: SocketAddr) {
        // No waiter depends on the order.
        self.entries.send_if_modified(|entries| {
            if let Some(entry) = entries.get_mut(endpoint) {
                entry.addresses.sort_by_key(|address| *address != preferred);
            }
            false
        });
    }
}

/// The addresses of one [`Resolver::try_addresses`]. Each is tried once, although several endpoints may have it.
#[derive(Default)]
struct Candidates<'a> {
    untried: VecDeque<(&'a str, SocketAddr)>,
    seen: Vec<SocketAddr>,
}

impl<'a> Candidates<'a> {
    fn add_addresses(&mut self, endpoint: &'a str, addresses: Vec<SocketAddr>) {
        for address in addresses {
            if !self.seen.contains(&address) {
                self.seen.push(address);
                self.untried.push_back((endpoint, address));
            }
        }
    }
}

#[cfg(test)]
mod tests;
