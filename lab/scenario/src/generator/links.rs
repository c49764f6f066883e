//! The open links of all nodes, and the contacts that they leave behind, in order of start.

use std::collections::VecDeque;

use crate::{Contact, NodeId};

const MAX_PHONE_LINK_COUNT: usize = 6;
const MAX_KIOSK_PHONE_LINK_COUNT: usize = 16;
const MAX_KIOSK_KIOSK_LINK_COUNT: usize = 6;

/// The `end_us` of a contact that has not ended.
const OPEN_END_US: u64 = u64::MAX;

/// One end of an open link.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub peer: NodeId,
    contact_number: usize,
}

pub(super) struct LinkTable {
    kiosk_count: NodeId,
    links: Vec<Vec<Link>>,
    /// The contacts from the oldest open one on.
    contacts: VecDeque<Contact>,
    popped_count: usize,
}

impl LinkTable {
    pub fn new(node_count: usize, kiosk_count: NodeId) -> Self {
        let links = vec![Vec::new(); node_count];
        Self { kiosk_count, links, contacts: VecDeque::new(), popped_count: 0 }
    }

    pub fn get_links(&self, node: NodeId) -> &[Link] {
        &self.links[node as usize]
    }

    pub fn has_link(&self, node: NodeId, peer: NodeId) -> bool {
        self.get_links(node.max(peer)).iter().any(|link| link.peer == node.min(peer))
    }

    /// Returns whether `node` is below its limit for links to the kind of `peer`.
    pub fn has_room(&self, node: NodeId, peer: NodeId) -> bool {
        let links = self.get_links(node);
        if node >= self.kiosk_count {
            return links.len() < MAX_PHONE_LINK_COUNT;
        }
        let kiosk_link_count = links.iter().filter(|link| link.peer < self.kiosk_count).count();
        if peer < self.kiosk_count {
            kiosk_link_count < MAX_KIOSK_KIOSK_LINK_COUNT
        } else {
            links.len() - kiosk_link_count < MAX_KIOSK_PHONE_LINK_COUNT
        }
    }

    /// Opens a link. `time_us` must not decrease from call to call.
    pub fn open_link(&mut self, node: NodeId, peer: NodeId, time_us: u64) {
        let contact_number = self.popped_count + self.contacts.len();
        let (node_a, node_b) = (node.min(peer), node.max(peer));
        self.contacts.push_back(Contact { start_us: time_us, end_us: OPEN_END_US, node_a, node_b });
        self.links[node as usize].push(Link { peer, contact_number });
        self.links[peer as usize].push(Link { peer: node, contact_number });
    }

    pub fn close_link(&mut self, node: NodeId, link: Link, time_us: u64) {
        self.contacts[link.contact_number - self.popped_count].end_us = time_us;
        for end in [node, link.peer] {
            self.links[end as usize].retain(|other| other.contact_number != link.contact_number);
        }
    }

    /// Ends every open contact at `time_us`.
    pub fn close_all_links(&mut self, time_us: u64) {
        self.links.iter_mut().for_each(Vec::clear);
        for contact in &mut self.contacts {
            contact.end_us = contact.end_us.min(time_us);
        }
    }

    /// Removes the contact with the earliest start, if it has ended.
    pub fn pop_contact(&mut self) -> Option<Contact> {
        let contact = self.contacts.pop_front_if(|contact| contact.end_us != OPEN_END_US)?;
        self.popped_count += 1;
        Some(contact)
    }
}
