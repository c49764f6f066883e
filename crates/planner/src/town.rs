//! What the planner is given.

use meshpay_base::NodeKind;

/// A point in a plane, in metres.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Position {
    pub x_m: f64,
    pub y_m: f64,
}

impl Position {
    pub(crate) fn get_distance_m(self, other: Self) -> f64 {
        ((self.x_m - other.x_m).powi(2) + (self.y_m - other.y_m).powi(2)).sqrt()
    }
}

/// A resident, a vendor or a kiosk.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub kind: NodeKind,
    /// What it deposits. The planner divides the kiosks' sum among them anew.
    pub money_cents: u64,
    /// Whether it is known to sell. Several customers in the past purchases show that too.
    pub is_vendor: bool,
    /// Replaces the estimate from the past purchases.
    pub daily_takings_cents: Option<u64>,
    pub position: Option<Position>,
    /// The indices of kiosks that are known to be near it. They take precedence over `position`.
    pub nearby_kiosks: Vec<usize>,
}

impl Member {
    /// Returns a member of which nothing else is known.
    pub fn new(kind: NodeKind, money_cents: u64) -> Self {
        Self {
            kind,
            money_cents,
            is_vendor: false,
            daily_takings_cents: None,
            position: None,
            nearby_kiosks: Vec::new(),
        }
    }

    pub(crate) fn is_kiosk(&self) -> bool {
        self.kind == NodeKind::Kiosk
    }
}

/// A counter purchase before the outage. Its ends are distinct indices into [`Town::members`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Purchase {
    pub payer: usize,
    pub payee: usize,
    pub amount_cents: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Town {
    pub members: Vec<Member>,
    pub purchases: Vec<Purchase>,
}

/// The assumptions of a plan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Options {
    /// Positive.
    pub outage_day_count: f64,
    /// The period that [`Town::purchases`] cover; positive.
    pub past_day_count: f64,
    /// The share of the purchases during which the payer's kiosks are in radio reach, from 0 to 1.
    pub kiosk_reach_share: f64,
    pub uses_private_channels: bool,
}

/// Why a town has no plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("the town has no kiosk")]
    NoKiosk,
    #[error("the town has no phone")]
    NoPhone,
    #[error("the kiosks have no money, so no vendor could receive through them")]
    NoKioskMoney,
    #[error("the town has neither past purchases nor a vendor with daily takings")]
    NoDemand,
}

impl Town {
    pub(crate) fn validate(&self) -> Result<(), PlanError> {
        match self.sum_kiosk_money_cents() {
            _ if self.iter_kiosks().next().is_none() => Err(PlanError::NoKiosk),
            _ if self.members.iter().all(Member::is_kiosk) => Err(PlanError::NoPhone),
            0 => Err(PlanError::NoKioskMoney),
            _ => Ok(()),
        }
    }

    pub(crate) fn iter_kiosks(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&index| self.members[index].is_kiosk())
    }

    pub fn sum_kiosk_money_cents(&self) -> u64 {
        self.iter_kiosks().map(|kiosk| self.members[kiosk].money_cents).sum()
    }

    /// Returns the distance between two members, if both have a position.
    pub(crate) fn get_distance_m(&self, first: usize, second: usize) -> Option<f64> {
        Some(self.members[first].position?.get_distance_m(self.members[second].position?))
    }
}
