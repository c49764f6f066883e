//! The node as a member of its town's roster. It has no timer and sends no frame until a client asks.

pub(crate) mod enrollment;
mod fill_level;
mod status;
mod survey;

use meshpay_base::Instant;
use meshpay_protocol::{Engine, Identity, Store};

pub(crate) use self::enrollment::Enrollment;
pub(crate) use self::status::{Responder, StatusQuery};
pub(crate) use self::survey::Survey;

pub(crate) struct Town {
    pub enrollment: Enrollment,
    pub responder: Responder,
    pub survey: Survey,
}

impl Town {
    /// `seed` must differ between boots, so that no old reply answers a new query.
    pub fn load(
        now: Instant,
        identity: Identity,
        accepts_roster: bool,
        engine: &Engine,
        store: &dyn Store,
        seed: [u8; 32],
    ) -> Self {
        Self {
            enrollment: Enrollment::load(identity.key(), accepts_roster, engine, store),
            survey: Survey::new(
                now,
                identity.key(),
                u32::from_le_bytes([0, 1, 2, 3].map(|it| seed[it])),
            ),
            responder: Responder::new(now, identity),
        }
    }
}
