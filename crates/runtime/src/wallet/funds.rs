//! The wallet's funds, with the reach of their peers tested first.

use std::time::Duration;

use meshpay_base::Address;
use meshpay_node::api::{InvoiceQuery, NodeInfo, Reachability, Request, Response};

use super::takings::describe_filling;
use super::{Answer, Wallet, call_node};
use crate::model::Funds;

/// The peers with the most money are tested. The others are judged by the mesh's estimate.
const MAX_PROBED_PEER_COUNT: usize = 12;
/// A client that polls the funds causes one round of echo requests in this time.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);
/// How long the funds wait for a peer that is believed to be out of reach.
const ABSENT_PEER_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_POLL_DELAY: Duration = Duration::from_millis(100);

impl Wallet {
    /// Returns what the wallet owns, what it can pay now and to whom, and what the rest waits for.
    /// It takes up to 2 s if a peer without a direct link has just stopped answering.
    pub async fn get_funds(&self) -> Answer<Funds> {
        let funds = self.read_funds().await?;
        let peers = funds.peers.iter().take(MAX_PROBED_PEER_COUNT);
        let addresses = peers.map(|peer| peer.short_address).collect();
        tokio::try_join!(
            self.probe_peers(addresses, None, PROBE_INTERVAL, ABSENT_PEER_TIMEOUT),
            self.probe_reservations(PROBE_INTERVAL, ABSENT_PEER_TIMEOUT),
        )?;
        let index = self.update_history_index().await?;
        let info = call_node!(self, Request::GetInfo, Response::Info);
        let warning = describe_filling(&index, &info.funds, self.handle.clock.get_now().wall.0);
        let mut funds = self.describe_funds(*info);
        funds.warnings.extend(warning);
        Ok(funds)
    }

    /// Returns the funds by what the node knows of its peers already.
    pub(super) async fn read_funds(&self) -> Answer<Funds> {
        Ok(self.describe_funds(*call_node!(self, Request::GetInfo, Response::Info)))
    }

    fn describe_funds(&self, info: NodeInfo) -> Funds {
        let funds = info.funds.clone();
        Funds::describe(&funds, self.describe_info(info))
    }

    /// Returns whether each of `peers` answers, or has within `max_age`. After `timeout` it waits only
    /// for those that still count as in reach.
    pub(super) async fn probe_peers(
        &self,
        peers: Vec<Address>,
        query: Option<InvoiceQuery>,
        max_age: Duration,
        timeout: Duration,
    ) -> Answer<Vec<Reachability>> {
        let create_request = |max_age| Request::ProbePeers { peers: peers.clone(), query, max_age };
        self.poll_contacts(create_request, max_age, timeout).await
    }

    /// Like [`Self::probe_peers`], for the paths of the reservations that a payment may take back.
    pub(super) async fn probe_reservations(
        &self,
        max_age: Duration,
        timeout: Duration,
    ) -> Answer<Vec<Reachability>> {
        self.poll_contacts(|max_age| Request::ProbeReservations { max_age }, max_age, timeout).await
    }

    pub(super) async fn poll_contacts(
        &self,
        create_request: impl Fn(Duration) -> Request,
        mut max_age: Duration,
        timeout: Duration,
    ) -> Answer<Vec<Reachability>> {
        let (deadline, mut delay) =
            (self.handle.clock.get_instant() + timeout, Duration::from_millis(1));
        loop {
            let request = create_request(max_age);
            let contacts = call_node!(self, request, Response::Reachability);
            let is_late = deadline <= self.handle.clock.get_instant();
            if !contacts.contains(&Reachability::Expected)
                && (is_late || !contacts.contains(&Reachability::Absent))
            {
                return Ok(contacts);
            }
            tokio::time::sleep(delay).await;
            (max_age, delay) = (Duration::MAX, MAX_POLL_DELAY.min(delay * 2));
        }
    }
}
