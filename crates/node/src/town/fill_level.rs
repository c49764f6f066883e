//! How full a node's channels are.

use meshpay_protocol::{Amount, ChannelView, Engine};

/// The resolution of a shared fill level.
const FILL_STEP_PERCENT: u128 = 10;

/// The money in a node's routable channels, in cents.
#[derive(Default)]
pub(super) struct ChannelFunds {
    own: u128,
    /// What only the holders of reservations and hub channels can still pay to the node.
    reserved: u128,
    /// What anybody can still pay to the node.
    free: u128,
}

impl ChannelFunds {
    pub fn measure(engine: &Engine) -> Self {
        let mut funds = Self::default();
        for channel in engine.iter_channels().filter(ChannelView::is_routable) {
            funds.own +=
                u128::from(channel.own_balance.0) + u128::from(channel.funding.outgoing_amount.0);
            funds.reserved += u128::from(channel.funding.incoming_amount.0);
            funds.free += u128::from(channel.peer_balance.0);
        }
        // A funding lock still holds the vouchers that are paid and not redeemed.
        let unredeemed =
            engine.iter_incoming_reservations().map(|it| it.paid.saturating_sub(it.redeemed));
        let unredeemed = funds.reserved.min(unredeemed.sum::<Amount>().0.into());
        Self { own: funds.own + unredeemed, reserved: funds.reserved - unredeemed, ..funds }
    }

    /// The share of all money that can no longer come to the node. It bounds the takings of all customers.
    pub fn compute_deposit_percent(&self) -> u8 {
        round_percent(self.own, self.own + self.reserved + self.free)
    }

    /// The same share of the money that is not reserved. At 100, every customer without a reservation is refused.
    pub fn compute_sales_percent(&self) -> u8 {
        round_percent(self.own, self.own + self.free)
    }
}

fn round_percent(part: u128, total: u128) -> u8 {
    let percent = (part * 100).checked_div(total).unwrap_or(100);
    (percent - percent % FILL_STEP_PERCENT) as u8
}
