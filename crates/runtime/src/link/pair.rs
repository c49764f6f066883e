//! Several link drivers as one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshpay_base::LinkId;

use super::{Certification, LinkDescription, LinkDriver, LinkEvent};
use crate::Config;

/// The driver of a link, and the link's id there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    is_second: bool,
    link: LinkId,
}

/// Runs two drivers at once; a pair may be one half of another. Each driver numbers its own links.
/// Events of a link that is not up are dropped, and a second `LinkUp` ends the first link.
pub struct DriverPair<A, B> {
    first: A,
    second: B,
    links: BTreeMap<Origin, LinkId>,
    origins: BTreeMap<LinkId, Origin>,
    events: VecDeque<LinkEvent>,
}

impl<A: LinkDriver, B: LinkDriver> DriverPair<A, B> {
    /// Joins two drivers that have no link yet.
    pub fn new(first: A, second: B) -> Self {
        let (links, origins, events) = Default::default();
        Self { first, second, links, origins, events }
    }

    fn end_link(&mut self, origin: Origin) {
        if let Some(link) = self.links.remove(&origin) {
            self.origins.remove(&link);
            self.events.push_back(LinkEvent::LinkDown { link });
        }
    }

    fn translate_event(&mut self, is_second: bool, mut event: LinkEvent) {
        match &mut event {
            LinkEvent::LinkDown { link } => {
                return self.end_link(Origin { is_second, link: *link });
            }
            LinkEvent::LinkUp { link, .. } => {
                let origin = Origin { is_second, link: *link };
                self.end_link(origin);
                let mut free_ids = (0..).map(LinkId).filter(|id| !self.origins.contains_key(id));
                *link = free_ids.next().expect("fewer links than ids");
                self.links.insert(origin, *link);
                self.origins.insert(*link, origin);
            }
            LinkEvent::Frame { link, .. } | LinkEvent::Drained { link, .. } => {
                let Some(id) = self.links.get(&Origin { is_second, link: *link }) else { return };
                *link = *id;
            }
        }
        self.events.push_back(event);
    }
}

impl<A: LinkDriver, B: LinkDriver> LinkDriver for DriverPair<A, B> {
    async fn wait_for_activity(&mut self) {
        tokio::select! {
            () = self.first.wait_for_activity() => {}
            () = self.second.wait_for_activity() => {}
        }
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        while self.events.is_empty() {
            let first_event = self.first.poll_event().map(|event| (false, event));
            let (is_second, event) =
                first_event.or_else(|| Some((true, self.second.poll_event()?)))?;
            self.translate_event(is_second, event);
        }
        self.events.pop_front()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize) {
        match self.origins.get(&link).copied() {
            Some(Origin { is_second: false, link }) => {
                self.first.send_frame(link, bytes, payment_byte_count)
            }
            Some(Origin { is_second: true, link }) => {
                self.second.send_frame(link, bytes, payment_byte_count)
            }
            None => {}
        }
    }

    fn flush(&mut self) {
        self.first.flush();
        self.second.flush();
    }

    fn reset_links(&mut self) {
        self.first.reset_links();
        self.second.reset_links();
        (self.links, self.origins, self.events) = Default::default();
    }

    fn stop_radio(&mut self, check_in_delay: Duration) {
        self.first.stop_radio(check_in_delay);
        self.second.stop_radio(check_in_delay);
    }

    fn start_radio(&mut self) {
        self.first.start_radio();
        self.second.start_radio();
    }

    fn reload_config(&mut self, config: &Config) {
        self.first.reload_config(config);
        self.second.reload_config(config);
    }

    fn set_certification(&mut self, certification: Certification) {
        self.first.set_certification(certification);
        self.second.set_certification(certification);
    }

    fn list_links(&self) -> Vec<LinkDescription> {
        [self.first.list_links(), self.second.list_links()].concat()
    }

    fn list_warnings(&self) -> Vec<String> {
        [self.first.list_warnings(), self.second.list_warnings()].concat()
    }
}

/// `None` has no links.
impl<D: LinkDriver> LinkDriver for Option<D> {
    async fn wait_for_activity(&mut self) {
        match self {
            Some(driver) => driver.wait_for_activity().await,
            None => std::future::pending().await,
        }
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        self.as_mut()?.poll_event()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize) {
        if let Some(driver) = self {
            driver.send_frame(link, bytes, payment_byte_count);
        }
    }

    fn flush(&mut self) {
        self.iter_mut().for_each(D::flush);
    }

    fn reset_links(&mut self) {
        self.iter_mut().for_each(D::reset_links);
    }

    fn stop_radio(&mut self, check_in_delay: Duration) {
        self.iter_mut().for_each(|driver| driver.stop_radio(check_in_delay));
    }

    fn start_radio(&mut self) {
        self.iter_mut().for_each(D::start_radio);
    }

    fn reload_config(&mut self, config: &Config) {
        self.iter_mut().for_each(|driver| driver.reload_config(config));
    }

    fn set_certification(&mut self, certification: Certification) {
        self.iter_mut().for_each(|driver| driver.set_certification(certification));
    }

    fn list_links(&self) -> Vec<LinkDescription> {
        self.iter().flat_map(D::list_links).collect()
    }

    fn list_warnings(&self) -> Vec<String> {
        self.iter().flat_map(D::list_warnings).collect()
    }
}
