//! The state and the behavior in which phones and kiosks differ.

mod kiosk;
mod phone;

use meshpay_base::{Instant, LinkId, NodeKind};

use self::kiosk::Kiosk;
use self::phone::Phone;
use crate::MeshConfig;
use crate::id::Boot;
use crate::wire::control::{Advertisement, Offer};

#[derive(Debug)]
pub(crate) enum Role {
    Phone(Box<Phone>),
    Kiosk(Box<Kiosk>),
}

impl Role {
    pub fn new(now: Instant, config: &MeshConfig, boot: Boot) -> Self {
        match config.kind {
            NodeKind::Phone => Self::Phone(Box::new(Phone::new(now, config, boot))),
            NodeKind::Kiosk => Self::Kiosk(Box::new(Kiosk::new(now, config, boot))),
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        match self {
            Self::Phone(phone) => phone.get_next_deadline(),
            Self::Kiosk(kiosk) => kiosk.get_next_deadline(),
        }
    }

    /// A phone's first link toward its home kiosk.
    pub fn get_uplink(&self) -> Option<LinkId> {
        let Self::Phone(phone) = self else { return None };
        phone.gradient.get_home().map(|home| home.link)
    }

    /// The number of radio links to the nearest kiosk: zero at a kiosk, `None` if there is no route.
    pub fn get_kiosk_hop_count(&self) -> Option<u32> {
        let Self::Phone(phone) = self else { return Some(0) };
        phone.get_presumed_home().map(|home| home.hop_count.into())
    }

    /// Whether this is a phone that lacks a route only because it has been idle.
    pub fn is_route_pending(&self) -> bool {
        matches!(self, Self::Phone(phone) if phone.is_route_pending())
    }

    pub fn is_leaf(&self) -> bool {
        matches!(self, Self::Phone(phone) if phone.registrant.is_leaf)
    }

    /// What the neighbor on `link` is offered.
    pub fn build_advertisement(&self, link: LinkId) -> Advertisement {
        match self {
            Self::Phone(phone) => phone.gradient.build_advertisement(link),
            Self::Kiosk(kiosk) => kiosk.backbone.build_advertisement(kiosk.is_busy),
        }
    }

    /// Lists the borders that the neighbor on the uplink is offered.
    pub fn list_border_offers(&self, now: Instant) -> Vec<Offer> {
        match self {
            Self::Phone(phone) if !self.is_leaf() => phone.gradient.borders.list_offers(now),
            _ => Vec::new(),
        }
    }

    /// A phone knows this only roughly, from its home kiosk.
    pub fn count_reachable_kiosks(&self) -> usize {
        match self {
            Self::Phone(phone) => phone.get_presumed_home().map_or(0, |it| it.kiosk_count.into()),
            Self::Kiosk(kiosk) => kiosk.backbone.get_reachable_count(),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Phone(_) => size_of::<Phone>(),
            Self::Kiosk(kiosk) => {
                kiosk.backbone.get_size_bytes() + kiosk.directory.get_size_bytes()
            }
        }
    }
}
