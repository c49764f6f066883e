//! The wallet's funds, with the reach of their peers tested first.

use std::time::Duration;

use meshpay_node::api::{NodeInfo, Request, Response};

use super::takings::describe_filling;
use super::{Answer, Wallet, call_node};
use crate::model::Funds;

/// A client that polls the funds causes one round of echo requests in this time.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);
/// How long the funds wait for a peer that counts as in reach.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl Wallet {
    /// Returns what the wallet owns, what it can pay now and to whom, and what the rest waits for.
    /// It takes up to 2 s if a peer without a direct link has just stopped answering. A phone that the
    /// call wakes first waits up to 3 s for its links.
    pub async fn get_funds(&self) -> Answer<Funds> {
        let request =
            Request::ProbeFunds { peer: None, max_age: PROBE_INTERVAL, timeout: PROBE_TIMEOUT };
        let info = call_node!(self, request, Response::Info);
        let index = self.update_history_index().await?;
        let warning = describe_filling(&index, &info.funds, self.handle.clock.get_now().wall.0);
        let mut funds = self.describe_funds(*info);
        funds.warnings.extend(warning.iter().map(|message| message.text.clone()));
        funds.coded_warnings.extend(warning);
        Ok(funds)
    }

    pub(super) fn describe_funds(&self, info: NodeInfo) -> Funds {
        let funds = info.funds.clone();
        Funds::describe(&funds, self.describe_info(info))
    }
}
